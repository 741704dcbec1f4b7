"""Shows that the checker reports each deliberately injected bug, and passes the same run without one.

python -m benchmarks.faults.bugs --output DIRECTORY
"""

import argparse
import json
import os
import shutil
import sys
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from benchmarks.faults.harness import create_cluster, generate_data, run_checker

_TRACERS_ONLY = "--model synthetic --expert-size 4MB --no-train"
# With `row_count`, an expert is a matrix, so its steps have the sections of the lowrank encoding.
WORKLOADS = {
    "lowrank": f"{_TRACERS_ONLY} --model-option row_count=1000",
    "float32": f"{_TRACERS_ONLY} --encoding float32",
    "lowrank-training": "--model synthetic --expert-size 1MB --model-option row_count=500",
    "default-training": "",
}
CHECKER_OPTIONS = "--duration 15 --contributors 4 --readers 4 --settle-timeout 30 --seed 1"
FAULTS = [{"at_s": 8, "action": "rollback", "target": "clinic-0003", "duration_s": 1}]


class Case(NamedTuple):
    bug: str
    workload: str
    expected_rule: str | None


CASES = [
    *(Case("", workload, None) for workload in WORKLOADS),
    *(Case("double-merge", workload, "P2 tracer_count") for workload in WORKLOADS),
    *(Case("lost-contribution", workload, "P2 tracer_count") for workload in WORKLOADS),
    Case("old-disk", "lowrank", "P2 went_backwards"),
    Case("old-disk", "default-training", "P2 went_backwards"),
    Case("one-holder", "lowrank", "P1 not_held"),
    Case("accepted-fork", "lowrank", "P4 accepted_fork"),
    Case("expert-bytes", "lowrank", "P3 expert_bytes_on_server"),
    Case("expert-bytes", "float32", "P3 expert_bytes_on_server"),
]


def create_environment(bug: str) -> dict[str, str]:
    search_path = filter(None, [str(Path(__file__).with_name("injected")), os.environ.get("PYTHONPATH")])
    return {**os.environ, "PYTHONPATH": os.pathsep.join(search_path), "PEERMOE_INJECTED_BUG": bug}


def run_case(case: Case, directory: Path, checker_options: list[str]) -> Counter[str]:
    """Return the number of violations by rule."""
    directory.mkdir(parents=True)
    generate_data(directory, "skew", 8, seed=1)
    (faults_path := directory / "faults.json").write_text(json.dumps(FAULTS))
    options = [*WORKLOADS[case.workload].split(), "--round-interval", "1", "--faults", str(faults_path)]
    with create_cluster(directory, options, create_environment(case.bug)) as cluster:
        report = run_checker(cluster.manifest_file, directory, checker_options)
    return Counter(violation["rule"] for violation in report["violations"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="a new directory for state and histories")
    parser.add_argument("--match", default="", help="run only the cases whose name contains this")
    options = parser.parse_args()
    directory, failure_count = options.output.resolve(), 0
    for case in CASES:
        name = f"{case.bug or 'no-bug'}-{case.workload}"
        if options.match not in name:
            continue
        rules = run_case(case, directory / name, [*CHECKER_OPTIONS.split(), "--count-bytes"])
        shutil.rmtree(directory / name / "state" / "nodes")
        is_expected = case.expected_rule in rules if case.expected_rule else not rules
        failure_count += not is_expected
        print(f"{name:36} {'as expected' if is_expected else 'UNEXPECTED'}  {dict(rules)}", flush=True)
    sys.exit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
