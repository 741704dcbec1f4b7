"""Runs a speed benchmark. The exit code is 1 if the run does not count.

python -m benchmarks.speed run full-size --clinics 24             # on this machine

python -m benchmarks.speed run full-size --hosts server,host1,host2 --bundle B   # writes B for many machines
python -m benchmarks.speed host --bundle B --host NAME --state S --output O      # on each of them
python -m benchmarks.speed collect --bundle B --outputs DIRECTORY                # with a copy of every O
"""

import argparse
import multiprocessing
import sys
from pathlib import Path
from typing import get_args

import msgspec

from benchmarks.speed.analysis import load_run
from benchmarks.speed.figures import list_disqualifications
from benchmarks.speed.host import run_host
from benchmarks.speed.plan import LOCAL_HOST, write_bundle
from benchmarks.speed.presets import PRESETS, Preset, RoleFault
from benchmarks.speed.summary import describe_run
from peermoe.cli.progress import create_temporary_directory
from peermoe.errors import InputError
from peermoe.runtime.exit_codes import run_and_exit, run_for_exit_code
from peermoe.storage.files import replace_file


def collect_run(bundle: Path, output_directory: Path, report_file: Path | None) -> None:
    run = load_run(bundle, output_directory)
    if report_file:
        replace_file(report_file, msgspec.json.encode(run.report), 0o644)
    print("\n".join(describe_run(run)))
    if any(list_disqualifications(run)):
        sys.exit(1)


def run_benchmark(options: argparse.Namespace) -> None:
    overrides = {
        name: value
        for name in Preset.__struct_fields__
        if (value := getattr(options, name, None)) is not None
    }
    preset = PRESETS[options.benchmark]
    overrides["model_options"] = preset.model_options + options.model_options
    arguments = (options.benchmark, msgspec.structs.replace(preset, **overrides), options.seed)
    if options.hosts:
        if not options.bundle:
            raise InputError("--hosts needs --bundle, the directory to copy to every host")
        write_bundle(options.bundle, *arguments, options.hosts.split(","), options.first_port, options.notes)
        return
    with create_temporary_directory(options.state_parent) as directory:
        bundle, output_directory = (
            options.bundle or directory / "bundle",
            options.output or directory / "output",
        )
        # In another process, because creating a model may start threads, and the launcher forks.
        writer = multiprocessing.Process(
            target=run_and_exit, args=[lambda: write_bundle(bundle, *arguments, [], 0, options.notes)]
        )
        writer.start()
        writer.join()
        if writer.exitcode:
            sys.exit(writer.exitcode)
        run_host(bundle, LOCAL_HOST, directory / "state", output_directory, options.timeout)
        collect_run(bundle, output_directory, options.report)


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    run, host, collect = map(commands.add_parser, ("run", "host", "collect"))
    run.add_argument("benchmark", choices=PRESETS)
    run.add_argument("--clinics", dest="clinic_count", type=int)
    run.add_argument("--storage-peers", dest="storage_peer_count", type=int)
    run.add_argument("--rounds", dest="round_count", type=int, help="counted rounds, from the third on")
    run.add_argument("--gap", dest="gap_s", type=float, help="seconds from a close to the next opening")
    run.add_argument(
        "--idle-gap", dest="idle_gap_s", type=float, help="the same before faults or idle rounds"
    )
    run.add_argument("--idle-rounds", dest="idle_round_count", type=int, help="how many follow an idle gap")
    run.add_argument("--hospital-notes", dest="hospital_note_count", type=int, help="0 for no large hospital")
    run.add_argument("--fault", dest="role_faults", action="append", choices=get_args(RoleFault))
    run.add_argument("--model-option", dest="model_options", action="append", default=[])
    for name in ("--model", "--expert-size", "--encoding", "--link-profile"):
        run.add_argument(name)
    run.add_argument("--notes", type=parse_path, help="a data directory to divide into the clinics")
    run.add_argument("--link-scale", type=float)
    run.add_argument("--paused-fraction", type=float)
    run.add_argument("--release", help="a git revision or a checkout whose nodes run instead of these")
    run.add_argument(
        "--release-interval", dest="release_interval_s", type=float, help="for one without `round open`"
    )
    run.add_argument("--seed", type=int, default=0)
    run.add_argument("--hosts", help="the coordinator's host, then the clinics' hosts, comma-separated")
    run.add_argument("--first-port", type=int, default=12000, help="with --hosts; one more for each node")
    run.add_argument("--state-parent", type=parse_path, help="where the temporary state is created")
    host.add_argument("--host", required=True, help="this machine, as named in --hosts")
    host.add_argument("--state", type=parse_path, required=True, help="a new directory")
    collect.add_argument("--outputs", type=parse_path, required=True)
    for command in (run, host, collect):
        command.add_argument("--bundle", type=parse_path, required=command is not run)
    for command in (run, host):
        command.add_argument(
            "--output", type=parse_path, required=command is host, help="for the record and logs"
        )
        command.add_argument(
            "--timeout", type=float, default=3600, help="seconds, besides the gaps, until the nodes stop"
        )
    for command in (run, collect):
        command.add_argument(
            "--report", type=parse_path, help="write a JSON report for benchmarks.plot_rounds"
        )
    options = parser.parse_args()
    if options.command == "run":
        run_benchmark(options)
    elif options.command == "host":
        run_host(options.bundle, options.host, options.state, options.output, options.timeout)
    else:
        collect_run(options.bundle, options.outputs, options.report)


if __name__ == "__main__":
    sys.exit(run_for_exit_code(main))
