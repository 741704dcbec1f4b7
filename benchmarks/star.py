"""A star with peermoe's updates and emulated links: every update and every step passes through one server.

    python -m benchmarks.star --model neural
    python -m benchmarks.star --model transformer --labels 17

Each clinic uploads a round's contributions, with the 3 bytes a coordinate of masked ones. The server sums
them as they arrive, and sends every clinic the 16-bit steps of its own experts, then all the others.
Everything else favours the star: there is no training, unmasking, TLS, fsync, ledger, pause or shared part,
and clinics hash the steps instead of applying them.
"""

import asyncio
import multiprocessing
import socket
import statistics
import struct
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np
import uvloop
from blake3 import blake3

from benchmarks.star_sites import create_parser, create_sites
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.cli.options import parse_size
from peermoe.enrolment.genesis import ModelSettings
from peermoe.model import synthetic
from peermoe.runtime.process_settings import raise_descriptor_limit
from peermoe.testing.cluster.report import compute_percentile
from peermoe.testing.emulator.process import LinkEmulator
from peermoe.testing.emulator.sites import Site

_PORT: Final = 7400
_HEADER: Final = struct.Struct("<HI")  # expert, length
_CLINICS_PER_PROCESS: Final = 125
# Enough downloads at once to fill the server's link, and few enough for TCP to run without much loss.
_DOWNLOAD_SLOT_COUNT: Final = 96
_READ_BUFFER_BYTES: Final = 1 << 20


@dataclass(frozen=True)
class Workload:
    # One encoded update for each expert, which all its contributors send.
    contributions: dict[int, bytes]
    # Each clinic's experts, the least popular first, so that the first merges can start early.
    clinic_experts: dict[str, list[int]]


# The worker processes inherit these through the fork, because neither can be pickled.
_inherited: tuple[Workload, LinkEmulator]


def add_contribution(total: np.ndarray, blob: bytes) -> None:
    total += np.frombuffer(blob, "<u2", len(total))
    total += np.frombuffer(blob, np.uint8, offset=2 * len(total)).astype(np.uint32) << 16


class Download(NamedTuple):
    own_s: float
    all_s: float
    digest: bytes


def create_workload(settings: ModelSettings, clinics: Sequence[str]) -> Workload:
    spec, generator = settings.create_spec(), np.random.default_rng(settings.seed)
    codec = UpdateCodec(spec, settings.encoding)
    popularity = ModelSettings(model=synthetic.MODEL_NAME, seed=settings.seed).create_spec()
    # Every clinic trains the general expert, and the transformer's cohort expert if it has one.
    common_experts, clinic_experts = range(max(len(spec.ranks or ()) - 1, 1)), {}
    for name in clinics:
        ranking = dict.fromkeys([*common_experts, *synthetic.compute_clinic_experts(popularity, name).used])
        clinic_experts[name] = sorted(list(ranking)[: spec.experts_per_round], reverse=True)
    experts = set().union(*clinic_experts.values())
    contributions = {expert: generator.bytes(3 * codec.get_layout(expert).length) for expert in experts}
    return Workload(contributions, clinic_experts)


async def read_blob(reader: asyncio.StreamReader) -> tuple[int, bytes]:
    expert, length = _HEADER.unpack(await reader.readexactly(_HEADER.size))
    return expert, await reader.readexactly(length)


async def write_blob(writer: asyncio.StreamWriter, expert: int, blob: bytes) -> None:
    writer.writelines([_HEADER.pack(expert, len(blob)), blob])
    await writer.drain()


def combine_digests(digests: dict[int, bytes]) -> bytes:
    return blake3(b"".join(digests[expert] for expert in sorted(digests))).digest()


