"""Turns a release into this clinic's model of it: fetches the weights, and fits the personal parts."""

import logging
from collections.abc import Callable, Iterable
from contextlib import nullcontext, suppress
from functools import partial

import msgspec

from peermoe.blobs.messages import Priority, Sources
from peermoe.blobs.store import compute_digest
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.earlier_notes import (
    align_notes,
    convert_labels,
    convert_predictions,
    has_all_columns,
    reread_exports,
    select_columns,
)
from peermoe.clinic.local_spec import bind_spec, compute_settings_digest
from peermoe.clinic.model_storage import ModelStorage
from peermoe.clinic.release_settings import ReleaseSettings, read_release_settings, store_release_settings
from peermoe.clinic.training import Training
from peermoe.config import ClinicConfig
from peermoe.data.exports import ExportSnapshot
from peermoe.data.notes import Notes
from peermoe.durations import HTTP_TIMEOUT_S, OPERATION_TIMEOUT_S
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.models import FOUNDING_MODEL_ID
from peermoe.ledger.promotions import Promotion
from peermoe.ledger.records import ModelDescription
from peermoe.model.personalisation import fit_personal_parts
from peermoe.model.prediction import Predictions, concatenate_predictions
from peermoe.model.protocol import ModelSpec
from peermoe.protocol.control import DescribeRelease, ReleaseBlob, ReleaseContents
from peermoe.protocol.link import CompressedFrame, decompress_frame
from peermoe.runtime.timeouts import limit_running_time
from peermoe.serving.bundle import Bundle
from peermoe.serving.prediction import redact_trainer_errors
from peermoe.serving.release_store import RELEASE_DIRECTORY_NAME, Manifest, ReleaseStore, create_manifest
from peermoe.serving.versions import Snapshot
from peermoe.transport.endpoint import Peer

logger = logging.getLogger(__name__)

_EVALUATION_BATCH_LENGTH = 4096
_CONTENTS_DECODER = msgspec.msgpack.Decoder(ReleaseContents)
_MAX_CONTENTS_BYTES = 16 << 20


