"""Checks with nftables counters that `--shape-links` holds every node to its uplink and downlink rate.

    unshare --net --map-root-user python -m benchmarks.link_shaping

It needs nft and ip, and a network namespace of its own. It exits with 1 if a rate is exceeded, or if no link
was busy enough to show that the limit binds.
"""

import argparse
import bisect
import json
import socket
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from peermoe.cli.progress import LinePrinter
from peermoe.config import RoundConfig
from peermoe.data.links import Link
from peermoe.protocol.reports import Status
from peermoe.testing.checker.byte_counter import run_nft
from peermoe.testing.cluster.launcher import run_cluster
from peermoe.testing.cluster.manifest import Manifest
from peermoe.testing.cluster.options import ClinicInput, ClusterOptions
from peermoe.testing.cluster.report import Report

# On the second link the uplink binds, and on the third the downlink.
_LINKS = (Link(100, 100, True), Link(1, 5, False), Link(20, 1, False), Link(5, 5, True))
_SERVER_LINK = Link(100, 100, True)
_WINDOWS_S = (1.0, 5.0, 20.0)
_CHECKED_WINDOW_S = 5.0
# A frame is written at once, TCP's acknowledgements are not paced, and a receiver paces behind its socket,
# so the wire runs ahead of its rate by the bytes that it has requested.
_MAX_RATIO = 1.15
_MIN_BUSY_RATIO = 0.85


class CounterSampler(LinePrinter):
    def __init__(self) -> None:
        # For each sample, the time just before and just after the counters were read.
        self.intervals: list[tuple[float, float]] = []
        # "uplink/NAME" or "downlink/NAME" -> cumulative IP bytes in each sample
        self.byte_counts: dict[str, list[int]] = defaultdict(list)

    def show_ready(self, manifest: Manifest, report: Report) -> None:
        lines = ["add table ip links", "add chain ip links count { type filter hook input priority 0; }"]
        for node in manifest.nodes:
            for direction, field in (("uplink", "saddr"), ("downlink", "daddr")):
                counter = f"{direction}/{node.name}"
                lines.append(f"add counter ip links {counter}")
                lines.append(f'add rule ip links count ip {field} {node.address} counter name "{counter}"')
        run_nft("-f", "-", script="\n".join(lines))

    def show_status(self, status: Status) -> None:
        started_at = time.monotonic()
        objects = json.loads(run_nft("--json", "list", "counters"))["nftables"]
        self.intervals.append((started_at, time.monotonic()))
        for counter in (item["counter"] for item in objects if "counter" in item):
            self.byte_counts[counter["name"]].append(counter["bytes"])


def compute_peak_mbps(
    intervals: Sequence[tuple[float, float]], byte_counts: Sequence[int], window_s: float
) -> float:
    """Return the highest mean rate between two samples at least `window_s` apart."""
    end_times, peak = [ended_at for _, ended_at in intervals], 0.0
    for first, (started_at, _) in enumerate(intervals):
        last = bisect.bisect_left(end_times, started_at + window_s)
        if last < len(intervals):
            peak = max(peak, (byte_counts[last] - byte_counts[first]) / (end_times[last] - started_at))
    return peak / 125_000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--clinics", type=int, default=16)
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        parser.error("run this in an empty network namespace, with `unshare --net --map-root-user`")
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    links = {f"clinic-{index:04d}": _LINKS[index % len(_LINKS)] for index in range(options.clinics)}
    sampler = CounterSampler()
    with tempfile.TemporaryDirectory() as directory:
        cluster_options = ClusterOptions(
            state_directory=Path(directory),
            clinics=[ClinicInput(name, link) for name, link in links.items()],
            model_overrides={"model": "synthetic", "expert_bytes": 1_000_000},
            rounds=RoundConfig(interval_s=0, limit=options.rounds),
            shape_links=True,
            server_mbps=_SERVER_LINK.uplink_mbps,
            fail_on_node_exit=True,
        )
        run_cluster(cluster_options, sampler)
    links["coordinator"] = _SERVER_LINK
    failures = []
    print(f"direction  limit Mbps  peak/limit over {', '.join(f'{window:g} s' for window in _WINDOWS_S)}")
    for direction in ("uplink", "downlink"):
        counters_by_limit, checked_ratios = defaultdict(list), []
        for name, link in links.items():
            counters_by_limit[getattr(link, f"{direction}_mbps")].append(
                sampler.byte_counts[f"{direction}/{name}"]
            )
        for limit, counters in sorted(counters_by_limit.items()):
            ratios = [
                max(compute_peak_mbps(sampler.intervals, counts, window_s) for counts in counters) / limit
                for window_s in _WINDOWS_S
            ]
            checked_ratios.append(ratios[_WINDOWS_S.index(_CHECKED_WINDOW_S)])
            print(f"{direction:9}  {limit:10g}  {'  '.join(f'{ratio:.2f}' for ratio in ratios)}")
        if not _MIN_BUSY_RATIO <= max(checked_ratios) <= _MAX_RATIO:
            failures.append(f"the busiest {direction} ran at {max(checked_ratios):.2f} x its limit")
    if failures:
        raise SystemExit(f"{'; '.join(failures)}; expected {_MIN_BUSY_RATIO} to {_MAX_RATIO}")
    print("both directions reach their limits and keep to them")


if __name__ == "__main__":
    main()
