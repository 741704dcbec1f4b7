"""The prediction process. It answers `/v1/predict` on the clinic's listeners, and forwards other requests."""

import os
import socket
import sys
from typing import Final, NamedTuple

from aiohttp import web
from aiohttp.typedefs import Handler

from peermoe.clinic.model_mirror import MirroredModel, Slot
from peermoe.clinic.model_storage import ModelStorage
from peermoe.clinic.token_api import ClinicTokenStore
from peermoe.config import ClinicConfig
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.errors import InputError
from peermoe.http_api.proxy import ApiProxy
from peermoe.http_api.server import HttpServer
from peermoe.http_api.tokens import TokenSet
from peermoe.ledger.records import NetworkCreated
from peermoe.model import neural, transformer
from peermoe.runtime.child import ParentState, receive_message, run_as_child, wait_for_message
from peermoe.runtime.process import run_process
from peermoe.runtime.shared_slots import SharedSlots, SlotReader
from peermoe.runtime.tasks import TaskOwner
from peermoe.serving.api import PredictionApi
from peermoe.serving.prediction import Predictor

ENCODER_MODELS: Final = (neural.MODEL_NAME, transformer.MODEL_NAME)
READY_MESSAGE: Final = b"ready"
SWITCH_MESSAGE: Final = b"switch"
_CONNECTION_MESSAGE: Final = b"connection"
# It differs in a process that starts after peermoe has been reinstalled.
INSTALLATION_ID: Final = os.stat(__file__).st_mtime_ns


class Settings(NamedTuple):
    config: ClinicConfig
    genesis: NetworkCreated
    name: str
    parent_pid: int
    installation_id: int


def run_server(control: socket.socket, storage: ModelStorage | None = None) -> None:
    """The first message is the slot count, with the descriptors of the slots and of the listeners."""
    message, descriptors = receive_message(control)
    if not message:
        return
    slots = SharedSlots(descriptors[0], int(message))
    settings: Settings = slots.read_value(Slot.SETTINGS)[1]
    if settings.installation_id != INSTALLATION_ID:
        raise InputError("peermoe has been reinstalled; the prediction process needs a restart of the clinic")
    listeners = [socket.socket(fileno=descriptor) for descriptor in descriptors[1:]]

    async def start_server(tasks: TaskOwner) -> None:
        model_storage = storage or ModelStorage(settings.config, settings.genesis)
        model = MirroredModel(slots, model_storage, settings.config, settings.name)
        await _create_server(control, slots, settings, model).start_serving(tasks, listeners=listeners)
        if settings.genesis.model.name in ENCODER_MODELS:
            await model.prepare_bundle()
            tasks.start_task(_prepare_bundles(control, model))
        control.send(READY_MESSAGE)

    # The parent may have ended before this process was bound to it.
    if os.getppid() == settings.parent_pid:
        run_process(start_server)


async def _prepare_bundles(control: socket.socket, model: MirroredModel) -> None:
    while (await wait_for_message(control))[0]:
        await model.prepare_bundle()


def _create_server(
    control: socket.socket, slots: SharedSlots, settings: Settings, model: MirroredModel
) -> HttpServer:
    config, spec, parent = settings.config, settings.genesis.model, ParentState(settings.parent_pid)
    proxy = ApiProxy(lambda pair_end: socket.send_fds(control, [_CONNECTION_MESSAGE], [pair_end.fileno()]))
    predictor = Predictor(HOST_ENVIRONMENT)
    prediction = PredictionApi(
        lambda _: spec, predictor, model.select_bundle, config.notes, None, proxy.fetch_content
    )

    async def get_no_metrics() -> dict[str, float]:
        return {}

    @web.middleware
    async def dispatch_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.match_info.handler != prediction.answer_request:
            return await proxy.forward_request(request)
        response = await handler(request)
        slots.write_value(Slot.COUNTS, (predictor.note_count, server.api_bytes))
        return response

    ledger_tokens = SlotReader(slots, Slot.API_TOKENS, TokenSet.select_revocations)
    server = HttpServer(
        config.api, get_no_metrics, ClinicTokenStore(config.api.token_file, ledger_tokens.read_value)
    )
    predictor.note_count, server.api_bytes = slots.read_value(Slot.COUNTS)[1] or (0, 0)
    server.application.middlewares.insert(0, dispatch_request)
    server.application.on_response_prepare.append(lambda *_: parent.wait_until_running())
    server.application.add_routes(prediction.list_routes())
    return server


if __name__ == "__main__":
    run_as_child(run_server, socket.socket(fileno=sys.stdin.fileno()))
