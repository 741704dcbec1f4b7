"""Runs training under role-targeted faults, with the checker and the audit. It needs root.

python -m benchmarks.faults.final {default,tree} --output DIRECTORY
"""

import argparse
import json
import random
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import NamedTuple

from benchmarks.faults.final_injector import DISK_LOSSES, SERVER, ClusterView, FinalInjector, start_thread
from benchmarks.faults.final_rules import ExtraRules
from benchmarks.faults.harness import PEERMOE, find_tracebacks, generate_data, run_checker, run_cluster

SEED = 20270108
WARM_UP_S = 10
# A run that has not finished its schedule by then fails.
FAULT_TIMEOUT_S = 900


class Workload(NamedTuple):
    clinic_count: int
    # The faults go on until at least this many rounds have closed.
    round_count: int
    cluster_options: str


WORKLOADS = {
    "default": Workload(1000, 30, ""),
    # Blobs travel in chunks, and a hospital's fan-in is 3, so a cohort of four groups has two levels.
    "tree": Workload(
        200,
        10,
        "--model synthetic --expert-size 1MB --shape-links --link-scale 0.03 "
        "--latency-ms 20:80 --model-option expert_count=8 --model-option used_expert_count=4 "
        "--model-option experts_per_round=2 --model-option hot_clinic_fraction=0.3",
    ),
}


def run_final_check(directory: Path, workload: Workload, interval_s: float) -> bool:
    generate_data(directory, "conflict", workload.clinic_count, SEED)
    options = ["--paused-fraction", "0.05", "--seed", str(SEED), "--report", str(directory / "report.json")]
    with run_cluster(directory, options + workload.cluster_options.split()) as cluster_path:
        view = ClusterView(cluster_path)
        rules = ExtraRules(view)
        injector = FinalInjector(view, directory, SEED, rules.probe_partition)

        def report_exception(arguments: threading.ExceptHookArgs) -> None:
            rules.violations.append(f"injector_failed: {arguments.exc_value!r}")
            threading.__excepthook__(arguments)

        def inject_faults() -> None:
            time.sleep(WARM_UP_S)
            view.update_ledger()
            first_round = view.closed_round
            disk_thread = start_thread(injector.run_disk_losses)

            def is_finished() -> bool:
                view.update_ledger()
                return not disk_thread.is_alive() and view.closed_round - first_round >= workload.round_count

            injector.run_transient_faults(interval_s, is_finished)
            disk_thread.join()
            rules.check_rule("rounds_close_under_faults", is_finished(), view.closed_round - first_round)
            injector.counts["rounds with faults"] = view.closed_round - first_round

        threading.excepthook = report_exception
        fault_thread = start_thread(inject_faults)
        timer = threading.Timer(WARM_UP_S + FAULT_TIMEOUT_S, injector.stop_event.set)
        timer.daemon = True
        timer.start()
        checker_options = (
            f"--duration {FAULT_TIMEOUT_S + 150} --seed {SEED} --count-bytes --readers 24".split()
        )
        try:
            report = run_checker(
                cluster_path, directory, checker_options, lambda: not fault_thread.is_alive()
            )
            print((directory / "check.txt").read_text(), flush=True)
            holders = view.list_targets("head_holder", random.Random(SEED))
            rules.check_revocation(
                revoked := next(name for name in holders if not view.nodes[name]["witness"])
            )
            with subprocess.Popen([*PEERMOE, "audit", "--cluster", str(cluster_path)]) as audit:
                server_actions = ("crash:coordinator.after_version_commit", "wipe", "rollback")
                rules.check_ledger(
                    1 + sum(injector.counts[f"{action} {SERVER}"] for action in server_actions)
                )
                rules.check_coordinator()
                rules.check_heads(rules.check_nodes() - {revoked})
            rules.check_rule("audit_passes", audit.returncode == 0, audit.returncode)
        finally:
            injector.stop_event.set()
            (directory / "faults.json").write_text(json.dumps(injector.events, indent=1))
    time.sleep(1)
    for process in injector.processes:
        rules.check_rule("restarted_node_ends_with_launcher", process.poll() is not None, process.args)
        process.kill()
    rules.check_files(directory)
    rules.violations += [f"traceback: {path}" for path in find_tracebacks(directory)]
    repair_count = injector.counts["repaired clinic"]
    rules.check_rule("schedule_is_complete", repair_count == len(DISK_LOSSES), f"{repair_count} repairs")
    result = {"faults": injector.counts, "checked": rules.counts, "violations": rules.violations}
    (directory / "final.json").write_text(json.dumps(result, indent=1))
    print(json.dumps({**result, "violations": rules.violations[:20]}, indent=1, sort_keys=True))
    return not report["violations"] and not rules.violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--output", type=Path, required=True, help="a new directory for state and history")
    parser.add_argument("--clinics", type=int, help="overrides the workload's clinic count")
    parser.add_argument("--rounds", type=int, help="overrides the workload's round count")
    parser.add_argument("--interval", type=float, default=8, help="mean seconds between transient faults")
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True)
    directory = arguments.output.resolve()
    workload = WORKLOADS[arguments.workload]
    workload = workload._replace(
        clinic_count=arguments.clinics or workload.clinic_count,
        round_count=arguments.rounds or workload.round_count,
    )
    sys.exit(0 if run_final_check(directory, workload, arguments.interval) else 1)


if __name__ == "__main__":
    main()
