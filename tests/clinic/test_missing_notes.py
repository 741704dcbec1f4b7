"""Without notes a clinic keeps no fit for other weights."""

import asyncio
import contextlib
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from peermoe.clinic import offline_export
from peermoe.clinic.ingestion import NoteIngestion
from peermoe.clinic.personal_store import PERSONAL_DIRECTORY_NAME, PersonalStore
from peermoe.clinic.release_loader import ReleaseLoader
from peermoe.clinic.training import Training
from peermoe.config import NoteFormat
from peermoe.data.exports import ExportDirectory, ExportSnapshot
from peermoe.data.notes import Notes
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.model.protocol import SHARED
from peermoe.runtime.tasks import TaskOwner
from peermoe.serving.versions import ServedVersion
from peermoe.storage.cache import CacheDirectory
from tests.model.builtin.test_measurements import create_notes, train_network

# The network's values are 18 times as high, and none has these labels.
NOTES = Notes(create_notes("marker", [36, 37, 39, 40] * 25), [4] * 100)
NO_NOTES = Notes([], [])
UNIT_NAME = "column.\nmarker"


@pytest.fixture(scope="module")
def network():
    return train_network("marker", [lambda value: round(value * 18)] * 4, 5)


class Clinic:
    """A `Training` with the built-in trainer, its notes and its store."""

    def __init__(self, network, directory, tasks, is_training):
        self.version, self.rollback_count = 1, 0
        self.weights = {**network.export_experts(), SHARED: network.shared}
        self.config = SimpleNamespace(state_directory=directory, expert_memory_mb=1, train=is_training)
        self.context = Mock(tasks=tasks, environment=HOST_ENVIRONMENT, genesis=Mock(model=network.model.spec))
        self.model = Mock(
            experts=list(self.weights),
            get_version=lambda _: self.version,
            load_version=lambda e: ServedVersion(e, self.version, str(self.version), bytes, self.weights[e]),
            get_rollback_count=lambda: self.rollback_count,
            is_rolled_back=lambda _: False,
            wait_until_readable=AsyncMock(),
            has_stale_experts=False,
            is_rolling_back=False,
        )
        trainer, cache = (
            network.model.create_trainer("c"),
            CacheDirectory(directory / PERSONAL_DIRECTORY_NAME),
        )
        self.store = PersonalStore(cache, "network", tasks, HOST_ENVIRONMENT.create_worker("store"))
        ingestion = NoteIngestion(self.context, trainer, None, is_training, Mock())
        self.training = Training(
            self.context, self.model, trainer, ingestion, is_training, Mock(), self.store
        )

    async def load_notes(self, notes, errors=(), inode=1):
        ingestion = self.training.ingestion
        ingestion._handle_snapshot(ExportSnapshot(notes, None, list(errors), directory_inode=inode))
        await ingestion.load_initial_notes()
        await self.training.adopt_notes(ingestion.loaded)

    async def refresh_parts(self):
        await self.training.adopt_notes(self.training.ingestion.loaded)
        await self.training.refresh_personal_parts()
        return await self.training.export_personal()


@contextlib.asynccontextmanager
async def start_clinic(network, directory, notes, is_training=True, errors=(), inode=1):
    tasks = TaskOwner()
    clinic = Clinic(network, directory, tasks, is_training)
    await clinic.training.enable_personalisation()
    await clinic.load_notes(notes, errors, inode)
    if fit := clinic.model.start_personalisation():
        await fit
    yield clinic
    # The store writes in the background.
    await asyncio.gather(*tasks._tasks)


async def fit_manifest(network, clinic, *arguments):
    loader = ReleaseLoader(clinic.context, clinic.config, network.model, clinic.training)
    loader._open_weights = lambda _: Mock(load_tensors=clinic.weights.get)
    return await loader.fit_manifest({}, *arguments)


async def test_deleted_notes_do_not_personalise_new_weights(network, tmp_path):
    async with start_clinic(network, tmp_path, NOTES) as clinic:
        await clinic.load_notes(NO_NOTES)
        assert (await clinic.refresh_parts())["offsets"].any()
        clinic.version += 1
        personal = await clinic.refresh_parts()
        assert not personal["offsets"].any()


@pytest.mark.parametrize("errors", [(), ("cannot read the export directory",)])
async def test_stored_fit_expires_after_a_deletion_but_not_after_an_error(
    network, tmp_path, monkeypatch, errors
):
    monkeypatch.setattr("peermoe.clinic.ingestion._DELETION_TIMEOUT_S", 0)
    async with start_clinic(network, tmp_path, NOTES):
        pass
    async with start_clinic(network, tmp_path, NO_NOTES, errors=errors) as clinic:
        assert (await clinic.refresh_parts())["offsets"].any()
        clinic.training.ingestion._confirm_deletion()
        assert (await clinic.refresh_parts())["offsets"].any() == bool(errors)


async def test_clinic_that_does_not_train_exports_its_incompatible_columns(network, tmp_path):
    async with start_clinic(network, tmp_path, NOTES, is_training=False) as clinic:
        assert (await clinic.training.export_personal())[UNIT_NAME] == 0


async def test_offline_export_without_notes_has_the_stored_parts(network, tmp_path, monkeypatch):
    async with start_clinic(network, tmp_path, NOTES) as clinic:
        expected = await clinic.refresh_parts()
    (tmp_path / "train.csv").write_text("text,marker,label\n")
    monkeypatch.setattr(offline_export, "load_genesis", lambda _: Mock(network="network"))
    monkeypatch.setattr(offline_export, "HOST_ENVIRONMENT", Mock())
    config = Mock(state_directory=tmp_path, data_directory=tmp_path, notes=NoteFormat(), train=True)
    personal = offline_export._fit_personal_parts(config, Mock(definition=network.model), clinic.weights)
    assert personal[UNIT_NAME] == 0
    assert (personal["offsets"] == expected["offsets"]).all()


