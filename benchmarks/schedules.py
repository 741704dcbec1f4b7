"""Runs seeded fault schedules on a virtual clock, and checks the promises in each. See docs/simulation.md.

python -m benchmarks.schedules --ledger 100000 --system 3000
"""

import argparse
import json
import multiprocessing
import os
import sys
import time
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

from tests.deterministic.domain_schedule import run_domain_schedule
from tests.deterministic.layout_schedule import run_layout_schedule
from tests.deterministic.ledger_schedule import run_ledger_schedule
from tests.deterministic.mutations import MUTATIONS, apply_mutation
from tests.deterministic.operator_schedule import run_operator_schedule
from tests.deterministic.replacement_schedule import ReplacementSchedule
from tests.deterministic.system_schedule import EXCLUSIVE_ACTIONS, FAULT_NAMES, VARIANTS, run_system_schedule

_KINDS = ("ledger", "system", "operator", "replacement", "domains", "layouts")

Outcome = tuple[int, Counter[str], str | None]


def run_schedule(
    kind: str, mutation: str | None, fault_names: tuple[str, ...], variants: list[str], seed: int
) -> Outcome:
    """Return the seed, its event counts, and the traceback of its violation if there is one."""
    try:
        with apply_mutation(mutation):
            if kind == "ledger":
                counts = run_ledger_schedule(seed)
            elif kind == "domains":
                counts = run_domain_schedule(seed)
            elif kind == "layouts":
                counts = run_layout_schedule(seed)
            elif kind == "operator":
                counts = run_operator_schedule(seed)
            elif kind == "replacement":
                counts = run_operator_schedule(seed, ReplacementSchedule)
            else:
                counts = sum(
                    (run_system_schedule(seed, fault_names, name) for name in variants), Counter[str]()
                )
    except Exception as error:
        if mutation and run_schedule(kind, None, fault_names, variants, seed)[2]:
            # Another bug would make the mutation look detected.
            return seed, Counter(failures_without_mutation=1), None
        return seed, Counter(), "".join(traceback.format_exception(error))
    return seed, counts, None


def iterate_outcomes(run: Callable[[int], Outcome], seeds: list[int], job_count: int) -> Iterator[Outcome]:
    if job_count == 1:
        yield from map(run, seeds)
        return
    with multiprocessing.Pool(job_count) as pool:
        yield from pool.imap(run, seeds, chunksize=1 + len(seeds) // 2000)


def run_schedules(
    kind: str, mutation: str | None, seeds: range, arguments: argparse.Namespace
) -> dict[str, Any]:
    """With a mutation, stop at the first violation."""
    started_at, totals, failures = time.monotonic(), Counter[str](), {}
    fault_names = MUTATIONS[mutation].fault_names if mutation else tuple(arguments.faults)
    # These are about control messages, and the allowance of the exclusive actions is sized for short vectors.
    needs_one_variant = mutation or not EXCLUSIVE_ACTIONS.keys().isdisjoint(fault_names)
    variant = MUTATIONS[mutation].variant if mutation else "dense"
    variants = arguments.variants or ([variant] if needs_one_variant else list(VARIANTS))
    run = partial(run_schedule, kind, mutation, fault_names, variants)
    for seed, counts, failure in iterate_outcomes(run, list(seeds), arguments.jobs):
        totals += counts + Counter(schedules=1)
        if failure:
            failures[seed] = failure
            if mutation:
                break
    return {
        "kind": kind,
        "mutation": mutation,
        "duration_s": round(time.monotonic() - started_at, 1),
        "counts": dict(sorted(totals.items())),
        "failures": failures,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--ledger", type=int, default=0, help="the number of ledger schedules")
    parser.add_argument("--system", type=int, default=0, help="the number of whole-system schedules")
    parser.add_argument("--operator", type=int, default=0, help="the number of those with operator commands")
    parser.add_argument(
        "--replacement", type=int, default=0, help="the number of those that replace the model"
    )
    parser.add_argument("--domains", type=int, default=0, help="the number of those that lose whole domains")
    parser.add_argument("--layouts", type=int, default=0, help="the number of those on other domain layouts")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=[*FAULT_NAMES, *EXCLUSIVE_ACTIONS],
        default=(),
        help="default: some per seed",
    )
    parser.add_argument(
        "--variants", nargs="+", choices=VARIANTS, help="default: all; dense for mutations, P3 and failover"
    )
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument(
        "--mutations", nargs="+", choices=["all", *MUTATIONS], help="bugs to introduce in turn"
    )
    arguments = parser.parse_args()
    if not any(getattr(arguments, kind) for kind in _KINDS):
        parser.error(f"give one of --{', --'.join(_KINDS)}")
    if os.environ.get("PYTHONHASHSEED") != "0":
        # The product iterates over sets of names, whose order is part of a schedule.
        os.execve(sys.executable, sys.orig_argv, os.environ | {"PYTHONHASHSEED": "0"})
    mutations = list(MUTATIONS) if arguments.mutations == ["all"] else arguments.mutations
    runs = (
        [(MUTATIONS[name].kind, name) for name in mutations]
        if mutations
        else [(kind, None) for kind in _KINDS]
    )
    is_passed = True
    for kind, mutation in runs:
        if seeds := range(arguments.first_seed, arguments.first_seed + getattr(arguments, kind)):
            result = run_schedules(kind, mutation, seeds, arguments)
            print(json.dumps(result), flush=True)
            if not mutation:
                print(*list(result["failures"].values())[:3], sep="\n", end="", file=sys.stderr)
            is_passed &= bool(result["failures"]) == bool(mutation)
    sys.exit(0 if is_passed else "a mutation was not detected" if mutations else "a promise was violated")


if __name__ == "__main__":
    main()
