"""A star with peermoe's encoding and emulated links: every update and every step passes through one server.

    python -m benchmarks.star

Each clinic uploads 8 contributions. The server sums them on 16 cores as they arrive, and sends every clinic
the steps of its own experts, then all the others. Everything else favours the star: there is no training,
encoding, TLS, fsync, ledger, pause or shared part, and clinics hash the steps instead of applying them.
"""

import asyncio
import multiprocessing
import socket
import statistics
import struct
import time
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np
import uvloop
from blake3 import blake3

from benchmarks.star_sites import create_parser, create_sites
from peermoe.blobs.codec import DEFAULT_ENCODING, ENCODINGS
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.cli.options import parse_size
from peermoe.enrolment.genesis import ModelSettings
from peermoe.model import synthetic
from peermoe.model.factors import Coordinates
from peermoe.runtime.process_settings import raise_descriptor_limit
from peermoe.testing.cluster.report import compute_percentile
from peermoe.testing.emulator.process import LinkEmulator
from peermoe.testing.emulator.sites import Site

_PORT: Final = 7400
_HEADER: Final = struct.Struct("<HI")  # expert, length
_CLINICS_PER_PROCESS: Final = 125
# Enough downloads at once to fill the server's link, and few enough for TCP to run without much loss.
_DOWNLOAD_SLOT_COUNT: Final = 96
_MERGE_PROCESS_COUNT: Final = 16
# Contributions are summed in groups of this size, while later ones still arrive.
_GROUP_SIZE: Final = 64
_READ_BUFFER_BYTES: Final = 1 << 20


@dataclass(frozen=True)
class Workload:
    codec: UpdateCodec
    # One encoded update for each expert, which all its contributors send.
    contributions: dict[int, bytes]
    # Each clinic's experts, the least popular first, so that the first merges can start early.
    clinic_experts: dict[str, list[int]]

    def count_contributors(self, expert: int) -> int:
        return sum(expert in experts for experts in self.clinic_experts.values())


# The worker processes inherit these through the fork, because neither can be pickled.
_inherited: tuple[Workload, LinkEmulator]


def sum_contributions(blobs: Sequence[bytes], cohort_size: int) -> bytes:
    codec = _inherited[0].codec
    codec.add_contributions(total := codec.create_sum(), [(blob, 1 / cohort_size) for blob in blobs])
    return bytes(codec.encode_sum(total))


def merge_sums(partial_sums: Sequence[bytes]) -> bytes:
    codec = _inherited[0].codec
    if not codec.has_coordinates:
        return bytes(codec.extract_step(codec.create_sum(), partial_sums))
    total = codec.create_sum()
    for partial_sum in partial_sums:
        codec.add_sum(total, partial_sum)
    return bytes(ENCODINGS["int16"].encode_vector(total.coordinates[0].astype(np.float32)))


class Download(NamedTuple):
    own_s: float
    all_s: float
    digest: bytes


def create_workload(settings: ModelSettings, clinics: Sequence[str]) -> Workload:
    spec, generator = settings.create_spec(), np.random.default_rng(settings.seed)
    codec = UpdateCodec(spec, settings.encoding)
    popularity = ModelSettings(model=synthetic.MODEL_NAME, seed=settings.seed).create_spec()
    clinic_experts = {
        name: sorted(synthetic.compute_clinic_experts(popularity, name).contributed, reverse=True)
        for name in clinics
    }

    def create_contribution(expert: int) -> bytes:
        delta = {
            name: Coordinates(generator.standard_normal(shape, np.float32) / 1000)
            for name, shape in codec.get_layout(expert).shapes.items()
        }
        return bytes(codec.encode_delta(delta, expert))

    contributions = {expert: create_contribution(expert) for expert in set().union(*clinic_experts.values())}
    return Workload(codec, contributions, clinic_experts)


async def read_blob(reader: asyncio.StreamReader) -> tuple[int, bytes]:
    expert, length = _HEADER.unpack(await reader.readexactly(_HEADER.size))
    return expert, await reader.readexactly(length)


async def write_blob(writer: asyncio.StreamWriter, expert: int, blob: bytes) -> None:
    writer.writelines([_HEADER.pack(expert, len(blob)), blob])
    await writer.drain()


def combine_digests(digests: dict[int, bytes]) -> bytes:
    return blake3(b"".join(digests[expert] for expert in sorted(digests))).digest()


async def serve_round(workload: Workload, listener: socket.socket, mergers: ProcessPoolExecutor) -> bytes:
    """Return the digest of all steps."""
    loop, clinic_count = asyncio.get_running_loop(), len(workload.clinic_experts)
    uploads, cohort_sizes = (
        defaultdict(list),
        {item: workload.count_contributors(item) for item in workload.contributions},
    )
    steps = {expert: loop.create_future() for expert in workload.contributions}
    partial_sums: dict[int, list[asyncio.Future[bytes]]] = defaultdict(list)
    slots, barrier = asyncio.Semaphore(_DOWNLOAD_SLOT_COUNT), asyncio.Barrier(clinic_count)

    async def merge_expert(expert: int) -> None:
        blobs = await asyncio.gather(*partial_sums[expert])
        steps[expert].set_result(await loop.run_in_executor(mergers, merge_sums, blobs))

    async def receive_uploads(reader: asyncio.StreamReader, count: int) -> None:
        for _ in range(count):
            expert, blob = await read_blob(reader)
            uploads[expert].append(blob)
            sums, cohort_size = partial_sums[expert], cohort_sizes[expert]
            is_complete = _GROUP_SIZE * len(sums) + len(uploads[expert]) == cohort_size
            if is_complete or len(uploads[expert]) == _GROUP_SIZE:
                sums.append(
                    loop.run_in_executor(mergers, sum_contributions, uploads.pop(expert), cohort_size)
                )
            if is_complete:
                tasks.create_task(merge_expert(expert))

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
    parser = create_parser(__doc__, clinic_count=1000, expert_size="20MB")
    parser.add_argument("--model", default="neural")
    parser.add_argument("--encoding", default=DEFAULT_ENCODING)
    options = parser.parse_args()
    raise_descriptor_limit()
    server, *clinics = sites = create_sites(options)
    names = [site.name for site in clinics]
    settings = ModelSettings(
        model=options.model,
        expert_bytes=parse_size(options.expert_size),
        encoding=options.encoding,
        seed=options.seed,
    )
    with (
        closing(LinkEmulator(sites)) as emulator,
        emulator.namespaces[server.name].create_socket() as listener,
    ):
        workload = create_workload(settings, names)
        _inherited = workload, emulator
        model_bytes = sum(
            len(merge_sums([sum_contributions([blob], 1)])) for blob in workload.contributions.values()
        )
        bound_s = len(names) * model_bytes / (options.server_mbps * 125_000)
        print(f"{len(workload.contributions)} steps have about {model_bytes / 1e6:.1f} MB")
        print(f"the server's link needs {bound_s:.2f} s without headers to send them to {len(names)} clinics")
        listener.bind((server.address, _PORT))
        listener.listen(len(names))
        listener.setblocking(False)
        process_count, results = -(-len(names) // _CLINICS_PER_PROCESS), []
        for run in range(1, options.runs + 1):
            with ProcessPoolExecutor(
                process_count + _MERGE_PROCESS_COUNT, multiprocessing.get_context("fork")
            ) as executor:
                groups = [
                    executor.submit(run_clinic_group, server, names[index::process_count])
                    for index in range(process_count)
                ]
                expected_digest = uvloop.run(serve_round(workload, listener, executor))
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
