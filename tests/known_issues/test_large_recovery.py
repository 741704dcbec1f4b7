"""A recovery with 12,000 simulated clinics. It needs many cores, so it runs only with PEERMOE_SCALE=1."""

import os
import subprocess
import sys
import time
from contextlib import ExitStack
from itertools import islice
from pathlib import Path

import pytest

from peermoe.cli.node_api import create_api, load_node_config
from tests.support.commands import send_request, wait_until
from tests.support.known_bugs import expect_known_bug, mark_known_bug

CLINIC_COUNT, RECOVERY_TIMEOUT_S = 12_000, 230


def limit_cpu_share(processes, pid):
    """Leave the process a third of one core."""
    core = {max(os.sched_getaffinity(0))}
    os.sched_setaffinity(pid, core)
    for _ in range(2):
        competitor = processes.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
        processes.callback(competitor.kill)
        os.sched_setaffinity(competitor.pid, core)


@pytest.mark.skipif(not os.environ.get("PEERMOE_SCALE"), reason="PEERMOE_SCALE is not set")
@pytest.mark.timeout(1800)
@mark_known_bug("Recovery is slow with 12,000 clinics", is_intermittent=True)
def test_clinics_reconnect_to_a_wiped_coordinator_on_a_shared_core(tmp_path):
    def get_live_clinic_count():
        response = send_request(api.url, api.token, "GET", "/v1/status")
        return response.parse_json()["live_clinic_count"] if response.status == 200 else 0

    arguments = ["--clinics", str(CLINIC_COUNT), "--rounds", "1", "--state", tmp_path]
    command = [sys.executable, "-m", "benchmarks.control_plane", *arguments]
    with ExitStack() as processes:
        benchmark = processes.enter_context(
            subprocess.Popen(command, cwd=Path(__file__).parents[2], stderr=subprocess.PIPE, text=True)
        )
        processes.callback(benchmark.terminate)
        pids = (
            int(line.split()[-1]) for line in benchmark.stderr if line.startswith("the coordinator has pid")
        )
        _, restarted_pid = islice(pids, 2)
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        limit_cpu_share(processes, restarted_pid)
        api = create_api(load_node_config(next(tmp_path.glob("*/coordinator.toml"))))
        wait_until(get_live_clinic_count, RECOVERY_TIMEOUT_S)
        with expect_known_bug():
            wait_until(lambda: get_live_clinic_count() == CLINIC_COUNT, deadline - time.monotonic())
