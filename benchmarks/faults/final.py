"""Runs default training under role-targeted faults, with the checker and the audit. It needs root.

python -m benchmarks.faults.final --output DIRECTORY
"""

import argparse
import json
import subprocess
import sys
import threading
import time
from pathlib import Path

from benchmarks.faults.final_injector import DISK_LOSSES, SERVER, ClusterView, FinalInjector, start_thread
from benchmarks.faults.final_rules import ExtraRules
from benchmarks.faults.harness import PEERMOE, find_tracebacks, generate_data, run_checker, run_cluster

SEED = 70713
WARM_UP_S = 10


def run_final_check(directory: Path, clinic_count: int, duration_s: float, interval_s: float) -> bool:
    generate_data(directory, "conflict", clinic_count, SEED)
    options = ["--paused-fraction", "0.05", "--seed", str(SEED), "--report", str(directory / "report.json")]
    with run_cluster(directory, options) as cluster_path:
        view = ClusterView(cluster_path)
        rules = ExtraRules(view)
        injector = FinalInjector(view, directory, SEED, rules.probe_partition)

        def report_exception(arguments: threading.ExceptHookArgs) -> None:
            rules.violations.append(f"injector_failed: {arguments.exc_value!r}")
            threading.__excepthook__(arguments)

        def inject_faults() -> None:
            time.sleep(WARM_UP_S)
            disk_thread = start_thread(injector.run_disk_losses)
            injector.run_transient_faults(interval_s)
            disk_thread.join()

        threading.excepthook = report_exception
        fault_thread = start_thread(inject_faults)
        timer = threading.Timer(WARM_UP_S + duration_s, injector.stop_event.set)
        timer.daemon = True
        timer.start()
        checker_options = f"--duration {duration_s + 150} --seed {SEED} --count-bytes --readers 24".split()
        try:
            report = run_checker(
                cluster_path, directory, checker_options, lambda: not fault_thread.is_alive()
            )
            print((directory / "check.txt").read_text(), flush=True)
            with subprocess.Popen([*PEERMOE, "audit", "--cluster", str(cluster_path)]) as audit:
                server_actions = ("kill", "wipe", "rollback")
                rules.check_ledger(
                    1 + sum(injector.counts[f"{action} {SERVER}"] for action in server_actions)
                )
                rules.check_heads(rules.check_nodes())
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
    parser.add_argument("--output", type=Path, required=True, help="a new directory for state and history")
    parser.add_argument("--clinics", type=int, default=1000)
    parser.add_argument("--duration", type=float, default=250, help="seconds of faults")
    parser.add_argument("--interval", type=float, default=8, help="mean seconds between transient faults")
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True)
    directory = arguments.output.resolve()
    sys.exit(
        0 if run_final_check(directory, arguments.clinics, arguments.duration, arguments.interval) else 1
    )


if __name__ == "__main__":
    main()
