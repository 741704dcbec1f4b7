import asyncio
import threading

from aiohttp import web

from peermoe.config import ApiConfig, split_address
from peermoe.http_api.content import create_json_response, decode_body
from peermoe.http_api.operations import Operation
from peermoe.http_api.server import HttpServer
from peermoe.runtime.loops import start_loop_thread
from peermoe.runtime.tasks import TaskOwner
from tests.support.commands import send_request
from tests.transport.nodes import find_free_address


async def test_thread_safe_operation_is_answered_while_the_node_loop_is_blocked(tmp_path):
    async def get_thread_name(request):
        return create_json_response([*await decode_body(request, list[int]), threading.current_thread().name])

    @Operation("", is_thread_safe=True)
    async def get_any_thread_name(request):
        return await get_thread_name(request)

    def call_server(path):
        return send_request(f"http://{address}", "secret", "POST", path, [7], timeout_s=20).parse_json()

    address, tasks = find_free_address(), TaskOwner()
    (token_file := tmp_path / "token").write_text("secret")
    server = HttpServer(ApiConfig(port=split_address(address)[1], token_file=token_file), None)
    server.application.add_routes([web.post("/node", get_thread_name), web.post("/any", get_any_thread_name)])
    await server.start_serving(tasks, start_loop_thread("api"))
    try:
        assert call_server("/any") == [7, "api"]
        assert await asyncio.to_thread(call_server, "/node") == [7, threading.current_thread().name]
    finally:
        await tasks.cancel_tasks()