@pytest.mark.parametrize("notes", [NOTES, NO_NOTES], ids=["notes", "none"])
async def test_clinic_still_expects_its_notes_after_a_rollback_and_restarts(network, tmp_path, notes):
    async with start_clinic(network, tmp_path, notes) as clinic:
        pass
    for _ in range(2):
        async with start_clinic(network, tmp_path, NO_NOTES, errors=["unmounted"]) as clinic:
            assert clinic.training.expects_notes() == bool(notes.texts)
            # A network without columns has no units that would show the earlier notes.
            clinic.training.trainer.import_personal({})
            clinic.rollback_count += 1
            await clinic.model.start_personalisation()


async def test_fit_outlasts_an_empty_mount_point_but_not_a_deletion(network, tmp_path, monkeypatch):
    async def has_fit_in_next_version():
        clinic.training.ingestion._confirm_deletion()
        clinic.version += 1
        return (await clinic.refresh_parts())["offsets"].any()

    monkeypatch.setattr("peermoe.clinic.ingestion._DELETION_TIMEOUT_S", 0)
    (directory := tmp_path / "exports").mkdir()
    exports = ExportDirectory(directory, ["1"], NoteFormat())
    async with start_clinic(network, tmp_path, NOTES, inode=exports.poll_notes().directory_inode) as clinic:
        unmounted = directory.rename(tmp_path / "unmounted")
        directory.mkdir()
        mount_point_inode = exports.poll_notes().directory_inode
        await clinic.load_notes(NO_NOTES, inode=mount_point_inode)
        assert await has_fit_in_next_version()
    async with start_clinic(network, tmp_path, NO_NOTES, inode=mount_point_inode) as clinic:
        assert await has_fit_in_next_version()
        unmounted.rename(directory)
        await clinic.load_notes(NO_NOTES, inode=exports.poll_notes().directory_inode)
        assert not await has_fit_in_next_version()


@pytest.mark.parametrize("unit", ["", "u/l"])
@pytest.mark.parametrize("is_compatible", [True, False])
async def test_empty_disk_reproduces_a_fit_with_an_earlier_unit_check(network, tmp_path, unit, is_compatible):
    notes = Notes(NOTES.texts[:3], [4] * 3)
    async with start_clinic(network, tmp_path / "lost", notes) as clinic:
        clinic.training.trainer.import_personal({f"column.{unit}\nmarker": np.float32([is_compatible])})
        expected = await fit_manifest(network, clinic)
    async with start_clinic(network, tmp_path / "empty", notes) as clinic:
        manifest = await fit_manifest(network, clinic, expected.compute_digest())
    assert manifest.compute_digest() == expected.compute_digest()


@pytest.fixture
def share(tmp_path, monkeypatch):
    """A directory with a training file, to which `exports/train.csv` links."""
    monkeypatch.setattr("peermoe.clinic.ingestion._DELETION_TIMEOUT_S", 0)
    for name in ("share", "exports"):
        (tmp_path / name).mkdir()
    (tmp_path / "share/train.csv").write_text("text,label\nfever,1\n")
    (tmp_path / "exports/train.csv").symlink_to("../share/train.csv")
    return tmp_path / "share"


def open_exports(directory):
    return ExportDirectory(directory, ["1", "2"], NoteFormat())


async def has_fit_after_poll(clinic, exports):
    ingestion, snapshot = clinic.training.ingestion, exports.poll_notes()
    ingestion._handle_snapshot(replace(snapshot, train=NOTES) if snapshot.train.texts else snapshot)
    await ingestion.load_initial_notes()
    ingestion._confirm_deletion()
    clinic.version += 1
    return (await clinic.refresh_parts())["offsets"].any()


@pytest.mark.parametrize("has_mount_point", [False, True])
@pytest.mark.parametrize("has_test_file", [False, True])
async def test_fit_outlasts_a_link_into_an_absent_share(
    network, tmp_path, share, has_mount_point, has_test_file
):
    if has_test_file:
        (tmp_path / "exports/test.csv").write_text("text,label\ncough,1\n")
    async with start_clinic(network, tmp_path, NOTES) as clinic:
        assert await has_fit_after_poll(clinic, exports := open_exports(tmp_path / "exports"))
        unmounted = share.rename(tmp_path / "unmounted")
        if has_mount_point:
            share.mkdir()
        assert await has_fit_after_poll(clinic, exports)
    async with start_clinic(network, tmp_path, NO_NOTES) as clinic:
        assert await has_fit_after_poll(clinic, exports := open_exports(tmp_path / "exports"))
        (unmounted / "train.csv").unlink()
        unmounted.rename(share)
        assert not await has_fit_after_poll(clinic, exports)


@pytest.mark.parametrize("path", ["share/train.csv", "exports/train.csv"])
async def test_deleted_link_or_target_discards_the_fit(network, tmp_path, share, path):
    async with start_clinic(network, tmp_path, NOTES) as clinic:
        assert await has_fit_after_poll(clinic, exports := open_exports(tmp_path / "exports"))
        (tmp_path / path).unlink()
        assert not await has_fit_after_poll(clinic, exports)


async def test_directory_that_returns_empty_discards_the_fit(network, tmp_path, share):
    async with start_clinic(network, tmp_path, NOTES) as clinic:
        assert await has_fit_after_poll(clinic, exports := open_exports(share))
        unmounted = share.rename(tmp_path / "unmounted")
        assert await has_fit_after_poll(clinic, exports)
        (unmounted / "train.csv").unlink()
        unmounted.rename(share)
        assert not await has_fit_after_poll(clinic, exports)
