"""Measures the transport alone, on emulated links: one slow clinic and its fast peers, a process each.

upload    The clinic stores 8 blobs on 8 holders, with rising priority values.
download  The clinic fetches 56 background blobs from one relay; after 0.5 s, 8 urgent ones from other peers.
relay     Every peer fetches 64 blobs from the clinic. Give it a fast link, and the peers slow ones.
pause     The time from a peer's SIGSTOP until a call to it fails.

A call to another peer every 50 ms measures the delay of control frames.
"""

import argparse
import asyncio
import multiprocessing
import os
import signal
import statistics
import tempfile
import time
from collections.abc import Awaitable, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import uvloop

from peermoe.blobs.download import Transfer
from peermoe.blobs.exchange import BlobExchange, Offer
from peermoe.blobs.messages import Fetch, Priority, Sources, Store, Stored
from peermoe.blobs.store import Pin, compute_digest
from peermoe.blobs.upload import place_blobs
from peermoe.cli.options import parse_size
from peermoe.config import LinkConfig
from peermoe.enrolment.authority import create_authority
from peermoe.runtime.tasks import TaskOwner, Worker
from peermoe.testing.cluster.network import NetworkFiles
from peermoe.testing.emulator.process import LinkEmulator
from peermoe.testing.emulator.sites import Site, get_site_address
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Endpoint, Peer

_PORT = 7400
_BLOB_COUNT = 64


class Echo(msgspec.Struct, array_like=True, tag=True):
    delay_s: float = 0.0


class FetchAll(msgspec.Struct, array_like=True, tag=True):
    pass


class Node:
    max_frame_bytes = 1 << 20

    def __init__(self, site: Site, files: NetworkFiles, link: LinkConfig, blobs: dict[str, bytes]) -> None:
        tasks, self.blobs, self.size = TaskOwner(), blobs, len(next(iter(blobs.values())))
        self.endpoint = Endpoint("links", files.get_credentials(site.name), link, tasks)
        self.endpoint.handlers = {"clinic": self}
        self.endpoint.start_listening(f"{site.address}:{_PORT}")
        limits = {"max_blob_bytes": self.size, "cache_bytes": 0, "slot_count": 1024}
        self.exchange = BlobExchange(self.endpoint, tasks, Worker("blobs"), self._read_nothing, **limits)
        self.exchange.find_cached = lambda digest: blobs.get(digest) if self.is_serving else None
        self.is_serving = True

    def handle_request(self, connection: Connection, body: bytes) -> Any:
        request = msgspec.msgpack.decode(body, type=Fetch | Store | Echo | FetchAll)
        if isinstance(request, Fetch):
            return self.exchange.serve_fetch(connection, request)
        if isinstance(request, Echo):
            return asyncio.sleep(request.delay_s) if request.delay_s else None
        if isinstance(request, FetchAll):
            return self._fetch_all(Peer(connection.identity.name, ""))
        return self._answer_store(
            self.exchange.receive_blob(connection, request.blobs[0], request.priority, 0)
        )

    def fetch_blob(self, digest: str, peer: Peer, priority: int) -> Awaitable[memoryview]:
        self.is_serving = False
        return self.exchange.fetch_blob(digest, self.size, Sources(holders=(peer,)), priority)

    async def _fetch_all(self, peer: Peer) -> None:
        await asyncio.gather(*(self.fetch_blob(digest, peer, Priority.REFRESH) for digest in self.blobs))

    async def _answer_store(self, transfer: Transfer) -> Stored:
        await transfer.wait_for_data()
        return Stored([self.endpoint.identity.name])

    async def _read_nothing(self, digest: str) -> None:
        return None


async def time_operations(operations: Sequence[Awaitable[object]]) -> list[float]:
    started_at = time.monotonic()

    async def time_operation(operation: Awaitable[object]) -> float:
        await operation
        return time.monotonic() - started_at

    return await asyncio.gather(*map(time_operation, operations))


async def run_upload(node: Node, peers: list[Peer], site: Site) -> str:
    offers = []
    for index in range(8):
        data = os.urandom(node.size)
        offers.append(Offer(Transfer(compute_digest(data), node.size, 0, data), Priority.UPLOAD + index))
    times = await time_operations(
        [
            place_blobs(node.exchange, {Pin(0, 0, offer.transfer.digest): offer}, peers[index:], 1)
            for index, offer in enumerate(offers)
        ]
    )
    return (
        f"stored after {' '.join(f'{value:.2f}' for value in times)} s "
        f"(bound {8 * node.size / site.uplink_mbps / 125_000:.2f}); "
        f"{sum(offer.served_bytes for offer in offers) / 8 / node.size:.3f} x the bytes uploaded"
    )


async def run_download(node: Node, peers: list[Peer], site: Site) -> str:
    digests = list(node.blobs)
    background = asyncio.create_task(
        time_operations([node.fetch_blob(digest, peers[0], Priority.REFRESH) for digest in digests[8:]])
    )
    await asyncio.sleep(0.5)
    sources = peers[1:3]
    urgent = await time_operations(
        [
            node.fetch_blob(digest, sources[index % 2], Priority.FOREGROUND)
            for index, digest in enumerate(digests[:8])
        ]
    )
    blob_s = node.size / site.downlink_mbps / 125_000
    return (
        f"urgent {max(urgent):.2f} s (bound {8 * blob_s:.2f}), "
        f"all {max(*await background, 0.5 + max(urgent)):.2f} s (bound {_BLOB_COUNT * blob_s:.2f})"
    )


