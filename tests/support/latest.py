"""A clinic's channel `latest` with its real weights, training and stored bundle, but without a network."""

import asyncio
import contextlib
import json
import threading
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np

from peermoe.clinic.ingestion import LoadedNotes, NoteIngestion
from peermoe.clinic.latest import LatestChannel
from peermoe.clinic.local_spec import bind_spec
from peermoe.clinic.release_loader import ReleaseLoader
from peermoe.clinic.training import Training
from peermoe.config import NoteFormat
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.ledger.models import describe_model
from peermoe.model.protocol import SHARED
from peermoe.protocol.control import Served
from peermoe.runtime.tasks import TaskOwner
from peermoe.serving.local_model import LocalModel
from peermoe.serving.prediction import Predictor
from peermoe.serving.version_bounds import BOUNDS_DIRECTORY_NAME, BoundsRecorder
from peermoe.storage.cache import CacheDirectory
from tests.serving.test_local_model import Exchange

NOTES = LoadedNotes(Mock(), None)


class BiasTrainer:
    """It fits the first weight of expert 0, and answers with its fit beside the weight that it reads.

    The fit blocks while `is_released` is clear, and raises `error` if that is set.
    """

    has_stateless_fit = True

    def __init__(self):
        self.is_fitting, self.is_released = threading.Event(), threading.Event()
        self.is_released.set()
        self.error, self.fit_count = None, 0
        self.bias = np.zeros(1, np.float32)

    def export_personal(self):
        return {"bias": self.bias}

    def import_personal(self, tensors):
        self.bias = tensors["bias"]

    def personalise_model(self, round_number, shared, load_expert):
        self.is_fitting.set()
        self.is_released.wait()
        if self.error:
            raise self.error
        self.bias, self.fit_count = load_expert(0)["weight"].flat[:1], self.fit_count + 1

    def route_texts(self, texts, shared):
        return SimpleNamespace(experts=[[0]] * len(texts))

    def predict_batch(self, batch, shared, experts):
        return np.array([[self.bias[0], experts[0]["weight"].flat[0]]] * len(batch.experts))

    def block_fits(self):
        self.is_fitting.clear()
        self.is_released.clear()


class Clinic:
    def __init__(self, directory, chains, trainer, create_trainer, is_training, resident_count):
        self.chains, self.trainer, self.tasks, self.link = chains, trainer, TaskOwner(), Mock()
        directory.mkdir(exist_ok=True)
        self.exchange = Exchange(chains.blobs)
        self.store = chains.open_store(directory / "checkpoints", resident_count)
        self.model = LocalModel(self.store, self.exchange, self.link, self.tasks, HOST_ENVIRONMENT, 1e9)
        self.context = SimpleNamespace(
            name="c",
            tasks=self.tasks,
            link=self.link,
            environment=HOST_ENVIRONMENT,
            genesis=chains.genesis,
            worker=HOST_ENVIRONMENT.create_worker("blobs"),
        )
        self.config = SimpleNamespace(train=is_training, data_directory=directory, state_directory=directory)
        self.ingestion = NoteIngestion(self.context, trainer, None, is_training, Mock())
        self.training = Training(
            self.context, self.model, trainer, create_trainer, self.ingestion, self.config, Mock()
        )
        served = CacheDirectory(directory / BOUNDS_DIRECTORY_NAME)
        bounds = BoundsRecorder(served, self.tasks, HOST_ENVIRONMENT.create_worker("bounds"))
        self.latest = LatestChannel(self.context, self.model, self.store, self.training, bounds, served)

    async def install_heads(self, *heads):
        self.latest.handle_heads(heads)
        await self.wait_until(lambda: self.model.is_readable and not self.model.has_stale_experts)

    async def join_network(self):
        self.model.handle_welcome({expert: head.version for expert, head in self.chains.heads.items()})
        await self.install_heads(*self.chains.heads.values())

    async def wait_until(self, condition):
        await self.exchange.deliver_until(condition)

    async def predict_weight(self, min_versions=()):
        """Return the version of expert 0, and whether a `BiasTrainer`'s fit belongs to it."""
        bundle = await self.latest.select_bundle(dict(min_versions))
        parts = await Predictor(HOST_ENVIRONMENT).predict_texts(
            ["note"], bundle._replace(spec=Mock(labels=["fitted", "read"]))
        )
        (row,) = json.loads(b"".join(parts))["predictions"]
        return row["experts"][0]["version"], row["probabilities"]["fitted"] == row["probabilities"]["read"]

    def list_reports(self):
        messages = (call.args[0] for call in self.link.send_message.call_args_list)
        return [message for message in messages if isinstance(message, Served)]

    def list_problem_codes(self):
        return [call.args[0] for call in self.link.report_problem.call_args_list]


@contextlib.asynccontextmanager
async def open_clinic(
    directory, chains, trainer=None, notes=NOTES, is_training=True, definition=None, resident_count=1
):
    """The clinic has not joined yet. Its trainer is a `BiasTrainer`, unless there is a model `definition`."""
    create_trainer = partial(definition.create_trainer, "c") if definition else BiasTrainer
    clinic = Clinic(
        directory, chains, trainer or create_trainer(), create_trainer, is_training, resident_count
    )
    try:
        async with asyncio.timeout(60):
            await clinic.latest.restore_fit()
            await clinic.training.adopt_notes(notes)
            yield clinic
    finally:
        if not definition:
            clinic.trainer.is_released.set()
        await clinic.tasks.cancel_tasks()


def commit_shared_version(chains):
    """Return a head of the shared parts with other weights."""
    tensors = chains.layout.get_layout(SHARED).view_tensors(chains.blobs[chains.heads[SHARED].digest])
    return chains.commit_weights(SHARED, {name: tensor + 1 for name, tensor in tensors.items()})


async def fit_release(clinic, definition):
    """Return the manifest of a release with the clinic's installed versions."""
    genesis, clinic.config.notes = clinic.context.genesis, NoteFormat()
    storage = Mock(note_format=bind_spec(clinic.config, genesis.model))
    storage.definition, storage.spec = definition, genesis.model
    storage.open_versions = lambda *_: clinic.store.list_versions()
    storage.open_model.return_value = storage
    storage.describe_release_model.return_value = describe_model(genesis)
    storage.complete_manifest = lambda manifest: manifest
    return await ReleaseLoader(clinic.context, clinic.config, storage, clinic.training).fit_manifest("", {})
