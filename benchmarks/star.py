"""The best star: peermoe's selection, encoding and merge rule, with every byte through one server.

    python -m benchmarks.star

The defaults are the workload and links of
`peermoe benchmark round --clinics 1000 --expert-size 1MB --shape-links --link-scale 0.05`.
The server merges each expert in stripes, so its uplink and downlink are both busy for almost the whole round.
Everything else favours the star: deltas are encoded before the clock starts, and there is no fsync, ledger,
pause, shared part or background refresh.
"""

import asyncio
import statistics
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from benchmarks import shaped_nodes
from benchmarks.shaped_nodes import Clinic, Download, Piece, Server, Testbed, UploadRequest
from peermoe.blobs.codec import BLOCK_LENGTH, DEFAULT_ENCODING, Buffer, get_encoding
from peermoe.blobs.merge_rule import MergeInput, compute_coefficients
from peermoe.data.links import Link
from peermoe.enrolment.genesis import ModelSettings
from peermoe.model import synthetic
from peermoe.testing.cluster.report import compute_percentile

SERVER = "server"
ENCODING = get_encoding(DEFAULT_ENCODING)
# A stripe's index is its priority, which is one byte. Each of 64 experts may add one stripe to this count.
_TARGET_STRIPE_COUNT = 190


class Stripe(NamedTuple):
    expert: int
    start: int
    stop: int


@dataclass(frozen=True)
class Workload:
    # expert -> clinic -> coefficient
    cohorts: dict[int, dict[str, float]]
    # By index, which starts at 1, in upload order.
    stripes: dict[int, Stripe]

    def list_stripes(self, clinic: str) -> list[int]:
        return [index for index, stripe in self.stripes.items() if clinic in self.cohorts[stripe.expert]]

    def encode_contribution(self, clinic: str, index: int) -> memoryview:
        stripe = self.stripes[index]
        return ENCODING.encode_vector(synthetic.create_noise(stripe.stop - stripe.start, 1.0, clinic, index))

    def merge_stripe(self, index: int, contributions: Iterable[Buffer]) -> bytes:
        """`contributions` are in the cohort's order."""
        stripe = self.stripes[index]
        total = np.zeros(stripe.stop - stripe.start, np.float32)
        for coefficient, blob in zip(self.cohorts[stripe.expert].values(), contributions, strict=True):
            ENCODING.accumulate_blob(blob, total, coefficient)
        return bytes(ENCODING.encode_vector(total))


def create_workload(clinics: Iterable[str], expert_bytes: int, seed: int) -> Workload:
    spec = ModelSettings(model=synthetic.MODEL_NAME, expert_bytes=expert_bytes, seed=seed).create_spec()
    inputs: dict[int, dict[str, MergeInput]] = defaultdict(dict)
    for clinic in clinics:
        for expert, example_count in synthetic.compute_clinic_experts(spec, clinic).contributed.items():
            inputs[expert][clinic] = MergeInput(example_count, norm=1.0, staleness=0)
    cohorts = {
        expert: {
            clinic: coefficient.value
            for clinic, coefficient in zip(members, compute_coefficients(list(members.values())), strict=True)
        }
        for expert, members in inputs.items()
    }
    # Large cohorts have the shortest stripes, which the slowest links carry quickly: one starts the round
    # and one ends it.
    first, last, *others = sorted(cohorts, key=lambda expert: -len(cohorts[expert]))
    contribution_count, element_count = sum(map(len, cohorts.values())), expert_bytes // 4
    stripes = []
    for expert in (first, *others, last):
        stripe_count = 1 + _TARGET_STRIPE_COUNT * len(cohorts[expert]) // contribution_count
        length = BLOCK_LENGTH * -(-element_count // (BLOCK_LENGTH * stripe_count))
        bounds = pairwise([*range(0, element_count, length), element_count])
        stripes += [Stripe(expert, start, stop) for start, stop in bounds]
    return Workload(cohorts, dict(enumerate(stripes, 1)))


def compute_expected_digests(workload: Workload, clinics: Iterable[str]) -> dict[str, str]:
    """Merge without a network."""
    steps = {
        index: workload.merge_stripe(
            index, (workload.encode_contribution(clinic, index) for clinic in workload.cohorts[stripe.expert])
        )
        for index, stripe in workload.stripes.items()
    }
    return {
        clinic: shaped_nodes.compute_digest([steps[index] for index in workload.list_stripes(clinic)])
        for clinic in clinics
    }


async def run_server(testbed: Testbed, workload: Workload) -> float:
    server = Server()

    async def merge_and_send(index: int) -> None:
        members = [server.connections[clinic] for clinic in workload.cohorts[workload.stripes[index].expert]]
        uploads = [member.start_call(UploadRequest(index), is_watched=False) for member in members]
        step = Piece(index, workload.merge_stripe(index, await asyncio.gather(*uploads)))
        for member in members:
            member.send_notification(step)

    async with testbed.open_endpoint(SERVER, server):
        await server.wait_for_clinics(len(testbed.links) - 1)
        started_at = time.monotonic()
        await asyncio.gather(*map(merge_and_send, workload.stripes))
        await server.wait_for_disconnections()
    return started_at


async def run_clinics(testbed: Testbed, workload: Workload, names: Sequence[str]) -> dict[str, Download]:
    clinics = []
    for name in names:
        uploads = {index: workload.encode_contribution(name, index) for index in workload.list_stripes(name)}
        clinics.append(Clinic(name, SERVER, len(uploads), uploads))
    return await shaped_nodes.run_clinics(testbed, clinics)


def main() -> None:
    parser = shaped_nodes.create_parser(__doc__, clinic_count=1000)
    parser.add_argument("--server-mbps", type=float, default=2000)
    options = parser.parse_args()
    links = shaped_nodes.create_clinic_links(
        options.link_profile, options.clinics, options.seed, options.link_scale
    )
    workload = create_workload(links, options.expert_size, options.seed)
    expected_digests = compute_expected_digests(workload, links)
    server_mbps = options.server_mbps * options.link_scale
    one_way_bytes = sum(map(len, workload.cohorts.values())) * ENCODING.get_size(options.expert_size // 4)
    bound_s = one_way_bytes / (server_mbps * 125_000)
    print(f"{one_way_bytes / 1e6:.1f} MB each way; the server's link needs {bound_s:.2f} s without headers")
    p99_times = []
    with shaped_nodes.create_testbed({SERVER: Link(server_mbps, server_mbps, True)}, links) as testbed:
        for run in range(1, options.runs + 1):
            times = shaped_nodes.measure_downloads(
                partial(run_server, testbed, workload),
                partial(run_clinics, testbed, workload),
                expected_digests,
            )
            p99_times.append(compute_percentile(times, 99))
            print(f"run {run}: p50 {statistics.median(times):.2f} s, p99 {p99_times[-1]:.2f} s", flush=True)
    print(f"every step is correct; round time p99: median {statistics.median(p99_times):.2f} s")


if __name__ == "__main__":
    main()
