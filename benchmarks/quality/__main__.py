"""Runs the missing parts of the quality benchmark, then prints its tables."""

import argparse
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from benchmarks.quality.runs import SEEDS, Run, list_suites
from benchmarks.quality.tables import Tables


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.quality", description=__doc__)
    parser.add_argument("--output", type=Path, default=Path("build/quality"), help="results are cached here")
    parser.add_argument("--banking77", type=Path, help="a directory with BANKING77's train.csv and test.csv")
    parser.add_argument("--suites", nargs="*", choices=list_suites(SEEDS), help="default: all")
    parser.add_argument(
        "--cells",
        nargs="+",
        type=Run.parse_name,
        help="instead, single runs such as cluster,first,conflict,200,103",
    )
    parser.add_argument("--seeds", nargs="+", type=int, default=SEEDS)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="worker processes")
    arguments = parser.parse_args()

    arguments.output.mkdir(parents=True, exist_ok=True)
    suites = list_suites(arguments.seeds)
    names = suites if arguments.suites is None else arguments.suites
    runs = [
        run
        for run in arguments.cells or (run for name in names for run in suites[name])
        if not run.get_path(arguments.output).exists()
        and (arguments.banking77 or run.generator != "banking77")
    ]
    # A cluster needs the whole machine, so clusters run one at a time.
    clusters = [run for run in runs if run.method.startswith("cluster")]
    with ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("spawn")) as pool:
        futures = [
            pool.submit(run.execute, arguments.output, arguments.banking77)
            for run in runs
            if run not in clusters
        ]
        for future in as_completed(futures):
            _print_result(future.result(), arguments.output)
    for run in clusters:
        _print_result(run.execute(arguments.output, arguments.banking77), arguments.output)
    if not arguments.cells:
        print(Tables(arguments.output, arguments.seeds).format_all())


def _print_result(run: Run, directory: Path) -> None:
    figures = {
        name: round(value, 3)
        for name, value in run.read_result(directory).items()
        if isinstance(value, float)
    }
    print(run.get_path(directory), figures, flush=True)


if __name__ == "__main__":
    main()
