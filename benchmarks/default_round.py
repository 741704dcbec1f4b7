"""Times the default model's rounds on one machine, and shows where their time goes.

It needs only the standard library, so `--peermoe` may be an earlier release's program.
"""

import argparse
import bisect
import json
import re
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

_FIRST_ROUTED_ROUND = 3
_SAMPLE_PERIOD_S = 0.1


def read_cpu_times() -> tuple[float, float, float, float]:
    """Return the time, and the machine's seconds of computing, of waiting for the disk and of idling."""
    user, nice, system, idle, disk, interrupts, soft = map(int, Path("/proc/stat").read_text().split()[1:8])
    return time.time(), (user + nice + system + interrupts + soft) / 100, disk / 100, idle / 100


def measure_cpu_times(samples: list[tuple], start: float, duration_s: float) -> list[float]:
    first, last = (
        samples[min(bisect.bisect(samples, (moment,)), len(samples) - 1)]
        for moment in (start, start + duration_s)
    )
    return [after - before for before, after in zip(first[1:], last[1:], strict=True)]


def format_quantiles(rows: list[dict], name: str) -> str:
    values = sorted(row[name] for row in rows if row.get(name) is not None)
    quantiles = (values[round(share * (len(values) - 1))] for share in (0.5, 0.9, 1)) if values else ()
    return f"{name.removesuffix('_s')} " + "/".join(f"{value:.1f}" for value in quantiles)


def format_round(summary: dict, result: dict, samples: list[tuple]) -> str:
    clinics, lineages = list(result["clinics"].values()), result["lineages"]
    phases = [format_quantiles(clinics, name) for name in ("trained_s", "saved_s")]
    phases += [format_quantiles(lineages, name) for name in ("sealed_s", "committed_s")]
    phases += [format_quantiles(clinics, name) for name in ("done_s", "current_s")]
    busy_s, disk_s, idle_s = measure_cpu_times(samples, summary["opened_at"], summary["round_time_p99_s"])
    total_s = measure_cpu_times(samples, summary["opened_at"], summary["duration_s"])[0]
    return (
        f"{summary['round']}: p99 {summary['round_time_p99_s']:.2f} of {summary['duration_s']:.1f} s; "
        f"{' '.join(phases)}; CPU-s to p99 {busy_s:.0f}, disk {disk_s:.0f}, idle {idle_s:.0f}; "
        f"whole {total_s:.0f}, coordinator {summary['coordinator_cpu_s']:.1f}; "
        f"GB {summary['peer_bytes'] / 1e9:.2f}, refresh {summary['refresh_bytes'] / 1e9:.2f}; "
        f"merged {summary['merged_contribution_count']}, {summary['inclusion_rate']:.1%}"
    )


def count_log_messages(directory: Path) -> Counter[str]:
    matches = (re.findall(r'"message": "([^"]*)', path.read_text()) for path in directory.glob("clinic*"))
    return Counter(re.sub(r"clinic-|[\d.:]{2,}", "", text)[:60] for texts in matches for text in texts)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.default_round", description=__doc__)
    parser.add_argument("data", type=Path, help="the output of `peermoe data generate`")
    parser.add_argument("--peermoe", default="peermoe", help="the program")
    parser.add_argument("--rounds", default="7")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        state, report_file, samples = Path(name, "state"), Path(name, "report.json"), []
        command = [arguments.peermoe, "cluster", "up", "--data", arguments.data, "--state", state]
        command += ["--rounds", arguments.rounds, "--paused-fraction", "0.05"]
        with subprocess.Popen([*command, "--report", report_file, "--report-details"]) as process:
            while process.poll() is None:
                samples.append(read_cpu_times())
                time.sleep(_SAMPLE_PERIOD_S)
        report, messages = json.loads(report_file.read_text()), count_log_messages(state / "logs")
    rounds = list(zip(report["rounds"], report["round_results"], strict=True))[_FIRST_ROUTED_ROUND - 1 :]
    print("Seconds until 50%/90%/all of the clinics, or of the lineages, have finished a phase:")
    for summary, result in rounds:
        print(format_round(summary, result, samples))
    print("logs:", "; ".join(f"{count} {text}" for text, count in messages.most_common(4)))
    median_s = statistics.median(summary["round_time_p99_s"] for summary, _ in rounds)
    print(f"accuracy {rounds[-1][0]['accuracy']:.1%}, median p99 {median_s:.2f} s")


if __name__ == "__main__":
    main()
