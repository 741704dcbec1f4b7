"""Runs the history checker against a local cluster under one fault schedule. It needs root.

python -m benchmarks.faults.run SCENARIO --output DIRECTORY
"""

import argparse
import json
import random
import sys
import threading
import time
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from benchmarks.faults.harness import find_tracebacks, generate_data, run_checker, run_cluster
from benchmarks.faults.injector import RoundInjector, request_rollbacks

SYNTHETIC = "--model synthetic --expert-size 64KB"
MIXED_ACTIONS = ("pause", "kill", "partition", "wipe", "rollback")
# The promises cover one lost disk at a time, so each loss is given this long to be repaired.
DISK_LOSS_INTERVAL_S = 20
PARTITION_INTERVAL_S = 8
FAULT_ROUND_COUNT = 30


@dataclass(frozen=True)
class Scenario:
    clinic_count: int
    duration_s: int
    cluster_options: str
    data_scenario: str = "skew"
    checker_options: str = ""
    fault_interval_s: float = 2.5
    # If set, crashes and wipes follow the rounds (see RoundInjector), the timed faults are partitions, and
    # `duration_s` is only an upper limit.
    wipe_count: int = 0
    model_rollback_interval_s: float = 0
    # If set, each pause, kill and partition of a clinic hits this fraction of the clinics at once.
    group_fraction: float = 0


SCENARIOS = {
    "tracers": Scenario(12, 90, f"{SYNTHETIC} --no-train --round-interval 1"),
    "float32": Scenario(12, 90, f"{SYNTHETIC} --no-train --encoding float32"),
    "model-rollbacks": Scenario(12, 90, f"{SYNTHETIC} --no-train", model_rollback_interval_s=9),
    "group-failures": Scenario(16, 120, SYNTHETIC, fault_interval_s=4, group_fraction=0.4),
    "training": Scenario(24, 90, "--paused-fraction 0.05"),
    "splits": Scenario(48, 150, "", "conflict", "--contributors 6 --traced-experts 64", fault_interval_s=5),
    "large-experts": Scenario(
        8, 90, "--model synthetic --expert-size 20MB --no-train", "skew", "--contributors 2 --readers 2", 8
    ),
    "thousand": Scenario(
        1000, 600, f"{SYNTHETIC} --paused-fraction 0.05", "skew", "--readers 24", wipe_count=10
    ),
}


def create_fault(at_s: float, action: str, target: str, duration_s: float) -> dict[str, Any]:
    return {"at_s": round(at_s, 2), "action": action, "target": target, "duration_s": round(duration_s, 2)}


def draw_faults(scenario: Scenario, clinics: list[str], seed: int) -> list[dict[str, Any]]:
    rng = random.Random(seed)
    if scenario.wipe_count:
        targets = [*rng.sample(clinics, 4), *["random:0.02"] * 5, "server"]
        return [
            create_fault((index + 1) * PARTITION_INTERVAL_S, "partition", target, rng.uniform(3, 10))
            for index, target in enumerate(rng.sample(targets, len(targets)))
        ]
    faults, at_s, disk_loss_s = [], 3.0, 0.0
    available_s = dict.fromkeys([*clinics, "server"], 0.0)
    while (at_s := at_s + rng.expovariate(1 / scenario.fault_interval_s)) < scenario.duration_s - 5:
        target = "server" if rng.random() < 0.2 else rng.choice(clinics)
        if available_s[target] > at_s:
            continue
        action = rng.choice(MIXED_ACTIONS[3:] if at_s > disk_loss_s else MIXED_ACTIONS[:3])
        if action in MIXED_ACTIONS[3:]:
            disk_loss_s = at_s + DISK_LOSS_INTERVAL_S
        duration_s = rng.uniform(0.2, 3 if target == "server" else 8)
        available_s[target] = at_s + duration_s + 1
        if scenario.group_fraction and target != "server" and action in MIXED_ACTIONS[:3]:
            target = f"random:{scenario.group_fraction}"
        faults.append(create_fault(at_s, action, target, duration_s))
    return faults


def run_scenario(scenario: Scenario, directory: Path, seed: int) -> bool:
    generate_data(directory, scenario.data_scenario, scenario.clinic_count, seed)
    clinics = sorted(path.name for path in (directory / "data").iterdir() if path.is_dir())
    faults = draw_faults(scenario, clinics, seed)
    (directory / "faults.json").write_text(json.dumps(faults, indent=1))
    cluster_options = [*scenario.cluster_options.split(), "--faults", str(directory / "faults.json")]
    checker_options = f"--duration {scenario.duration_s} --seed {seed} --count-bytes".split()
    checker_options += scenario.checker_options.split()
    problems = []
    with run_cluster(directory, cluster_options) as cluster_path:
        if interval_s := scenario.model_rollback_interval_s:
            arguments = cluster_path, interval_s, scenario.duration_s
            threading.Thread(target=request_rollbacks, args=arguments, daemon=True).start()
        if scenario.wipe_count:
            injector = RoundInjector(cluster_path, FAULT_ROUND_COUNT, scenario.wipe_count, seed)
            injector.start()
            last_fault_s = time.monotonic() + faults[-1]["at_s"] + faults[-1]["duration_s"]

            def is_finished() -> bool:
                return not injector.is_alive() and time.monotonic() > last_fault_s

            timer = threading.Timer(scenario.duration_s, injector.stop_event.set)
            timer.start()
            try:
                report = run_checker(cluster_path, directory, checker_options, is_finished)
            finally:
                timer.cancel()
                injector.stop_processes()
            print(dict(injector.counts))
            if not injector.is_complete():
                problems.append(f"The rounds and repairs did not finish in {scenario.duration_s} s")
        else:
            report = run_checker(cluster_path, directory, checker_options)
    print(f"{len(faults)} timed faults", (directory / "check.txt").read_text(), sep="\n")
    problems += [f"Traceback in {path}" for path in find_tracebacks(directory)]
    print(*problems[:20], sep="\n")
    return not report["violations"] and not problems


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--output", type=Path, required=True, help="a new directory for state and history")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--clinics", type=int, help="overrides the scenario's clinic count")
    parser.add_argument("--duration", type=int, help="overrides the scenario's duration in seconds")
    parser.add_argument("--cluster-options", default="", help="further options of `cluster up`")
    arguments = parser.parse_args()
    scenario = SCENARIOS[arguments.scenario]
    scenario = replace(
        scenario,
        clinic_count=arguments.clinics or scenario.clinic_count,
        duration_s=arguments.duration or scenario.duration_s,
        cluster_options=f"{scenario.cluster_options} {arguments.cluster_options}",
    )
    arguments.output.mkdir(parents=True)
    sys.exit(0 if run_scenario(scenario, arguments.output.resolve(), arguments.seed) else 1)


if __name__ == "__main__":
    main()
