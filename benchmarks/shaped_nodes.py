"""Servers and clinics of the server-centred comparisons, on the product's own TLS transport and pacers.

Many clinics share one process, each with its own connection, uplink and downlink.
"""

import argparse
import asyncio
import multiprocessing
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, asynccontextmanager, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import uvloop
from blake3 import blake3

from peermoe.cli.options import parse_size
from peermoe.config import LinkConfig
from peermoe.data.links import LINK_PROFILES, Link, assign_links
from peermoe.enrolment.authority import create_authority
from peermoe.runtime.tasks import Signal, TaskOwner
from peermoe.testing.cluster.addresses import list_addresses, reserve_blocks
from peermoe.testing.cluster.network import NetworkFiles
from peermoe.transport.connection import BulkData, Connection
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.tls import CLINIC_ROLE, COORDINATOR_ROLE

CLINIC_PROCESS_COUNT = 4
_MAX_FRAME_BYTES = 64 << 20
_TIMEOUT_S = 3600.0
_DIAL_RETRY_S = 0.1


class UploadRequest(msgspec.Struct, array_like=True):
    """The index is also the transfer's priority."""

    index: int


class Piece(msgspec.Struct, array_like=True):
    index: int
    data: bytes


class Download(NamedTuple):
    # On the monotonic clock, which all processes of a machine share.
    finished_at: float
    digest: str


@dataclass(frozen=True)
class Testbed:
    files: NetworkFiles
    server_addresses: Mapping[str, str]
    # Of every server and clinic, at the enforced rates.
    links: Mapping[str, Link]

    @asynccontextmanager
    async def open_endpoint(self, name: str, handler: "Server | Clinic") -> AsyncIterator[Endpoint]:
        tasks, link = TaskOwner(), self.links[name]
        config = LinkConfig(uplink_mbps=link.uplink_mbps, downlink_mbps=link.downlink_mbps, enforce=True)
        endpoint = Endpoint("comparison", self.files.get_credentials(name), config, tasks)
        endpoint.handlers = {CLINIC_ROLE: handler, COORDINATOR_ROLE: handler}
        try:
            if name in self.server_addresses:
                endpoint.start_listening(self.server_addresses[name])
            yield endpoint
        finally:
            endpoint.close()
            await tasks.cancel_tasks()


class Server:
    """Collects the connections of clinics that have announced that they are ready."""

    max_frame_bytes = _MAX_FRAME_BYTES

    def __init__(self) -> None:
        self.connections: dict[str, Connection] = {}
        self._changed = Signal()

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        self.connections[connection.identity.name] = connection
        self._changed.notify_waiters()

    async def wait_for_clinics(self, clinic_count: int) -> None:
        await self._changed.wait_until(lambda: len(self.connections) == clinic_count)

    async def wait_for_disconnections(self) -> None:
        await asyncio.wait([connection.closed for connection in self.connections.values()])


@dataclass
class Clinic:
    """Uploads what the server requests, and is done once `piece_count` pieces have arrived."""

    name: str
    server: str
    piece_count: int
    uploads: Mapping[int, memoryview] = field(default_factory=dict)
    max_frame_bytes = _MAX_FRAME_BYTES

    def __post_init__(self) -> None:
        self._pieces: dict[int, bytes] = {}
        self._finished_at: asyncio.Future[float] = asyncio.get_running_loop().create_future()

    def handle_request(self, connection: Connection, body: bytes) -> BulkData:
        index = msgspec.msgpack.decode(body, type=UploadRequest).index
        return BulkData(self.uploads[index], index)

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        piece = msgspec.msgpack.decode(body, type=Piece)
        self._pieces[piece.index] = piece.data
        if len(self._pieces) == self.piece_count:
            self._finished_at.set_result(time.monotonic())

    async def download_pieces(self, testbed: Testbed, dial_lock: asyncio.Lock) -> Download:
        async with testbed.open_endpoint(self.name, self) as endpoint:
            async with dial_lock:
                connection = await _dial_server(endpoint, testbed.server_addresses[self.server])
            connection.send_notification(None)
            await asyncio.wait([self._finished_at, connection.closed], return_when=asyncio.FIRST_COMPLETED)
            if not self._finished_at.done():
                raise ConnectionError(f"{self.name}: {connection.close_reason}")
        pieces = [self._pieces.pop(index) for index in sorted(self._pieces)]
        return Download(self._finished_at.result(), compute_digest(pieces))


