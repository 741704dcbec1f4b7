"""A clinic's work before the model is replaced: it checks the new one, and may convert heads for it."""

import logging

import msgspec
import numpy as np

from peermoe.blobs.codec import Buffer
from peermoe.blobs.disk_limit import check_disk_limit
from peermoe.blobs.messages import Priority, Sources
from peermoe.blobs.store import Entry, Pin, compute_digest
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.earlier_notes import reread_exports
from peermoe.clinic.holder import Holder
from peermoe.clinic.local_spec import create_current_spec
from peermoe.clinic.model_storage import ModelStorage
from peermoe.config import ClinicConfig
from peermoe.data.exports import ExportSnapshot
from peermoe.data.schema import check_known_columns
from peermoe.data.table import MissingHeaderError
from peermoe.durations import OPERATION_TIMEOUT_S
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.models import set_model
from peermoe.ledger.records import NetworkCreated, format_expert
from peermoe.model.conversion import convert_tensors
from peermoe.model.protocol import FROZEN
from peermoe.model.registry import PACKAGED_MODELS
from peermoe.protocol.control import (
    CheckModel,
    Conversion,
    Conversions,
    ConvertVersions,
    Head,
    Held,
    ReleaseBlob,
)
from peermoe.serving.prediction import redact_trainer_errors

logger = logging.getLogger(__name__)


def _load_storage(config: ClinicConfig, genesis: NetworkCreated) -> ModelStorage:
    """Raises RefusalError, whose code tells the operator what this clinic lacks."""
    code = "bad_configuration"
    try:
        create_current_spec(config, genesis)
        code = "missing_code"
        storage = ModelStorage(config, genesis)
        with redact_trainer_errors():
            storage.definition.create_trainer("")
        code = "disk_limit"
        check_disk_limit(config, storage.packages.codec)
    except (InputError, RefusalError, ImportError) as error:
        raise RefusalError(code, str(error)) from error
    return storage


class ModelPreparation:
    """Every coroutine raises RefusalError."""

    def __init__(self, context: ClinicContext, config: ClinicConfig, holder: Holder) -> None:
        self._context = context
        self._config = config
        self._holder = holder
        self._worker = context.environment.create_worker("replacement")

    async def load_model(self, genesis: NetworkCreated) -> ModelStorage:
        return await self._worker.run_function(_load_storage, self._config, genesis)

    async def check_model(self, request: CheckModel, snapshot: ExportSnapshot | None) -> None:
        """`snapshot` has the clinic's current notes."""
        genesis = self._context.genesis
        try:
            # `load_model` accepts more settings for an earlier model, until the ledger drops a later one.
            check_known_columns(self._config.notes, [request.model.spec.get_columns()])
        except InputError as error:
            raise RefusalError("bad_configuration", str(error)) from None
        storage = await self.load_model(set_model(genesis, request.model))
        old, new = genesis.model, request.model.spec
        is_changed = (old.labels, old.get_columns()) != (new.labels, new.get_columns())
        if is_changed and snapshot and snapshot.train.texts:
            await self._worker.run_function(self._check_exports, storage, snapshot)

    async def convert_versions(self, request: ConvertVersions) -> Conversions:
        context, config, conversions = self._context, self._config, []
        has_code = config.model_factory or config.other_model_factories
        if has_code and request.model.spec.name not in PACKAGED_MODELS:
            # A storage peer runs a custom model's code only here, for the initial weights.
            config = msgspec.structs.replace(config, role="clinic")
        genesis = set_model(context.genesis, request.model)
        storage = await self._worker.run_function(_load_storage, config, genesis)
        for head in request.heads:
            is_trained = (
                context.genesis.model.is_restored
                or head.digest != context.genesis.initial_digests[head.expert]
            )
            is_kept = request.keeps_weights and is_trained and head.expert != FROZEN
            package = await self._fetch_package(head) if is_kept else None
            digest, content = await self._worker.run_function(
                self._convert_package, storage, head.expert, package
            )
            pin = Pin(head.expert, head.version, compute_digest(content), "", head.lineage)
            await self._holder.hold_blobs([Entry(pin, content, b"")])
            context.link.send_message(Held(pin, size=len(content)))
            blob = ReleaseBlob(head.version, digest, pin.digest, len(content))
            conversions.append(
                Conversion(
                    head.lineage, ReleaseBlob(head.version, digest, None, 0) if pin.digest == digest else blob
                )
            )
        return Conversions(conversions)

    def _check_exports(self, storage: ModelStorage, snapshot: ExportSnapshot) -> None:
        """An error may quote a cell, so only the clinic's own log has it."""
        assert self._config.data_directory
        try:
            reread_exports(self._config.data_directory, storage.spec.labels, storage.note_format, snapshot)
        except InputError as error:
            logger.warning("the exports do not fit the proposed model: %s", error)
            if isinstance(error, MissingHeaderError):
                raise RefusalError(
                    "missing_column", "an export lacks a column; see the clinic's log"
                ) from None
            raise RefusalError("bad_export", "an export does not fit; see the clinic's log") from None

    async def _fetch_package(self, head: Head) -> Buffer:
        exchange = self._context.exchange
        size = head.package_size or self._context.layout.get_layout(head.expert).file_size
        return await exchange.read_local(head.blob_digest) or await exchange.fetch_blob(
            head.blob_digest, size, Sources((), head.holders), Priority.REPAIR, OPERATION_TIMEOUT_S
        )

    def _convert_package(
        self, storage: ModelStorage, expert: int, package: Buffer | None
    ) -> tuple[str, Buffer]:
        """Return the digest of the weights, and their blob. Both are equal at every clinic."""
        context, spec, packages = self._context, storage.genesis.model, storage.packages
        layout = storage.layout.get_layout(expert)
        if (initial := storage.create_initial_weights(expert)) is None:
            raise RefusalError(
                "missing_code", f"this clinic lacks the initial weights of expert {format_expert(expert)}"
            )
        weights: Buffer = initial
        if package is not None:
            old_weights = context.packages.materialise_weights(expert, package)
            tensors = context.layout.get_layout(expert).view_tensors(old_weights)
            weights = layout.build_file(
                convert_tensors(context.genesis.model, spec, tensors, layout.view_tensors(initial))
            )
        if expert < 0 or not (spec.seeded and packages.codec.has_coordinates):
            return compute_digest(weights), weights
        if package is None:
            return storage.initial_digests[expert], packages.create_initial_package(expert)
        # Every clinic computes the initial weights, so the blocks that differ from them may be far smaller.
        change = layout.view_vector(weights) - layout.view_vector(initial)
        if 2 * np.count_nonzero(change) > len(change):
            return compute_digest(weights), weights
        packages.codec.add_exact_values(total := packages.codec.create_sum(), change)
        converted, _, digest, *_ = packages.advance_version(
            expert, packages.create_initial_package(expert), total, (), False
        )
        # Releases of both models share the blob of unchanged weights, so it must depend on neither.
        is_unchanged = digest == compute_digest(old_weights)
        return (digest, old_weights) if is_unchanged else (digest, converted)
