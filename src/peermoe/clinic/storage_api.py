"""A storage peer's HTTP API: that of a clinic, without a model."""

from aiohttp import web
from aiohttp.typedefs import Handler

from peermoe.clinic.api import ClinicApi
from peermoe.clinic.node import ClinicNode
from peermoe.errors import RefusalError
from peermoe.http_api.content import create_json_response
from peermoe.http_api.operations import Operation
from peermoe.http_api.tokens import Scope

_MODEL_PATHS = ("/v1/predict", "/v1/experts", "/v1/model", "/cds-services")


@web.middleware
async def _refuse_model_requests(request: web.Request, handler: Handler) -> web.StreamResponse:
    if request.path.startswith(_MODEL_PATHS):
        raise RefusalError("storage_peer", f"a storage peer serves no model; send {request.path} to a clinic")
    return await handler(request)


class StorageApi(ClinicApi):
    def __init__(self, node: ClinicNode) -> None:
        super().__init__(node)
        self.server.application.middlewares.append(_refuse_model_requests)

    def _check_ready(self) -> None:
        self._check_revocation()
        self._node.model.check_joined()

    async def _get_metrics(self) -> dict[str, float]:
        metrics = await super()._get_metrics()
        del metrics["round"]
        return metrics | {"caught_up": int(self._node.model.has_joined and not self._context.link.is_revoked)}

    @Operation("The storage peer's state", (Scope.MONITOR,), is_polled=True)
    async def _get_status(self, _: web.Request) -> web.Response:
        self._check_ready()
        link = self._context.link
        status = {
            "name": self._context.name,
            "role": "storage",
            "detail": "" if link.is_welcomed else link.describe_wait(),
            "software_version": self._node.training.reporter.health.software_version,
            "version_mismatch": ". ".join(link.dialer.version_mismatches.values()),
        }
        return create_json_response({**status, **await self._get_metrics()})
