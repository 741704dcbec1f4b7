"""Where a round's time goes: when the clinics end each phase, and what they do during it."""

import statistics
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise
from typing import Final

import numpy as np

from benchmarks.speed.analysis import Run

PHASES: Final = ("trained", "saved", "sealed", "committed", "served")
_ACTIVITIES: Final = ("computing", "sending", "on disk", "waiting")


def list_phase_ends(run: Run, round_number: int) -> dict[str, list[float]]:
    """Return each unpaused author's seconds since the opening. A seal and a commit are its last ones."""
    result = run.results[round_number]
    lineages = {(item.expert, item.lineage): item for item in result.lineages}
    merged = defaultdict(list)
    for merge in run.merges_by_round[round_number]:
        for name in merge.clinics if (merge.expert, merge.lineage) in lineages else ():
            merged[name].append(lineages[merge.expert, merge.lineage])
    ends = {}
    for name, done_s in run.times[round_number].done.items():
        if (clinic := result.clinics.get(name)) and merged[name] and done_s < np.inf:
            sealed_s = max(item.sealed_s or 0 for item in merged[name])
            committed_s = max(item.committed_s or 0 for item in merged[name])
            times = clinic.trained_s or 0, clinic.saved_s or 0, sealed_s, committed_s, done_s
            ends[name] = [min(time_s, done_s) for time_s in accumulate(times, max)]
    return ends


def accumulate_activities(run: Run, name: str, times: list[float]) -> np.ndarray:
    """Return the node's cumulative seconds of each activity at each of its machine's sample `times`.

    An interval counts as the first activity that applies, because transfers overlap with computation.
    """
    samples = np.array(run.nodes[name].activity, float).reshape(-1, 4)[1 : len(times)]
    durations, link = np.diff(times)[: len(samples)], run.workload.links.get(name)
    rates = (link.uplink_mbps, link.downlink_mbps) if link else (run.workload.server_mbps,) * 2
    link_s = (samples[:, 1:3] * 8 / 1000 / [rate or np.inf for rate in rates]).max(axis=1)
    busy = [samples[:, 0] / 1000, link_s, samples[:, 3] * durations, durations]
    bounds = np.minimum(np.cumsum(busy, axis=0), durations)
    return np.cumsum(np.pad(np.diff(bounds, axis=0, prepend=0), ((0, 0), (1, 0))), axis=1)


def tabulate_activities(run: Run) -> Iterator[list[object]]:
    """A clinic's seconds count until 90% of the clinics are done. The servers' rows cover that whole time."""
    rounds = {item.round: ends for item in run.counted_reports if (ends := list_phase_ends(run, item.round))}
    if not rounds:
        return
    spreads = {
        number: np.percentile([*ends.values()], (50, 90, 99, 100), 0) for number, ends in rounds.items()
    }
    seconds: dict[str, list[np.ndarray]] = defaultdict(list)
    for host in run.hosts:
        for name in host.nodes:
            totals = accumulate_activities(run, name, host.activity_times)
            times = host.activity_times[: totals.shape[1]]
            for number, ends in rounds.items():
                phases = PHASES if name in ends else () if name in run.workload.links else (name,)
                edges = np.minimum([0, *ends.get(name, [np.inf])], spreads[number][1, -1])
                values = [np.interp(run.results[number].opened_at + edges, times, row) for row in totals]
                for phase, (first, last) in zip(phases, pairwise(np.transpose(values)), strict=False):
                    seconds[phase].append(last - first)
    yield ["until", "50%", "90%", "99%", "last", *(f"{activity} s" for activity in _ACTIVITIES)]
    medians = dict(zip(PHASES, np.median([*spreads.values()], axis=0).T, strict=True))
    for phase in dict.fromkeys([*PHASES, *seconds]):
        ends_text = [f"{value:.2f}" for value in medians[phase]] if phase in medians else ["-"] * 4
        columns = zip(*seconds[phase], strict=True)
        yield [phase, *ends_text, *(f"{statistics.fmean(column):.2f}" for column in columns)]