async def serve_round(workload: Workload, listener: socket.socket, adder: ThreadPoolExecutor) -> bytes:
    """Return the digest of all steps."""
    loop, clinic_count = asyncio.get_running_loop(), len(workload.clinic_experts)
    missing_counts = Counter(expert for experts in workload.clinic_experts.values() for expert in experts)
    totals = {expert: np.zeros(len(blob) // 3, np.uint32) for expert, blob in workload.contributions.items()}
    steps = {expert: loop.create_future() for expert in workload.contributions}
    slots, barrier = asyncio.Semaphore(_DOWNLOAD_SLOT_COUNT), asyncio.Barrier(clinic_count)

    async def receive_uploads(reader: asyncio.StreamReader, count: int) -> None:
        for _ in range(count):
            expert, blob = await read_blob(reader)
            await loop.run_in_executor(adder, add_contribution, totals[expert], blob)
            missing_counts[expert] -= 1
            if not missing_counts[expert]:
                steps[expert].set_result((totals[expert] >> 8).astype("<u2").tobytes())

    async def serve_clinic(connection: socket.socket) -> None:
        reader, writer = await asyncio.open_connection(sock=connection, limit=_READ_BUFFER_BYTES)
        experts = workload.clinic_experts[(await reader.readline()).decode().strip()]
        await barrier.wait()
        writer.write(struct.pack("d", time.monotonic()))
        receiver = tasks.create_task(receive_uploads(reader, len(experts)))
        for expert in experts:
            await write_blob(writer, expert, await steps[expert])
        await receiver
        await asyncio.wait(steps.values())
        async with slots:
            for expert in steps.keys() - experts:
                await write_blob(writer, expert, steps[expert].result())
            await reader.read()  # The clinic closes its connection when it has everything.
        writer.close()

    async with asyncio.TaskGroup() as tasks:
        for _ in range(clinic_count):
            tasks.create_task(serve_clinic((await loop.sock_accept(listener))[0]))
    return combine_digests({expert: blake3(step.result()).digest() for expert, step in steps.items()})


async def run_clinic(workload: Workload, name: str, connection: socket.socket, server: Site) -> Download:
    connection.setblocking(False)
    await asyncio.get_running_loop().sock_connect(connection, (server.address, _PORT))
    reader, writer = await asyncio.open_connection(sock=connection, limit=_READ_BUFFER_BYTES)
    writer.write(f"{name}\n".encode())
    # All processes of a machine share the monotonic clock.
    (opened_at,) = struct.unpack("d", await reader.readexactly(8))
    for expert in workload.clinic_experts[name]:
        writer.writelines([_HEADER.pack(expert, len(blob := workload.contributions[expert])), blob])
    digests, times = {}, {}
    for _ in workload.contributions:
        expert, step = await read_blob(reader)
        digests[expert], times[expert] = blake3(step).digest(), time.monotonic() - opened_at
    writer.close()
    own_s = max(times[expert] for expert in workload.clinic_experts[name])
    return Download(own_s, max(times.values()), combine_digests(digests))


def run_clinic_group(server: Site, names: Sequence[str]) -> list[Download]:
    workload, emulator = _inherited
    connections = {name: emulator.namespaces[name].create_socket() for name in names}

    async def run_clinics() -> list[Download]:
        return await asyncio.gather(*(run_clinic(workload, *item, server) for item in connections.items()))

    return uvloop.run(run_clinics())


def main() -> None:
    global _inherited
    parser = create_parser(__doc__, clinic_count=1000)
    parser.add_argument("--model", default="neural")
    parser.add_argument("--labels", type=int, default=5, help="their count")
    parser.add_argument("--expert-size", default="20MB")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    raise_descriptor_limit()
    server, *clinics = sites = create_sites(options)
    names = [site.name for site in clinics]
    settings = ModelSettings(
        model=options.model,
        expert_bytes=parse_size(options.expert_size),
        labels=tuple(map(str, range(1, options.labels + 1))),
        seed=options.seed,
    )
    with (
        closing(LinkEmulator(sites)) as emulator,
        emulator.namespaces[server.name].create_socket() as listener,
    ):
        workload = create_workload(settings, names)
        _inherited = workload, emulator
        model_bytes = sum(map(len, workload.contributions.values())) * 2 // 3
        bound_s = len(names) * model_bytes / (options.server_mbps * 125_000)
        print(f"{len(workload.contributions)} steps have about {model_bytes / 1e6:.1f} MB")
        print(f"the server's link needs {bound_s:.2f} s without headers to send them to {len(names)} clinics")
        listener.bind((server.address, _PORT))
        listener.listen(len(names))
        listener.setblocking(False)
        process_count, results = -(-len(names) // _CLINICS_PER_PROCESS), []
        for run in range(1, options.runs + 1):
            with (
                ProcessPoolExecutor(process_count, multiprocessing.get_context("fork")) as executor,
                ThreadPoolExecutor(1) as adder,
            ):
                groups = [
                    executor.submit(run_clinic_group, server, names[index::process_count])
                    for index in range(process_count)
                ]
                expected_digest = uvloop.run(serve_round(workload, listener, adder))
                downloads = [download for group in groups for download in group.result()]
            if any(download.digest != expected_digest for download in downloads):
                raise SystemExit("a clinic received wrong bytes")
            results.append(
                [compute_percentile([item[column] for item in downloads], 99) for column in (0, 1)]
            )
            print(
                "run {}: round time p99 {:.2f} s, all current p99 {:.2f} s".format(run, *results[-1]),
                flush=True,
            )
    own_s, all_s = map(statistics.median, zip(*results, strict=True))
    print(f"every step is correct; medians: round time p99 {own_s:.2f} s, all current p99 {all_s:.2f} s")


if __name__ == "__main__":
    main()
