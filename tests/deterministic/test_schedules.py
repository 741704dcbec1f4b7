"""Each test runs the schedules in a subprocess, because a schedule depends on PYTHONHASHSEED."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.deterministic.mutations import MASKING_MUTATIONS, MUTATIONS
from tests.deterministic.system_schedule import EXCLUSIVE_ACTIONS, FAULT_NAMES
from tests.support.sweeps import mark_exhaustive


def run_schedules(arguments):
    command = [sys.executable, "-m", "benchmarks.schedules", "--jobs", "1", *arguments.split()]
    process = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert process.stdout, process.stderr
    return [json.loads(line) for line in process.stdout.splitlines()]


@pytest.fixture(scope="module")
def mutation_results():
    return {
        result["mutation"]: result for result in run_schedules("--ledger 2000 --system 300 --mutations all")
    }


def test_ledger_schedules_keep_every_acknowledged_batch():
    (result,) = run_schedules("--ledger 400")
    assert not result["failures"], next(iter(result["failures"].values()))
    assert min(result["counts"][name] for name in ("batches", "snapshots", "disk_losses", "resets")) > 100


@pytest.mark.parametrize("variant", ["dense-read", "lowrank", "masked"])
def test_first_system_schedules_keep_the_promises(variant):
    (result,) = run_schedules(f"--system 2 --variants {variant}")
    assert not result["failures"], next(iter(result["failures"].values()))
    assert result["counts"]["version_committed"] > 0


@pytest.mark.exhaustive
def test_system_schedules_keep_the_promises():
    # A rollback takes effect only inside the retention window, so it gets schedules of its own.
    results = [
        *run_schedules("--system 20 --variants dense dense-read"),
        *run_schedules("--system 6 --variants dense dense-read lowrank --faults roll_back_model"),
        *run_schedules("--system 6 --variants lowrank"),
        *run_schedules("--system 15 --variants masked masked-small"),
        *run_schedules("--system 2 --variants masked-lowrank"),
        *run_schedules("--system 4 --variants lowrank-read --first-seed 6"),
    ]
    for result in results:
        assert not result["failures"], next(iter(result["failures"].values()))
    event_names = {name for result in results for name in result["counts"]}
    assert event_names >= {*FAULT_NAMES, "lineage_split", "holders_changed", "takeovers"}
    assert event_names >= {"factored_contributions", "factored_steps", "immediate_reads"}
    assert event_names >= {"merged_batches", "openers", "blinded_answers"}


@pytest.mark.parametrize("action", EXCLUSIVE_ACTIONS)
def test_allowance_and_failover_rules_hold(action):
    (result,) = run_schedules(f"--system 2 --faults {action}")
    assert not result["failures"], next(iter(result["failures"].values()))
    assert result["counts"][action] >= 2


@pytest.mark.parametrize("seed", mark_exhaustive([3, 13, 16, 21, 31, 43, 46, 113], excluding=[3, 13, 113]))
def test_backlog_of_declarations_drains_within_the_allowance(seed):
    (result,) = run_schedules(f"--system 1 --first-seed {seed} --faults reset_peers_and_retry")
    assert not result["failures"], next(iter(result["failures"].values()))


def test_low_rank_schedules_detect_a_dropped_remainder_and_a_double_merge():
    results = run_schedules("--system 20 --variants lowrank --mutations no-step-remainder double-merge")
    for result, message in zip(results, ("from its parent plus", "is not unmerged here"), strict=True):
        (failure,) = result["failures"].values()
        assert message in failure


def test_masked_schedules_detect_a_second_sum():
    for result in run_schedules("--system 20 --mutations subset-opened unblinded-answers"):
        (failure,) = result["failures"].values()
        assert "can open a second sum" in failure


@pytest.mark.exhaustive
def test_seed_determines_a_schedule():
    first, second = (run_schedules("--ledger 20 --system 2 --variants dense lowrank") for _ in range(2))
    assert [result["counts"] for result in first] == [result["counts"] for result in second]


@pytest.mark.exhaustive
@pytest.mark.parametrize(
    "name", [name for name, item in MUTATIONS.items() if item.kind not in ("operator", "layouts")]
)
def test_mutation_violates_an_invariant(mutation_results, name):
    (failure,) = mutation_results[name]["failures"].values()
    assert f"\nAssertionError: {'P5' if name in MASKING_MUTATIONS else ''}" in failure
