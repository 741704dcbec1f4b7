"""Runs the missing parts of the quality benchmark, then writes its tables and plots."""

import argparse
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from benchmarks.quality.plots import plot_curves
from benchmarks.quality.runs import SEEDS, list_suites
from benchmarks.quality.tables import Tables


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.quality", description=__doc__)
    parser.add_argument("--output", type=Path, default=Path("build/quality"), help="results are cached here")
    parser.add_argument("--banking77", type=Path, help="a directory with BANKING77's train.csv and test.csv")
    parser.add_argument("--suites", nargs="*", choices=list_suites(SEEDS), help="default: all")
    parser.add_argument("--seeds", nargs="+", type=int, default=SEEDS)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="worker processes")
    arguments = parser.parse_args()

    arguments.output.mkdir(parents=True, exist_ok=True)
    suites = list_suites(tuple(arguments.seeds))
    runs = [
        run
        for name in (suites if arguments.suites is None else arguments.suites)
        for run in suites[name]
        if not run.get_path(arguments.output).exists() and (arguments.banking77 or name != "banking77")
    ]
    with ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("spawn")) as pool:
        simulated = [run for run in runs if run.method != "cluster"]
        futures = [pool.submit(run.execute, arguments.output, arguments.banking77) for run in simulated]
        for count, future in enumerate(as_completed(futures), 1):
            print(f"{count}/{len(runs)} {future.result().get_path(arguments.output)}", flush=True)
    # A cluster needs the whole machine, so clusters run one at a time.
    for run in runs:
        if run.method == "cluster":
            print(run.execute(arguments.output, None).get_path(arguments.output), flush=True)
    tables = Tables(arguments.output, arguments.seeds)
    (arguments.output / "tables.md").write_text(tables.format_all(), encoding="utf-8")
    plot_curves(tables, arguments.output / "quality-rounds.png", by_bytes=False)
    plot_curves(tables, arguments.output / "quality-bytes.png", by_bytes=True)
    print(tables.format_all())


if __name__ == "__main__":
    main()
