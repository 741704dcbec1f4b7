"""Serves an exported model file through the prediction API, without any other node."""

import contextlib
import hashlib
import logging
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from pathlib import Path

import msgspec
from aiohttp import web

from peermoe.config import ApiConfig, NoteFormat
from peermoe.data.schema import remove_other_columns
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.errors import InputError, RefusalError
from peermoe.http_api.content import create_json_response
from peermoe.http_api.operations import Operation
from peermoe.http_api.server import HttpServer
from peermoe.http_api.tokens import Scope, TokenStore
from peermoe.ledger.promotions import Promotion
from peermoe.ledger.records import format_expert
from peermoe.model.export import ModelFile, OfflineModel
from peermoe.model.protocol import FROZEN, SHARED
from peermoe.protocol.answers import Channel
from peermoe.runtime.process import run_process
from peermoe.runtime.tasks import TaskOwner
from peermoe.serving.api import PredictionApi
from peermoe.serving.bundle import Bundle
from peermoe.serving.prediction import Predictor
from peermoe.serving.release_store import RELEASE_DIRECTORY_NAME, ReleaseStore, create_manifest
from peermoe.serving.version_bounds import (
    read_bounds,
    read_replacement_bounds,
    record_replacement,
    verify_bounds_files,
)
from peermoe.serving.versions import UNCONFIRMED, ServedVersion
from peermoe.storage.cache import CacheDirectory

logger = logging.getLogger(__name__)


class OfflineServer:
    """It reads the whole file at start: a damaged one is refused then, and later changes have no effect."""

    def __init__(
        self,
        model_file: Path,
        factory: str | None,
        encoder_directory: Path | None = None,
        note_format: NoteFormat | None = None,
        vocabulary: Path | None = None,
        local_columns: Sequence[str] = (),
    ) -> None:
        """`note_format` and `vocabulary` are a clinic's, whose current model may be another."""
        with contextlib.closing(ModelFile(model_file)) as file:
            if note_format:
                note_format = remove_other_columns(note_format, file.spec.get_columns())
                local_columns = (*note_format.columns, *local_columns)
                note_format = msgspec.structs.replace(note_format, columns=local_columns)
            # An approved release has the filter of its fit.
            vocabulary = None if file.promotion else vocabulary
        self._note_format = note_format
        self._record_versions: Callable[[], None] = lambda: None
        column_names = note_format.text_columns[1:] if note_format else ()
        self._model = model = OfflineModel(
            model_file,
            factory,
            encoder_directory,
            vocabulary,
            column_names,
            local_columns,
        )
        self._versions = {
            expert: ServedVersion(
                expert, model.versions.get(expert, UNCONFIRMED), "", bytes, model.load_weights(expert)
            )
            for expert in (SHARED, *range(model.spec.expert_count))
        }
        model.close()
        with model_file.open("rb") as content:
            self._sha256 = hashlib.file_digest(content, "sha256").hexdigest()
        self._path = model_file.absolute()
        self._predictor = Predictor(HOST_ENVIRONMENT)

    def adopt_renumbered_promotion(self, state_directory: Path) -> None:
        """A promotion for another clinic gives this clinic's unchanged model a higher version."""
        model, path = self._model, state_directory / RELEASE_DIRECTORY_NAME
        releases = ReleaseStore(path, CacheDirectory(path))
        try:
            adoption = releases.read_adoption()
        except InputError:
            return
        if not (model.promotion and adoption and adoption.promotion.version > model.promotion[1]):
            return
        manifest = releases.find_manifest(digest=adoption.model_digest)
        if (
            manifest
            and model.promotion[0] == adoption.promotion.release
            and model.versions == {e: blob.version for e, blob in manifest.blobs.items() if e != FROZEN}
            and create_manifest(manifest.blobs, model.personal).personal == manifest.personal
        ):
            model.promotion = adoption.promotion.release, adoption.promotion.version

    def check_bounds(self, state_directory: Path, key_file: Path) -> None:
        """Raises InputError if the clinic's clients would see a version go backwards."""
        verify_bounds_files(state_directory)
        model = self._model
        approved_version = model.promotion[1] if model.promotion else None
        for server, bounds, advice in (
            (
                "the clinic",
                read_bounds(state_directory),
                "a newer export, as from `peermoe export --offline`",
            ),
            ("`peermoe serve`", read_replacement_bounds(state_directory), "that export or a newer one"),
        ):
            if regression := bounds.describe_regression(model.versions, approved_version):
                raise InputError(
                    f"{self._path.name} is behind what {server} has served at this address: {regression}; "
                    f"serve {advice}, or omit --config and use another address"
                )
        self._record_versions = partial(
            record_replacement, state_directory, key_file, model.versions, approved_version
        )

    def serve_until_stopped(self, config: ApiConfig, tokens: TokenStore | None = None) -> None:
        """Run until SIGTERM or SIGINT. Raises InputError."""

        async def start_server(tasks: TaskOwner) -> None:
            server = HttpServer(config, self._get_metrics, tokens)
            prediction = PredictionApi(
                lambda _: self._model.spec, self._predictor, self._select_bundle, self._note_format
            )
            server.application.add_routes(
                [*prediction.list_routes(), web.get("/v1/status", self._get_status)]
            )
            await server.start_serving(tasks)
            # Not earlier, because a process that cannot listen has served nothing.
            self._record_versions()
            logger.info(
                "serving %s (SHA-256 %s) at http://127.0.0.1:%d with the token in %s",
                *(self._path, self._sha256, config.port, config.token_file),
            )

        run_process(start_server)

    async def _select_bundle(self, channel: Channel | None, min_versions: Mapping[int, int]) -> Bundle:
        model = self._model
        promotion = Promotion(*model.promotion) if model.promotion else None
        bundle = Bundle(
            model.spec, self._versions, model.trainer, model.personal, model.initial_experts, promotion
        )
        if channel not in (None, bundle.channel):
            code = "not_promoted" if channel == "approved" else "approved_only"
            raise RefusalError(code, f"{self._path.name} is not an export of the channel `{channel}`")
        bundle.check_versions({} if promotion else min_versions)
        return bundle

    async def _get_metrics(self) -> dict[str, float]:
        return {
            "served_expert_count": self._model.spec.expert_count,
            "predicted_notes_total": self._predictor.note_count,
        }

    @Operation("The model file and its versions", (Scope.MONITOR,), is_polled=True)
    async def _get_status(self, _: web.Request) -> web.Response:
        versions = {str(format_expert(expert)): served.version for expert, served in self._versions.items()}
        status = {"model_file": str(self._path), "sha256": self._sha256, "versions": versions}
        return create_json_response({**status, **await self._get_metrics()})