async def run_relay(node: Node, peers: list[Peer], site: Site) -> str:
    connections = [await node.endpoint.connect_peer(peer) for peer in peers]
    times = await time_operations([connection.start_call(FetchAll()) for connection in connections])
    return f"served in {max(times):.2f} s, the median peer in {statistics.median(times):.2f} s"


async def run_pause(node: Node, peer: Peer, pid: int) -> str:
    call = (await node.endpoint.connect_peer(peer)).start_call(Echo(60))
    os.kill(pid, signal.SIGSTOP)
    started_at = time.monotonic()
    with suppress(ConnectionError):
        await call
    os.kill(pid, signal.SIGCONT)
    return f"noticed after {time.monotonic() - started_at:.2f} s"


async def measure_control_delay(connection: Connection, delays_ms: list[float]) -> None:
    while True:
        delays_ms.append(1000 * (await time_operations([connection.start_call(Echo(), is_watched=False)]))[0])
        await asyncio.sleep(0.05)


def count_retransmitted_bytes(node: Node) -> int:
    samples = (connection.read_statistics() for connection in node.endpoint.connections)
    return sum(sample.retransmitted_bytes for sample in samples if sample)


async def run_clinic(node: Node, sites: list[Site], pids: list[int], options: argparse.Namespace) -> None:
    *peers, control_peer, idle_peer = [Peer(site.name, f"{site.address}:{_PORT}") for site in sites[1:]]
    await asyncio.sleep(1)
    control = await node.endpoint.connect_peer(control_peer)
    await node.endpoint.connect_peer(idle_peer)
    for index in range(options.runs):
        await asyncio.sleep(options.idle_s if index else 0)
        delays_ms: list[float] = []
        probing = asyncio.create_task(measure_control_delay(control, delays_ms))
        retransmitted_bytes, cpu_s = count_retransmitted_bytes(node), time.process_time()
        if options.scenario == "pause":
            result = await run_pause(node, peers[index], pids[index])
        else:
            scenarios = {"upload": run_upload, "download": run_download, "relay": run_relay}
            result = await scenarios[options.scenario](node, peers, sites[0])
        probing.cancel()
        print(
            f"{result}; control p50 {statistics.median(delays_ms):.0f} ms, max {max(delays_ms):.0f} ms; "
            f"{(count_retransmitted_bytes(node) - retransmitted_bytes) / 1000:.0f} KB retransmitted; "
            f"CPU {1000 * (time.process_time() - cpu_s):.0f} ms; "
            f"uplink estimate {node.endpoint.link.uplink.estimator.bytes_per_s / 125_000:.1f} Mbps",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", choices=["upload", "download", "relay", "pause"])
    parser.add_argument("--mbps", type=float, nargs=2, default=[10, 25], metavar=("UP", "DOWN"))
    parser.add_argument("--peer-mbps", type=float, nargs=2, default=[1000, 1000], metavar=("UP", "DOWN"))
    parser.add_argument("--configured-mbps", type=float, default=LinkConfig().uplink_mbps)
    parser.add_argument("--declared-mbps", type=float, default=LinkConfig().downlink_mbps, help="downlinks")
    parser.add_argument("--peers", type=int, default=9)
    parser.add_argument("--round-trip-ms", type=float, default=50)
    parser.add_argument("--blob-size", type=parse_size, default="182KB")
    parser.add_argument("--runs", type=int, default=4, help="the first also opens the connections")
    parser.add_argument("--idle-s", type=float, default=1, help="between runs")
    options = parser.parse_args()
    rates = [options.mbps, *[options.peer_mbps] * options.peers, [1000, 1000], [1000, 1000]]
    sites = [
        Site(
            name=f"node-{index}",
            address=get_site_address(index),
            uplink_mbps=uplink_mbps,
            downlink_mbps=downlink_mbps,
            delay_ms=options.round_trip_ms / 2,
        )
        for index, (uplink_mbps, downlink_mbps) in enumerate(rates)
    ]
    contents = (np.random.default_rng(index).bytes(options.blob_size) for index in range(_BLOB_COUNT))
    blobs = {compute_digest(content): content for content in contents}
    with tempfile.TemporaryDirectory() as directory, closing(LinkEmulator(sites)) as emulator:
        files = NetworkFiles(Path(directory))
        authority = create_authority(files.ca_file, files.ca_key_file)
        for site in sites:
            authority.issue_credentials(site.name, "clinic", files.get_credentials(site.name), 1)

        async def serve_site(site: Site, pids: list[int]) -> None:
            link = LinkConfig(uplink_mbps=options.configured_mbps, downlink_mbps=options.declared_mbps)
            node = Node(site, files, link, blobs)
            await (run_clinic(node, sites, pids, options) if pids else asyncio.Event().wait())

        def start_process(site: Site, pids: list[int]) -> Any:
            def run_site() -> None:
                emulator.namespaces[site.name].enter()
                uvloop.run(serve_site(site, pids))

            process = multiprocessing.get_context("fork").Process(target=run_site, daemon=True)
            process.start()
            return process

        start_process(sites[0], [start_process(site, []).pid for site in sites[1:]]).join()


if __name__ == "__main__":
    main()
