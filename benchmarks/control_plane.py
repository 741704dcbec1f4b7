"""Measures the real coordinator process, with real TLS and witnesses, against simulated clinics.

python -m benchmarks.control_plane --clinics 100 1200 12000
python -m benchmarks.control_plane --clinics 1000 --deployed
"""

import argparse
import asyncio
import gc
import itertools
import json
import multiprocessing
import os
import secrets
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Coroutine
from contextlib import ExitStack, aclosing
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
import numpy as np
import psutil
import uvloop

from benchmarks.control_plane_clinics import DOWNLOAD_S, Setup, run_clinics, run_witnesses
from benchmarks.speed.coordinator import STATUS_PATH, CoordinatorClient
from peermoe.config import ApiConfig, CoordinatorConfig, RoundConfig
from peermoe.data.links import assign_links
from peermoe.enrolment.authority import COORDINATOR_NAME, create_authority
from peermoe.enrolment.config_file import write_config
from peermoe.enrolment.genesis import ModelSettings, create_genesis, list_witness_names, write_genesis
from peermoe.model.layout import ModelLayout
from peermoe.model.protocol import SHARED
from peermoe.model.registry import SYNTHETIC_MODEL, load_model
from peermoe.protocol.reports import RoundResult, Status
from peermoe.runtime.process_settings import raise_descriptor_limit
from peermoe.runtime.tasks import discard_futures
from peermoe.testing.cluster.api import NodeClient
from peermoe.testing.cluster.manifest import Node
from peermoe.testing.cluster.network import NetworkFiles
from peermoe.transport.tls import CLINIC_ROLE, COORDINATOR_ROLE, WITNESS_ROLE

# The expert size sets the allowance, and with it the heartbeat intervals.
SETTINGS = ModelSettings(model=SYNTHETIC_MODEL, expert_bytes=20_000_000, options={"shared_sample_size": 0})
# The shared updates have 60 MB, as those of the neural model do.
DEPLOYED_SETTINGS = msgspec.structs.replace(SETTINGS, options={"shared_sample_size": 192, "row_count": 1000})
CLINICS_PER_DRIVER = 800
DOMAIN_COUNT = 3
# They include the handshakes, the joins and the first placement of each cohort.
WARMUP_ROUND_COUNT = 2
# Leaves idle time between rounds.
DEPLOYED_INTERVAL_S_PER_CLINIC = 0.007
# The speed benchmark polls the ledger and the status this often.
LEDGER_POLL_S, STATUS_POLL_S = 1.0, 0.25
# Two drivers, or 5% of the clinics, are paused at any moment.
DEPLOYED_DRIVER_COUNT, PAUSE_S = 40, 6.0

CPU_SAMPLE_S = 0.02

