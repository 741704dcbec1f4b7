"""Checks that trainers' contributions count once through a split and a rollback.

Each bug on the path of low-rank merges must be reported, and the run without one must pass.

python -m benchmarks.faults.training --output DIRECTORY
"""

import argparse
import signal
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

from benchmarks.faults.bugs import create_environment
from benchmarks.faults.harness import create_cluster, generate_data, read_report, start_checker
from peermoe.cli.node_api import NodeApi, find_coordinator

# bug -> the rule that it must violate
BUGS = {
    "double-merge": "P2 trainer_count",
    "lost-contribution": "P2 trainer_count",
    "split-drops-remainder": "P2 remainder_dropped",
    "rollback-drops-remainder": "P2 remainder_dropped",
}
_CLUSTER_OPTIONS = "--model peermoe.testing.traced_model:create_model --matching residual-unconfirmed"
_CHECKER_OPTIONS = "--duration 3600 --readers 1 --traced-experts 1 --settle-timeout 20"
_ROUND_TIMEOUT_S = 300


def _wait_for_round(api: NodeApi, round_number: int) -> None:
    deadline = time.monotonic() + _ROUND_TIMEOUT_S
    while api.request_json("GET", "/v1/status?confirm=false")["round"] < round_number:
        if time.monotonic() > deadline:
            raise TimeoutError(f"round {round_number} has not opened after {_ROUND_TIMEOUT_S} s")
        time.sleep(0.05)


def check_traced_training(directory: Path, bug: str = "") -> dict[str, Any]:
    """Return the checker's report."""
    generate_data(directory, "skew", 10, seed=1)
    options = [*_CLUSTER_OPTIONS.split(), "--round-interval", "0.2"]
    with (
        create_cluster(directory, options, create_environment(bug)) as cluster,
        start_checker(cluster.manifest_file, directory, _CHECKER_OPTIONS.split()) as checker,
    ):
        api = find_coordinator(None, cluster.manifest_file)
        # The cohort splits after round 6, and the rollback undoes tracers on both sides.
        _wait_for_round(api, 10)
        api.request_json("POST", "/v1/rollbacks", {"round": 7})
        _wait_for_round(api, 20)
        checker.send_signal(signal.SIGUSR1)
    return read_report(directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="a new directory for state and histories")
    parser.add_argument("--match", default="", help="run only the cases whose name contains this")
    options, failure_count = parser.parse_args(), 0
    for bug in ("", *BUGS):
        if options.match in (name := bug or "no-bug"):
            report = check_traced_training(options.output.resolve() / name, bug)
            rules = Counter(violation["rule"] for violation in report["violations"])
            is_expected = BUGS[bug] in rules if bug else not rules
            failure_count += not is_expected
            print(f"{name:36} {'as expected' if is_expected else 'UNEXPECTED'}  {dict(rules)}", flush=True)
    sys.exit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