class ReleaseLoader:
    """Every coroutine raises RefusalError."""

    def __init__(
        self, context: ClinicContext, config: ClinicConfig, storage: ModelStorage, training: Training
    ) -> None:
        path = config.state_directory / RELEASE_DIRECTORY_NAME
        self.store = ReleaseStore(path, context.environment.open_cache(path))
        self.worker = context.environment.create_worker("releases", 1, 10)
        self.relay_path: tuple[Peer, ...] = ()
        self._context = context
        self._config = config
        self._storage = storage
        self._open_release = partial(storage.open_release, context.name, self.store)
        self._training = training
        # `leave` turns off `training.is_enabled`, but the clinic still serves its releases.
        self._is_training = config.train
        # Of the last promotion only.
        self._promoted_contents: dict[Promotion, ReleaseContents] = {}
        self._retry_count = 0
        # Of the fetched releases.
        self._model_ids: dict[str, str] = {}
        # From the newest answer. The list in `_promoted_contents` may lack a release evaluated since.
        self._release_names: list[str] = []
        # By release, from the same answer.
        self.creation_times: dict[str, float] = {}

    async def read_blob(self, digest: str) -> bytes | None:
        """For the clinics that download through this one."""
        if digest not in self.store.blob_digests:
            return None
        return await self._context.worker.run_function(self.store.read_blob, digest)

    async def fetch_release(self, name: str) -> dict[int, ReleaseBlob]:
        """Return the release's blobs, once the store has an intact copy of each."""
        return await self._fetch_contents(name, await self._query_contents(DescribeRelease(name)))

    async def fetch_promotion(self, promotion: Promotion) -> dict[int, ReleaseBlob]:
        """Like `fetch_release`, but it needs no confirmed read."""
        request = DescribeRelease(promotion.release, promotion.version)
        if promotion not in self._promoted_contents:
            contents = await self._query_contents(request, has_timeout=False)
            self._promoted_contents, self._retry_count = {promotion: contents}, 0
        else:
            # Only the holders can have changed. Without spare tokens, these queries back off exponentially.
            self._retry_count += 1
            if (
                self._context.link.dialer.limiter.count_spare_tokens() > 0
                or self._retry_count.bit_count() == 1
            ):
                with suppress(RefusalError):
                    self._promoted_contents[promotion] = await self._query_contents(request)
        return await self._fetch_contents(promotion.release, self._promoted_contents[promotion])

    async def query_creation_times(self, names: Iterable[str]) -> dict[str, float]:
        """Return those of all releases, or none if no release has one of `names`."""
        for name in names:
            try:
                await self._query_contents(DescribeRelease(name))
                return self.creation_times
            except RefusalError as error:
                if error.code != "unknown_release":
                    raise
        return {}

    async def _query_contents(self, request: DescribeRelease, has_timeout: bool = True) -> ReleaseContents:
        try:
            async with limit_running_time(HTTP_TIMEOUT_S) if has_timeout else nullcontext():
                answer = await self._context.link.call_coordinator(request, CompressedFrame)
        except OSError as error:
            message = f"release {request.release} is not known: {error}"
            raise RefusalError("coordinator_unreachable", message) from error
        contents = _CONTENTS_DECODER.decode(decompress_frame(answer.frame, _MAX_CONTENTS_BYTES))
        self._release_names = contents.release_names
        self.creation_times = dict(zip(contents.release_names, contents.creation_times, strict=False))
        return contents

    async def _fetch_contents(self, name: str, contents: ReleaseContents) -> dict[int, ReleaseBlob]:
        model = await self.worker.run_function(self._storage.describe_release_model, contents.model_id)
        storage, blobs = await self.worker.run_function(self._storage.open_model, model), dict(contents.blobs)
        self._model_ids[name] = contents.model_id
        for expert, blob in contents.blobs.items():
            if storage.genesis.model.seeded and blob.digest == storage.initial_digests[expert]:
                blobs[expert] = await self._store_initial_blob(storage, expert, blob)
            elif await self.read_blob(blob.blob_digest) is None:
                size = blob.package_size or storage.layout.get_layout(expert).file_size
                await self._fetch_blob(blob, size, Sources(self.relay_path, contents.holders[expert]))
        await self.worker.run_function(self.store.pin_release, name, blobs, self._release_names)
        return blobs

    async def _store_initial_blob(self, storage: ModelStorage, expert: int, blob: ReleaseBlob) -> ReleaseBlob:
        """An expert that was never trained needs no copy of its weights."""
        if expert < 0:
            if weights := await self.worker.run_function(storage.create_initial_weights, expert):
                await self.worker.run_function(self.store.write_blob, blob.digest, weights)
            return ReleaseBlob(blob.version, blob.digest, None, 0)
        package = storage.packages.create_initial_package(expert)
        if await self.read_blob(digest := compute_digest(package)) is None:
            await self.worker.run_function(self.store.write_blob, digest, package)
        return ReleaseBlob(blob.version, blob.digest, digest, len(package))

    async def _fetch_blob(self, blob: ReleaseBlob, size: int, sources: Sources) -> None:
        content = await self._context.exchange.fetch_blob(
            blob.blob_digest, size, sources, Priority.BACKLOG, OPERATION_TIMEOUT_S
        )
        await self.worker.run_function(self.store.write_blob, blob.blob_digest, content)

    async def refit_manifest(
        self, release: str, blobs: dict[int, ReleaseBlob], digest: str
    ) -> Manifest | None:
        """Return None unless the fit has `digest`, which may be that of a manifest of format 1."""
        for model, settings_digest in await self.worker.run_function(self._list_settings, release, digest):
            manifest = await self.fit_manifest(release, blobs, model)
            manifest = msgspec.structs.replace(manifest, settings_digest=settings_digest)
            if manifest.compute_digest() == digest:
                return manifest
        return None

    def _list_settings(self, release: str, digest: str) -> list[tuple[ModelDescription, str]]:
        """Return each `model` and `settings_digest` that the manifest with `digest` can have had."""
        for stored in read_release_settings(self._config):
            if stored.model_digest == digest:
                return [(stored.model, stored.settings_digest)]
        describe_model = partial(self._storage.describe_release_model, self._get_model_id(release))
        model, legacy = describe_model(), (describe_model(is_legacy=True), "")
        current = model, compute_settings_digest(model.spec)
        return [current] if current == legacy else [current, legacy]

    def _get_model_id(self, release: str) -> str:
        return self._model_ids.get(release, FOUNDING_MODEL_ID)

    async def approve_manifest(self, manifest: Manifest) -> Manifest:
        """Return the manifest as it is to be stored and served."""
        manifest = await self.worker.run_function(self._storage.complete_manifest, manifest)
        assert manifest.model
        current = self._storage.spec.get_columns()
        for column in bind_spec(self._config, manifest.model.spec).declarations:
            if column.local_unit and msgspec.structs.replace(column, local_unit="") in current:
                logger.warning(
                    "the approved release still reads column %r in %s; if its numbers have changed to the "
                    "network's unit, declare %r in `columns` under [notes]",
                    *(column.name, column.local_unit, column.format_declaration()),
                )
        settings = ReleaseSettings(
            manifest.compute_digest(), manifest.model_id, manifest.model, manifest.settings_digest
        )
        await self.worker.run_function(
            store_release_settings, self._config, settings, not manifest.is_approved
        )
        return msgspec.structs.replace(manifest, is_approved=True)

    def _reread_exports(self, spec: ModelSpec) -> ExportSnapshot | None:
        """Return None if the current notes have all that `spec` reads. Raises RefusalError."""
        note_format, current = bind_spec(self._config, spec), self._training.ingestion.snapshot
        directory, labels = self._config.data_directory, self._storage.spec.labels
        if not (directory and current) or has_all_columns(self._storage.note_format, note_format):
            return None
        try:
            return reread_exports(directory, labels, note_format, current)
        except InputError as error:
            # An error may quote a cell, so only the clinic's own log has it.
            logger.warning("the exports do not fit the model of a release: %s", error)
            raise RefusalError("missing_column", "an export lacks a column of a release") from None

    def _select_columns(self, notes: Notes, spec: ModelSpec) -> Notes:
        return select_columns(notes, self._storage.note_format, bind_spec(self._config, spec))

    def _read_training_notes(self, spec: ModelSpec) -> Notes:
        """Exports that no longer have a column still yield a fit, so that a release can be restored."""
        notes = self._select_columns(self._training.ingestion.train_notes or Notes((), ()), spec)
        with suppress(RefusalError):
            notes = snapshot.train if (snapshot := self._reread_exports(spec)) else notes
        return convert_labels(notes, self._storage.spec, spec)

    async def fit_manifest(
        self, release: str, blobs: dict[int, ReleaseBlob], model: ModelDescription | None = None
    ) -> Manifest:
        """Fit the personal parts of a fetched release on the current notes. `model` has their settings."""
        model_id = self._get_model_id(release)
        model = model or await self.worker.run_function(self._storage.describe_release_model, model_id)
        settings_digest = compute_settings_digest(model.spec)
        storage = await self.worker.run_function(self._storage.open_model, model)
        notes = await self.worker.run_function(self._read_training_notes, storage.spec)
        texts, label_indices = notes.texts, notes.label_indices
        trainer = await self._training.run_trainer(
            lambda: storage.definition.create_trainer(self._context.name)
        )
        prepared = await self._training.ingestion.prepare_notes(trainer, notes)

        def fit_parts() -> Manifest:
            load_tensors = Snapshot(storage.open_versions(self.store, blobs).__getitem__).load_tensors
            personal = fit_personal_parts(
                trainer, texts, label_indices, load_tensors, self._is_training, prepared.adopt_notes
            )
            manifest = create_manifest(blobs, personal, bool(texts), model_id)
            return msgspec.structs.replace(manifest, model=model, settings_digest=settings_digest)

        # A model's training code may use process-wide state, such as PyTorch's random generator.
        return self._storage.complete_manifest(await self._training.run_trainer(fit_parts))

    async def open_bundle(self, manifest: Manifest, on_damage: Callable[[], object]) -> Bundle | None:
        """Return None unless every blob is intact."""
        for blob in manifest.blobs.values():
            if await self.read_blob(blob.blob_digest) is None:
                return None
        return await self.worker.run_function(self._open_release, manifest, on_damage)

    async def predict_with_manifest(self, manifest: Manifest, notes: Notes) -> Predictions:
        bundle = await self.worker.run_function(self._open_release, manifest)
        return await self.predict_with_bundle(bundle, notes)

    async def predict_with_bundle(self, bundle: Bundle, notes: Notes) -> Predictions:
        """`bundle` reads the test `notes` with its own columns. The result has the current labels."""
        current, spec = self._context.genesis.model, bundle.spec

        def predict_notes() -> Predictions:
            selected, snapshot = self._select_columns(notes, spec), self._reread_exports(spec)
            texts = (align_notes(selected, snapshot.test) if snapshot and snapshot.test else selected).texts
            with redact_trainer_errors():
                parts = [
                    bundle.predict_notes(texts[start : start + _EVALUATION_BATCH_LENGTH])[1]
                    for start in range(0, len(texts), _EVALUATION_BATCH_LENGTH)
                ]
            return convert_predictions(concatenate_predictions(parts, len(spec.labels)), current, spec)

        return await self.worker.run_function(predict_notes)

    def filter_comparable(self, bundle: Bundle | None) -> Bundle | None:
        """Return `bundle` if it reads the current notes as they are, so that each round can score it."""
        if bundle is None or bundle.spec.labels != self._storage.spec.labels:
            return None
        current, own = self._storage.note_format, bind_spec(self._config, bundle.spec)
        return bundle if current.declarations == own.declarations and has_all_columns(current, own) else None
