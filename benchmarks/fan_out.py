"""Naive fan-out: every clinic downloads one step from one of its two holders.

    python -m benchmarks.fan_out

Each holder shares its uplink equally among its downloads, as TCP would.
"""

import statistics
import time
from collections.abc import Sequence
from contextlib import AsyncExitStack
from functools import partial

from benchmarks import shaped_nodes
from benchmarks.shaped_nodes import Clinic, Download, Piece, Server, Testbed
from peermoe.blobs.codec import DEFAULT_ENCODING, get_encoding
from peermoe.data.links import Link
from peermoe.model.synthetic import create_noise
from peermoe.testing.cluster.report import compute_percentile

HOLDERS = ("holder-1", "holder-2")
_PIECE_COUNT = 16


async def run_holders(testbed: Testbed, pieces: Sequence[Piece]) -> float:
    server = Server()
    async with AsyncExitStack() as endpoints:
        for holder in HOLDERS:
            await endpoints.enter_async_context(testbed.open_endpoint(holder, server))
        await server.wait_for_clinics(len(testbed.links) - len(HOLDERS))
        started_at = time.monotonic()
        for piece in pieces:
            for connection in server.connections.values():
                connection.send_notification(piece)
        await server.wait_for_disconnections()
    return started_at


async def run_clinics(testbed: Testbed, piece_count: int, names: Sequence[str]) -> dict[str, Download]:
    holders = {name: HOLDERS[index % len(HOLDERS)] for index, name in enumerate(testbed.links)}
    return await shaped_nodes.run_clinics(
        testbed, [Clinic(name, holders[name], piece_count) for name in names]
    )


def main() -> None:
    parser = shaped_nodes.create_parser(__doc__, clinic_count=700)
    parser.add_argument("--holder-mbps", type=float, default=100)
    options = parser.parse_args()
    links = shaped_nodes.create_clinic_links(
        options.link_profile, options.clinics, options.seed, options.link_scale
    )
    delta = create_noise(options.expert_size // 4, 1.0, options.seed)
    step = bytes(get_encoding(DEFAULT_ENCODING).encode_vector(delta))
    length = -(-len(step) // _PIECE_COUNT)
    pieces = [Piece(start, step[start : start + length]) for start in range(0, len(step), length)]
    expected_digests = dict.fromkeys(links, shaped_nodes.compute_digest([step]))
    holder_mbps = options.holder_mbps * options.link_scale
    bound_s = len(links) * len(step) / (len(HOLDERS) * holder_mbps * 125_000)
    print(f"a step has {len(step):,} bytes; the holders' uplinks need {bound_s:.2f} s without headers")
    p99_times = []
    holder_links = dict.fromkeys(HOLDERS, Link(holder_mbps, holder_mbps, True))
    with shaped_nodes.create_testbed(holder_links, links) as testbed:
        for run in range(1, options.runs + 1):
            times = shaped_nodes.measure_downloads(
                partial(run_holders, testbed, pieces),
                partial(run_clinics, testbed, len(pieces)),
                expected_digests,
            )
            p99_times.append(compute_percentile(times, 99))
            print(f"run {run}: p50 {statistics.median(times):.2f} s, p99 {p99_times[-1]:.2f} s", flush=True)
    print(f"every download is correct; fetch time p99: median {statistics.median(p99_times):.2f} s")


if __name__ == "__main__":
    main()