# A driver's index, and the Unix time at which its pause began.
Pause = tuple[int, float]


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def provision_network(
    directory: Path, clinic_count: int, spread_s: float, is_deployed: bool = False
) -> tuple[Setup, Node]:
    files = NetworkFiles(directory)
    authority = create_authority(files.ca_file, files.ca_key_file)

    def issue_credentials(name: str, role: str) -> str:
        return authority.issue_credentials(name, role, files.get_credentials(name), 1)

    links = [
        replace(link, domain=f"domain-{index % DOMAIN_COUNT}")
        for index, link in enumerate(assign_links("reference", clinic_count, seed=0))
    ]
    names = [f"clinic-{index:05}" for index in range(clinic_count)]
    for name in names:
        issue_credentials(name, CLINIC_ROLE)
    issue_credentials(COORDINATOR_NAME, COORDINATOR_ROLE)
    witnesses = {
        name: issue_credentials(name, WITNESS_ROLE) for name in list_witness_names(min(clinic_count, 5))
    }
    genesis = create_genesis(secrets.token_hex(8), DEPLOYED_SETTINGS if is_deployed else SETTINGS, witnesses)
    write_genesis(files.genesis_file, genesis)
    files.token_file.write_text(secrets.token_hex(16))
    config = CoordinatorConfig(
        state_directory=directory / "state",
        genesis_file=files.genesis_file,
        credentials=files.get_credentials(COORDINATOR_NAME),
        api=ApiConfig(port=find_free_port(), token_file=files.token_file),
        listen_address=f"127.0.0.1:{find_free_port()}",
        rounds=RoundConfig(
            interval_s=is_deployed * DEPLOYED_INTERVAL_S_PER_CLINIC * clinic_count,
            minimum_clinics=clinic_count,
        ),
    )
    write_config(config_file := directory / "coordinator.toml", config)
    tensors = load_model(genesis.model).create_initial_weights(SHARED)
    assert tensors
    setup = Setup(
        files,
        genesis,
        bytes(ModelLayout(genesis.model).shared.build_file(tensors)),
        config.listen_address,
        dict(zip(names, links, strict=True)),
        DEPLOYED_DRIVER_COUNT if is_deployed else max(2, clinic_count // CLINICS_PER_DRIVER),
        spread_s,
    )
    module = "benchmarks.control_plane_coordinator" if is_deployed else "peermoe"
    return setup, Node(
        name=COORDINATOR_NAME,
        api_url=f"http://127.0.0.1:{config.api.port}",
        address="127.0.0.1",
        pid_file="",
        state_directory=str(config.state_directory),
        command=[sys.executable, "-m", module, "coordinator", "run", "--config", str(config_file)],
        config_file=str(config_file),
        log_file=str(directory / "coordinator.log"),
        inbound=True,
        witness=None,
    )


def start_driver(processes: ExitStack, create_coroutine: Callable[[], Coroutine[Any, Any, None]]) -> int:
    def run_driver() -> None:
        # A full collection pauses all of a driver's clinics at once, which separate machines would not.
        gc.set_threshold(50_000, 10, 1_000_000)
        uvloop.run(create_coroutine())

    process = multiprocessing.get_context("fork").Process(target=run_driver)
    process.start()
    processes.callback(process.join)
    processes.callback(process.kill)
    assert process.pid
    return process.pid


async def pause_drivers(pids: list[int], pauses: list[Pause]) -> None:
    for index in itertools.cycle(range(len(pids))):
        os.kill(pids[index], signal.SIGSTOP)
        os.kill(pids[index - 2], signal.SIGCONT)
        pauses.append((index, time.time()))
        await asyncio.sleep(PAUSE_S / 2)


def start_coordinator(processes: ExitStack, node: Node) -> subprocess.Popen[bytes]:
    with open(node.log_file, "ab") as log_file:
        process = processes.enter_context(subprocess.Popen(node.command, stderr=log_file))
    processes.callback(process.kill)
    print(f"the coordinator has pid {process.pid}", file=sys.stderr)
    return process


def read_peak_memory_mb(pid: int) -> int:
    """Include the front-end processes."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    own_mb = next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) * 1024 // 10**6
    return own_mb + sum(read_peak_memory_mb(child.pid) for child in psutil.Process(pid).children())


async def sample_cpu_time(pid: int, samples: list[tuple[float, float]]) -> None:
    """Append the Unix time and the CPU seconds of the main thread."""
    while True:
        samples.append((time.time(), int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9))
        await asyncio.sleep(CPU_SAMPLE_S)


def measure_critical_cpu_s(samples: list[tuple[float, float]], opened_at: float, served_s: float) -> float:
    """Return the main thread's CPU time from the opening until the clinics have their last heads."""
    start_s, end_s = np.interp([opened_at, opened_at + served_s - DOWNLOAD_S], *zip(*samples, strict=True))
    return round(float(end_s - start_s), 3)


def describe_round(result: RoundResult, setup: Setup, pauses: list[Pause]) -> dict[str, float]:
    paused = {index for index, start in pauses if -PAUSE_S < start - result.opened_at < result.duration_s}
    clinics = [item for name, item in result.clinics.items() if setup.get_driver_index(name) not in paused]
    done_times_s = sorted(clinic.done_s or result.duration_s for clinic in clinics)
    return {
        "round": result.round,
        "served_p99_s": done_times_s[len(done_times_s) * 99 // 100],
        "duration_s": result.duration_s,
        "cpu_s": result.coordinator_cpu_s,
        "server_bytes": result.server_bytes,
        "merged_share": round(
            sum(item.included_count for item in clinics) / sum(item.contribution_count for item in clinics), 4
        ),
    }


async def wait_for_round(client: NodeClient, node: Node, round_number: int) -> RoundResult:
    while not (results := await client.fetch_rounds(node, round_number - 1)):
        await asyncio.sleep(0.5)
    return results[0]


async def wait_for_status(client: NodeClient, node: Node, predicate: Callable[[Status], bool]) -> None:
    while not ((status := await client.fetch_status(node)) and predicate(status)):
        await asyncio.sleep(0.1)


async def poll_api(node: Node, token: str) -> None:
    async def poll_status() -> None:
        while True:
            await client.fetch_json(STATUS_PATH)
            await asyncio.sleep(STATUS_POLL_S)

    async def poll_ledger() -> None:
        sequence = 0
        while True:
            sequence += len((await client.wait_for_json(f"/v1/ledger?after={sequence}"))["records"])
            await asyncio.sleep(LEDGER_POLL_S)

    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {token}"}) as session:
        client = CoordinatorClient(session, [node])
        await asyncio.gather(poll_status(), poll_ledger())


async def measure_recovery(
    processes: ExitStack, client: NodeClient, node: Node, setup: Setup, round_number: int
) -> dict[str, Any]:
    shutil.rmtree(node.state_directory)
    killed_at = time.monotonic()
    start_coordinator(processes, node)
    await wait_for_status(client, node, lambda _: True)
    recovered_s = time.monotonic() - killed_at
    await wait_for_status(client, node, lambda status: status.live_clinic_count == len(setup.links))
    times_s = {
        "ledger_recovered_s": round(recovered_s, 2),
        "all_reconnected_s": round(time.monotonic() - killed_at, 2),
    }
    print(times_s, file=sys.stderr)
    result = await wait_for_round(client, node, round_number)
    return times_s | {"interrupted_round": describe_round(result, setup, [])}


async def measure_coordinator(
    processes: ExitStack, setup: Setup, node: Node, driver_pids: list[int], arguments: argparse.Namespace
) -> dict[str, Any]:
    process, clinic_count, recovery = start_coordinator(processes, node), len(setup.links), {}
    rounds, pauses, samples = list[dict[str, float]](), list[Pause](), list[tuple[float, float]]()
    async with (
        asyncio.timeout(arguments.timeout),
        aclosing(NodeClient(token := setup.files.token_file.read_text())) as client,
        asyncio.TaskGroup() as tasks,
    ):
        load = [tasks.create_task(sample_cpu_time(process.pid, samples))]
        for number in range(1, arguments.rounds + WARMUP_ROUND_COUNT + 1):
            result = await wait_for_round(client, node, number)
            rounds.append(row := describe_round(result, setup, pauses))
            row["critical_cpu_s"] = measure_critical_cpu_s(samples, result.opened_at, row["served_p99_s"])
            print(row, file=sys.stderr)
            if arguments.deployed and number == 1:
                load += [
                    tasks.create_task(poll_api(node, token)),
                    tasks.create_task(pause_drivers(driver_pids, pauses)),
                ]
        discard_futures(load)
        await asyncio.sleep(setup.spread_s / 2)
        peak_memory_mb = read_peak_memory_mb(process.pid)
        process.kill()
        process.wait()
        # No simulated clinic stores the shared parts, which a new coordinator would have to load.
        if arguments.recovery and not arguments.deployed:
            recovery = await measure_recovery(processes, client, node, setup, len(rounds) + 1)
    measured = rounds[WARMUP_ROUND_COUNT:]
    return {
        "clinic_count": clinic_count,
        **{
            f"median_{name}": statistics.median(row[name] for row in measured)
            for name in ("cpu_s", "critical_cpu_s", "served_p99_s", "duration_s", "server_bytes")
        },
        "min_merged_share": min(row["merged_share"] for row in measured),
        "peak_memory_mb": peak_memory_mb,
        **recovery,
        "rounds": rounds,
    }


def run_benchmark(clinic_count: int, arguments: argparse.Namespace) -> dict[str, Any]:
    with ExitStack() as processes:
        directory = Path(processes.enter_context(tempfile.TemporaryDirectory(dir=arguments.state)))
        setup, node = provision_network(directory, clinic_count, arguments.spread, arguments.deployed)
        barrier = multiprocessing.Barrier(setup.driver_count)
        start_driver(processes, lambda: run_witnesses(setup))
        pids = [
            start_driver(processes, partial(run_clinics, setup, index, barrier.wait))
            for index in range(setup.driver_count)
        ]
        try:
            return asyncio.run(measure_coordinator(processes, setup, node, pids, arguments))
        except TimeoutError:
            log_tail = Path(node.log_file).read_text()[-2000:]
            sys.exit(f"{clinic_count} clinics did not finish within {arguments.timeout} s:\n{log_tail}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--clinics", type=int, nargs="+", default=[100, 1200, 12000])
    parser.add_argument("--rounds", type=int, default=3, help="measured rounds, after two that are not")
    parser.add_argument("--spread", type=float, default=1.2, help="seconds that the slowest uploads take")
    parser.add_argument(
        "--deployed",
        action="store_true",
        help="add idle time, shared updates, cohorts, pauses and API pollers",
    )
    parser.add_argument(
        "--no-recovery", dest="recovery", action="store_false", help="do not restart the coordinator"
    )
    parser.add_argument("--timeout", type=float, default=900.0, help="seconds for each clinic count")
    parser.add_argument("--state", type=Path, help="the parent of the temporary state directory")
    arguments = parser.parse_args()
    raise_descriptor_limit()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    results = []
    for clinic_count in arguments.clinics:
        results.append(run_benchmark(clinic_count, arguments))
        print(json.dumps(results[-1]), flush=True)
    if min(result["min_merged_share"] for result in results) < 0.99:
        sys.exit("a measured round merged less than 99% of the contributions, so its figures do not count")


if __name__ == "__main__":
    main()