def compute_digest(pieces: Sequence[bytes | memoryview]) -> str:
    return blake3(b"".join(pieces)).hexdigest()


async def _dial_server(endpoint: Endpoint, address: str) -> Connection:
    while True:
        try:
            return await endpoint.dial_node(address)
        except ConnectionRefusedError:
            await asyncio.sleep(_DIAL_RETRY_S)


async def run_clinics(testbed: Testbed, clinics: Sequence[Clinic]) -> dict[str, Download]:
    dial_lock = asyncio.Lock()
    downloads = await asyncio.gather(*(clinic.download_pieces(testbed, dial_lock) for clinic in clinics))
    return {clinic.name: download for clinic, download in zip(clinics, downloads, strict=True)}


def _run_coroutine(function: Callable[..., Coroutine[Any, Any, Any]], *arguments: object) -> Any:
    return uvloop.run(asyncio.wait_for(function(*arguments), _TIMEOUT_S))


def measure_downloads(
    run_servers: Callable[[], Coroutine[Any, Any, float]],
    run_clinic_group: Callable[[Sequence[str]], Coroutine[Any, Any, dict[str, Download]]],
    expected_digests: Mapping[str, str],
) -> list[float]:
    """Return each clinic's seconds since the time that `run_servers` returns. Raises on a wrong download."""
    names = list(expected_digests)
    with ProcessPoolExecutor(1 + CLINIC_PROCESS_COUNT, multiprocessing.get_context("fork")) as executor:
        servers = executor.submit(_run_coroutine, run_servers)
        groups = [
            executor.submit(_run_coroutine, run_clinic_group, names[offset::CLINIC_PROCESS_COUNT])
            for offset in range(CLINIC_PROCESS_COUNT)
        ]
        downloads = {name: download for group in groups for name, download in group.result().items()}
        started_at = servers.result()
    if wrong_names := [name for name in names if downloads[name].digest != expected_digests[name]]:
        raise RuntimeError(f"{len(wrong_names)} clinics received wrong bytes, first {wrong_names[0]}")
    return [download.finished_at - started_at for download in downloads.values()]


@contextmanager
def create_testbed(server_links: Mapping[str, Link], clinic_links: Mapping[str, Link]) -> Iterator[Testbed]:
    with ExitStack() as resources:
        files = NetworkFiles(Path(resources.enter_context(tempfile.TemporaryDirectory())))
        authority, links = (
            create_authority(files.ca_file, files.ca_key_file),
            {**server_links, **clinic_links},
        )
        for name in links:
            role = COORDINATOR_ROLE if name in server_links else CLINIC_ROLE
            authority.issue_credentials(name, role, files.get_credentials(name), lifetime_days=1)
        addresses = list_addresses(reserve_blocks(len(server_links), (), resources))
        pairs = zip(server_links, addresses, strict=False)
        yield Testbed(files, {name: f"{host}:{port}" for name, (host, port) in pairs}, links)


def create_clinic_links(profile: str, clinic_count: int, seed: int, scale: float) -> dict[str, Link]:
    """Return the clinics and links of `peermoe benchmark round` with the same options."""
    return {
        f"clinic-{index:04d}": Link(scale * link.uplink_mbps, scale * link.downlink_mbps, link.inbound)
        for index, link in enumerate(assign_links(profile, clinic_count, seed))
    }


def create_parser(description: str, clinic_count: int, expert_size: str = "1MB") -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--clinics", type=int, default=clinic_count)
    parser.add_argument("--expert-size", type=parse_size, default=expert_size)
    parser.add_argument("--link-profile", choices=LINK_PROFILES, default="reference")
    parser.add_argument("--link-scale", type=float, default=0.05, help="multiplies every rate")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--runs", type=int, default=3)
    return parser
