import asyncio
import base64
import socket
import threading

import pytest

from peermoe.config import format_address, split_address
from peermoe.transport import dial


@pytest.fixture(autouse=True)
def clear_state(monkeypatch):
    for name in ("https_proxy", "HTTPS_PROXY", "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setattr(dial, "_last_answers", {})


def install_resolver(monkeypatch, resolve_name):
    """No test name reaches the machine's resolver."""
    get_address_info = socket.getaddrinfo

    def resolve(host, port, **options):
        hosts = resolve_name(host) if host.endswith(".test") else [host]
        return [entry for item in hosts for entry in get_address_info(item, port, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve)


async def get_peer_host(address):
    with await dial.connect_socket(address) as connection:
        return connection.getpeername()[0]


async def test_wildcard_ipv6_listener_accepts_both_families():
    assert split_address(format_address("::1", 7400)) == ("::1", 7400)
    with dial.create_listener("[::]:0") as listener:
        port = listener.getsockname()[1]
        assert await get_peer_host(f"[::1]:{port}") == "::1"
        assert await get_peer_host(f"127.0.0.1:{port}") == "127.0.0.1"


async def test_every_address_of_a_name_is_tried(monkeypatch):
    install_resolver(monkeypatch, lambda _: ["::1", "127.0.0.2", "127.0.0.1"])
    with dial.create_listener("127.0.0.1:0") as listener:
        assert await get_peer_host(f"several.test:{listener.getsockname()[1]}") == "127.0.0.1"


async def test_hanging_lookup_takes_one_thread_and_the_last_answer_is_used(monkeypatch):
    released, names = threading.Event(), []

    def resolve_name(name):
        names.append(name)
        if name == "hanging.test" or names.count(name) > 1:
            released.wait()
        return ["127.0.0.1"]

    install_resolver(monkeypatch, resolve_name)
    try:
        with dial.create_listener("127.0.0.1:0") as listener:
            port = listener.getsockname()[1]
            for _ in range(20):
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(get_peer_host(f"hanging.test:{port}"), 0.001)
            assert [await get_peer_host(f"known.test:{port}") for _ in range(2)] == ["127.0.0.1"] * 2
            assert names.count("hanging.test") == 1
    finally:
        released.set()


@pytest.mark.parametrize("status", ["200 Connection established", "407 Proxy Authentication Required"])
@pytest.mark.parametrize("password", ["p%40ss", "p@ss", "pw#1", "pw[1", "12/pw?x", "p://w"])
async def test_proxy_gets_the_name_and_the_credentials(monkeypatch, status, password):
    requests = []

    async def answer_connect(reader, writer):
        requests.append(await reader.readuntil(b"\r\n\r\n"))
        writer.write(f"HTTP/1.1 {status}\r\nVia: test\r\n\r\n".encode())
        writer.close()

    async with await asyncio.start_server(answer_connect, "127.0.0.1", 0) as proxy:
        monkeypatch.setenv(
            "HTTPS_PROXY", f"http://user:{password}@127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        )
        if status.startswith("200"):
            assert await get_peer_host("coordinator.test:7400") == "127.0.0.1"
        else:
            with pytest.raises(ConnectionError, match=r"answered CONNECT coordinator\.test:7400 with .*407"):
                await get_peer_host("coordinator.test:7400")
    assert requests[0].startswith(b"CONNECT coordinator.test:7400 HTTP/1.1\r\n")
    assert base64.b64encode(f"user:{password.replace('%40', '@')}".encode()) in requests[0]


@pytest.mark.parametrize(
    "url", ["http://user:Secr3t", "socks5://user:Secr3t@127.0.0.1:1", "user:Secr3t@[::1", "user:Secr3t@"]
)
def test_an_invalid_proxy_url_is_not_quoted(monkeypatch, url):
    monkeypatch.setenv("HTTPS_PROXY", url)
    with pytest.raises(ConnectionError, match="HTTPS_PROXY must have the form") as raised:
        dial.find_proxy("coordinator.test", 7400)
    assert "Secr3t" not in str(raised.value)


@pytest.mark.parametrize(
    ("host", "is_proxied"),
    [
        ("a.example.org", False),
        ("example.com", True),
        ("10.1.2.3", False),
        ("11.1.2.3", True),
        ("fd00::1", False),
        ("127.64.0.1", False),
    ],
)
def test_no_proxy_takes_names_and_networks(monkeypatch, host, is_proxied):
    monkeypatch.setenv("HTTPS_PROXY", "proxy.test:3128")
    monkeypatch.setenv("NO_PROXY", ".example.org, 10.0.0.0/8,fd00::/8")
    assert (dial.find_proxy(host, 7400) is not None) == is_proxied
