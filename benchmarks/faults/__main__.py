"""Runs training under faults, with the checker and the audit. The exit code is 1 on a violation.

python -m benchmarks.faults run --clinics 24 --output O                    # on this machine

python -m benchmarks.faults run --hosts server,standby,host1,host2 --bundle B  # writes B for many machines
python -m benchmarks.faults host --bundle B --host NAME --state S --output O --start-at T   # on each of them
python -m benchmarks.faults check --bundle B --output O --start-at T       # on another machine
python -m benchmarks.faults collect --bundle B --output DIRECTORY          # with a copy of every host's O
"""

import argparse
import multiprocessing
import sys
import time
from functools import partial
from pathlib import Path
from typing import Final

from benchmarks.faults.check import check_cluster
from benchmarks.faults.host import run_host
from benchmarks.faults.plan import Deployment, load_plan, write_bundle
from benchmarks.faults.rules import check_host_outputs
from peermoe.cli.check import print_report
from peermoe.cli.options import parse_model_overrides
from peermoe.enrolment.genesis import ModelSettings
from peermoe.errors import InputError
from peermoe.runtime.exit_codes import run_and_exit, run_for_exit_code
from peermoe.testing.checker.report import Report

_LOCAL_HOSTS: Final = [f"127.63.0.{number}" for number in range(1, 8)]
_WARM_UP_S: Final = 30.0


def _run_locally(options: argparse.Namespace) -> Report:
    start_at, hosts = time.time() + _WARM_UP_S, []
    for host in _LOCAL_HOSTS:
        deployment = Deployment(options.bundle, options.output / host / "state", options.output / host)
        run = partial(run_host, deployment, host, start_at, options.count_bytes)
        hosts.append(multiprocessing.Process(target=run_and_exit, args=[run]))
        hosts[-1].start()
    deployment = Deployment(options.bundle, Path(), options.output)
    try:
        report = check_cluster(deployment, start_at)
    finally:
        for process in hosts:
            process.terminate()
        for process in hosts:
            process.join()
    check_host_outputs(options.output, deployment.plan, report)
    return report


def _run_command(options: argparse.Namespace) -> Report | None:
    if options.command == "run":
        if not (options.bundle if options.hosts else options.output):
            raise InputError("give --hosts and --bundle, or --output for a run on this machine")
        options.bundle = options.bundle or options.output / "bundle"
        overrides = parse_model_overrides(
            options.model, options.model_option, None, options.expert_size, options.encoding, options.seed
        )
        hosts, settings = options.hosts.split(",") if options.hosts else None, ModelSettings(**overrides)
        arguments = (options.bundle, hosts or _LOCAL_HOSTS, options.clinics, settings, options.duration)
        # In another process, because creating a model may start threads, and the hosts fork.
        write = partial(write_bundle, *arguments, options.first_port)
        writer = multiprocessing.Process(target=run_and_exit, args=[write])
        writer.start()
        writer.join()
        if writer.exitcode:
            sys.exit(writer.exitcode)
        return None if hosts else _run_locally(options)
    if options.command == "collect":
        check_host_outputs(options.output, load_plan(options.bundle), report := Report())
        return report
    deployment = Deployment(options.bundle, getattr(options, "state", Path()), options.output)
    if options.command == "host":
        run_host(deployment, options.host, options.start_at, options.count_bytes)
        return None
    return check_cluster(deployment, options.start_at)


def _parse_path(text: str) -> Path:
    return Path(text).resolve()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    run, host, check, collect = map(commands.add_parser, ("run", "host", "check", "collect"))
    run.add_argument("--clinics", type=int, default=1000)
    run.add_argument("--duration", type=float, default=300, help="seconds of faults")
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--model-option", action="append")
    for name in ("--model", "--expert-size", "--encoding"):
        run.add_argument(name)
    run.add_argument("--hosts", help="the coordinator's, the standby's, then the clinics', comma-separated")
    run.add_argument("--first-port", type=int, default=12000, help="each node takes two")
    host.add_argument("--host", required=True, help="this machine, as named in --hosts")
    host.add_argument("--state", type=_parse_path, required=True, help="for the nodes' state directories")
    for command in (run, host, check, collect):
        for name in ("--bundle", "--output"):
            command.add_argument(name, type=_parse_path, required=command is not run)
    for command in (run, host):
        command.add_argument("--count-bytes", action="store_true", help="with nftables, which needs root")
    for command in (host, check):
        command.add_argument("--start-at", type=float, required=True, help="when faults begin, in Unix time")
    if report := _run_command(parser.parse_args()):
        print_report(report)
        sys.exit(1 if report.violations else 0)


if __name__ == "__main__":
    sys.exit(run_for_exit_code(main))
