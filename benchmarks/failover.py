"""Kills and freezes the active coordinator at the peak of a round, with simulated clinics.

python -m benchmarks.failover --clinics 200 1000
"""

import argparse
import asyncio
import dataclasses
import json
import multiprocessing
import signal
import statistics
import sys
import tempfile
import time
from contextlib import ExitStack, aclosing
from pathlib import Path
from typing import Any

import msgspec

from benchmarks import control_plane
from benchmarks.control_plane_clinics import Setup, run_clinics, run_witnesses
from peermoe.config import CoordinatorConfig, load_config
from peermoe.enrolment.config_file import write_config
from peermoe.protocol.reports import RoundResult
from peermoe.runtime.process_settings import raise_descriptor_limit
from peermoe.testing.cluster.api import NodeClient
from peermoe.testing.cluster.manifest import Node

SPREAD_S = 1.2
# Enough for the old coordinator to return as a standby.
HEALTHY_ROUND_COUNT = 3


def create_standby(primary: Node) -> tuple[Node, str]:
    config = load_config(Path(primary.config_file), CoordinatorConfig)
    directory = config.state_directory.parent
    config = msgspec.structs.replace(
        config,
        state_directory=directory / "standby",
        api=msgspec.structs.replace(config.api, port=control_plane.find_free_port()),
        listen_address=f"127.0.0.1:{control_plane.find_free_port()}",
    )
    write_config(config_file := directory / "standby.toml", config)
    command = [*primary.command[:-1], str(config_file)]
    api_url = f"http://127.0.0.1:{config.api.port}"
    return msgspec.structs.replace(
        primary, name="standby", api_url=api_url, command=command
    ), config.listen_address


async def wait_for_result(client: NodeClient, node: Node, after_round: int) -> RoundResult:
    while not (results := await client.fetch_rounds(node, after_round, 5)):
        await asyncio.sleep(0.1)
    return results[0]


async def measure_failovers(
    stack: ExitStack, setup: Setup, nodes: list[Node], fault_count: int
) -> dict[str, Any]:
    processes = {node.name: control_plane.start_coordinator(stack, node) for node in nodes}
    expected_count = len(setup.links) * setup.genesis.model.experts_per_round
    healthy_durations, faults, round_number = [], [], 0
    async with aclosing(NodeClient(setup.files.token_file.read_text())) as client:
        while not (found := await client.find_active(nodes)):
            await asyncio.sleep(0.1)
        active, standby = sorted(nodes, key=lambda node: node is not found[0])
        for index in range(fault_count):
            for healthy_index in range(HEALTHY_ROUND_COUNT):
                result = await wait_for_result(client, active, round_number)
                round_number = result.round
                healthy_durations += [result.duration_s] if healthy_index else []
            await asyncio.sleep(SPREAD_S / 2)
            is_kill, started_at = index % 2 == 1, time.monotonic()
            processes[active.name].send_signal(signal.SIGKILL if is_kill else signal.SIGSTOP)
            await control_plane.wait_for_status(client, standby, lambda _: True)
            takeover_s = time.monotonic() - started_at
            result = await wait_for_result(client, standby, round_number)
            merged_count = sum(lineage.merged_count for lineage in result.lineages)
            faults.append(
                {
                    "fault": "kill" if is_kill else "freeze",
                    "takeover_s": round(takeover_s, 2),
                    "round_s": round(result.duration_s, 2),
                    "merged_share": merged_count / expected_count,
                }
            )
            print(faults[-1], file=sys.stderr)
            if is_kill:
                processes[active.name] = control_plane.start_coordinator(stack, active)
            processes[active.name].send_signal(signal.SIGCONT)
            active, standby, round_number = standby, active, result.round
    return {
        "clinic_count": len(setup.links),
        "median_healthy_round_s": round(statistics.median(healthy_durations), 2),
        "faults": faults,
    }


def run_benchmark(clinic_count: int, fault_count: int) -> dict[str, Any]:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        setup, primary = control_plane.provision_network(directory, clinic_count, SPREAD_S)
        standby, address = create_standby(primary)
        setup = dataclasses.replace(setup, standby_addresses=(address,))
        barrier = multiprocessing.Barrier(setup.driver_count)
        control_plane.start_driver(stack, lambda: run_witnesses(setup))
        for index in range(setup.driver_count):
            control_plane.start_driver(stack, lambda: run_clinics(setup, index, barrier.wait))  # noqa: B023
        return asyncio.run(measure_failovers(stack, setup, [primary, standby], fault_count))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--clinics", type=int, nargs="+", default=[200, 1000])
    parser.add_argument("--faults", type=int, default=6, help="freezes and kills in turn")
    arguments = parser.parse_args()
    raise_descriptor_limit()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for clinic_count in arguments.clinics:
        print(json.dumps(run_benchmark(clinic_count, arguments.faults)), flush=True)


if __name__ == "__main__":
    main()
