"""Bodies that aiohttp by itself would wait for, inflate, or quote in its log."""

import asyncio
import codecs
import gzip
import json

import pytest
from aiohttp import web

from peermoe.config import ApiConfig, NodeConfig, split_address
from peermoe.http_api import content as api_content
from peermoe.http_api import server as api_server
from tests.transport.nodes import find_free_address, open_network

BODY = b'["quarrington"]'


async def echo_body(request):
    return api_content.create_json_response(await api_content.decode_body(request, list[str]))


@pytest.fixture
async def post_body(tmp_path):
    host, port = split_address(find_free_address())
    (token_file := tmp_path / "token").write_text("secret")

    async def send_post(body, *headers):
        reader, writer = await asyncio.open_connection(host, port)
        lines = ["POST / HTTP/1.1", "Host: node", "Authorization: Bearer secret", "Expect: 100-continue"]
        writer.write("\r\n".join([*lines, *headers, "", ""]).encode())
        await reader.readuntil(b"\r\n\r\n")
        writer.write(body)
        status = int((await reader.readuntil(b"\r\n\r\n")).split()[1])
        content = json.loads(await reader.read(4096))
        writer.close()
        return status, content

    async with open_network(tmp_path) as network:
        endpoint, _ = network.start_endpoint("node", {})
        config = NodeConfig(
            state_directory=tmp_path,
            genesis_file=tmp_path,
            credentials=network.issue_credentials("node"),
            api=ApiConfig(port=port, token_file=token_file),
        )
        server = api_server.ApiServer(config, endpoint, dict)
        server.application.add_routes([web.post("/", echo_body)])
        await server.start_serving(network.tasks)
        yield send_post


async def test_byte_order_mark_is_accepted(post_body):
    body = codecs.BOM_UTF8 + BODY
    assert await post_body(body, f"Content-Length: {len(body)}") == (200, ["quarrington"])


@pytest.mark.parametrize("body", [gzip.compress(BODY), BODY], ids=["valid", "invalid"])
async def test_compressed_body_is_refused_by_name(post_body, caplog, body):
    status, error = await post_body(body, "Content-Encoding: gzip", f"Content-Length: {len(body)}")
    assert (status, error["error"]) == (400, "bad_request")
    assert "'gzip'" in error["message"]
    assert "Traceback" not in caplog.text


@pytest.mark.parametrize("header", ["Transfer-Encoding: chunked", "Content-Length: 1000"])
async def test_body_that_never_completes_is_refused(post_body, caplog, monkeypatch, header):
    monkeypatch.setattr(api_content, "HTTP_TIMEOUT_S", 0.2)
    status, error = await post_body(BODY + b"\r\n", header)
    assert (status, error["error"]) == (503, "body_timeout")
    assert "quarrington" not in error["message"] + caplog.text
