"""The one way in which peermoe opens TCP sockets: names, IPv6, several addresses and HTTPS_PROXY."""

import asyncio
import base64
import concurrent.futures
import contextlib
import ipaddress
import os
import re
import socket
import threading
import urllib.parse
import urllib.request
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, Final

import aiohappyeyeballs

from peermoe.config import split_address

AddressInfo = tuple[socket.AddressFamily, socket.SocketKind, int, str, tuple[Any, ...]]

# The next address is tried after this long, and a name's last answer is used if its lookup takes longer.
_ATTEMPT_DELAY_S: Final = 0.25
_MAX_PROXY_REPLY_BYTES: Final = 1 << 16
# The credentials extend to the last `@`. A URL parser ends them at an unescaped `#`, `/` or `?`, and then
# quotes the start of the password as an invalid port.
_PROXY_PATTERN: Final = re.compile(
    r"(?:(?P<scheme>[a-z][a-z\d+]*)://)?(?:(?P<credentials>.*)@)?"
    r"(?P<host>[\w.-]+|\[[\w:.%]+\])(?::(?P<port>\d{1,5}))?(?:/[^@]*)?",
    re.IGNORECASE,
)

_lookups: dict[tuple[str, int], concurrent.futures.Future[Sequence[AddressInfo]]] = {}
_last_answers: dict[tuple[str, int], Sequence[AddressInfo]] = {}


@dataclass(frozen=True)
class Proxy:
    host: str
    port: int
    credentials: bytes = field(repr=False)


async def connect_socket(address: str, source_host: str | None = None) -> socket.socket:
    """Return a connected, non-blocking socket. Raises OSError. The caller sets the timeout."""
    host, port = split_address(address)
    if (proxy := find_proxy(host, port)) is None:
        return await _connect_directly(host, port, source_host)
    try:
        connection = await _connect_directly(proxy.host, proxy.port, source_host)
    except (OSError, ValueError) as error:
        raise ConnectionError(f"cannot reach the proxy {proxy.host} in HTTPS_PROXY: {error}") from error
    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(connection)
        await _request_tunnel(connection, address, proxy)
        cleanup.pop_all()
    return connection


def connect_blocking_socket(address: str, source_host: str | None, timeout_s: float) -> socket.socket:
    """Like `connect_socket`, for a thread without an event loop."""
    try:
        connection = asyncio.run(asyncio.wait_for(connect_socket(address, source_host), timeout_s))
    except TimeoutError:
        raise TimeoutError(f"no connection within {timeout_s:g} s") from None
    connection.settimeout(timeout_s)
    return connection


def create_listener(address: str, backlog: int | None = None) -> socket.socket:
    """`[::]` accepts IPv4 too. Raises OSError."""
    host, port = split_address(address)
    _check_port(port)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server((host, port), family=family, backlog=backlog, dualstack_ipv6=host == "::")


def find_proxy(host: str, port: int) -> Proxy | None:
    """Loopback addresses and the names, addresses and networks in NO_PROXY are dialled directly."""
    if not any(name.lower() == b"https_proxy" for name in os.environb):
        # Decoding the whole environment would be a tenth of a new connection's CPU time.
        return None
    proxies = urllib.request.getproxies_environment()
    if not (url := proxies.get("https")) or host == "localhost":
        return None
    if urllib.request.proxy_bypass_environment(f"{host}:{port}", proxies):  # type: ignore[attr-defined]
        return None
    with contextlib.suppress(ValueError):
        literal = ipaddress.ip_address(host)
        for entry in ("127.0.0.0/8", "::1", *proxies.get("no", "").split(",")):
            with contextlib.suppress(ValueError):
                if literal in ipaddress.ip_network(entry.strip(" []"), strict=False):
                    return None
    match = _PROXY_PATTERN.fullmatch(url.strip())
    if not match or (match["scheme"] or "http").lower() != "http":
        raise ConnectionError(
            "HTTPS_PROXY must have the form http://[USER:PASSWORD@]HOST:PORT; its value is not shown, "
            "because it may contain a password"
        )
    user, _, password = (match["credentials"] or "").partition(":")
    credentials = urllib.parse.unquote_to_bytes(os.fsencode(f"{user}:{password}")) if user else b""
    return Proxy(match["host"].strip("[]"), int(match["port"] or 80), credentials)


async def resolve_host(host: str, port: int) -> Sequence[AddressInfo]:
    """A lookup that hangs holds one daemon thread, and delays neither other names nor the exit."""
    _check_port(port)
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(host)
        return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    key = host, port
    if (lookup := _lookups.get(key)) is None:
        lookup = _lookups[key] = concurrent.futures.Future()
        # A running future ignores the cancellation of one of its waiters.
        lookup.set_running_or_notify_cancel()
        threading.Thread(target=_look_up_host, args=(key, lookup), name="resolver", daemon=True).start()
    try:
        async with asyncio.timeout(_ATTEMPT_DELAY_S if key in _last_answers else None):
            return await asyncio.wrap_future(lookup)
    except OSError:
        if key not in _last_answers:
            raise
        return _last_answers[key]


def _look_up_host(key: tuple[str, int], lookup: concurrent.futures.Future[Sequence[AddressInfo]]) -> None:
    try:
        answer = _last_answers[key] = socket.getaddrinfo(*key, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        _lookups.pop(key, None)
        lookup.set_exception(ConnectionError(f"cannot resolve {key[0]!r}: {error}"))
    else:
        _lookups.pop(key, None)
        lookup.set_result(answer)


def _check_port(port: int) -> None:
    if not 0 <= port <= 0xFFFF:
        raise OSError(f"port {port} is not between 0 and 65535")


async def _connect_directly(host: str, port: int, source_host: str | None) -> socket.socket:
    addresses = await resolve_host(host, port)
    sources = await resolve_host(source_host, 0) if source_host else None
    return await aiohappyeyeballs.start_connection(
        addresses, local_addr_infos=sources, happy_eyeballs_delay=_ATTEMPT_DELAY_S
    )


async def _request_tunnel(connection: socket.socket, address: str, proxy: Proxy) -> None:
    lines = [f"CONNECT {address} HTTP/1.1", f"Host: {address}"]
    if proxy.credentials:
        lines.append(f"Proxy-Authorization: Basic {base64.b64encode(proxy.credentials).decode()}")
    loop, reply = asyncio.get_running_loop(), b""
    await loop.sock_sendall(connection, "\r\n".join([*lines, "", ""]).encode())
    # A TLS server sends nothing before the client does, so this reads no byte of the tunnel.
    while b"\r\n\r\n" not in reply and len(reply) < _MAX_PROXY_REPLY_BYTES:
        if not (data := await loop.sock_recv(connection, 4096)):
            break
        reply += data
    status_line = reply.partition(b"\r\n")[0].decode("latin-1")[:200]
    if status_line.split()[1:2] != ["200"]:
        raise ConnectionError(f"the proxy {proxy.host} answered CONNECT {address} with {status_line!r}")
