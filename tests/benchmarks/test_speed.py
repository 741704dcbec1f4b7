"""The speed benchmarks' harness, with loopback addresses as machines."""

import json
import os
import subprocess
import sys
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import pytest

pytest.importorskip("psutil")

from benchmarks.speed.analysis import Run
from benchmarks.speed.plan import Plan
from benchmarks.speed.presets import PRESETS
from benchmarks.speed.records import HostRecord, Merge, NodeRecord, VersionSample
from peermoe.testing.cluster.addresses import list_addresses, reserve_blocks
from peermoe.testing.cluster.report import FaultEvent, Report, Workload

REPOSITORY = Path(__file__).parents[2]
HARNESS = [sys.executable, "-m", "benchmarks.speed"]


def run_harness(*arguments):
    return subprocess.run([*HARNESS, *map(str, arguments)], cwd=REPOSITORY, capture_output=True, text=True)


def test_every_host_gets_the_same_mix_of_links():
    hosts = ["server", *(f"host-{index}" for index in range(50))]
    plan = Plan(name="", preset=PRESETS["full-size"], seed=0, created_at=0, hosts=hosts, first_port=0)
    links = plan.list_links()
    counts = Counter((host, links[name]) for name, host in plan.place_clinics().items())
    assert len(counts) == 50 * 5
    assert {(link.uplink_mbps, link.inbound, count) for (_, link), count in counts.items()} == {
        (1000, True, 2),
        (100, True, 5),
        (20, True, 3),
        (20, False, 5),
        (10, False, 5),
    }


def test_outside_times_follow_each_clinics_lineage_and_omit_paused_clinics():
    initial = VersionSample(0, [(0, 0, 0), (1, 1, 0)])
    served = {
        "author": [initial, VersionSample(102, [(0, 0, 1)]), VersionSample(104, [(1, 1, 3)])],
        "other lineage": [initial, VersionSample(50, [(1, 64, 1)]), VersionSample(103, [(0, 0, 1)])],
        "stuck": [initial],
        "paused": [initial, VersionSample(130, [(0, 0, 1), (1, 1, 3)])],
    }
    server = HostRecord(host="", processor="", core_count=1, congestion_control="", started_at=0)
    server.round_openings[7] = 100
    server.merges += [Merge(7, 0, 0, 1, ["author", "paused"]), Merge(7, 1, 1, 2, ["stuck"])]
    pause = FaultEvent(action="pause", node="paused", started_at=110, ended_at=129)
    report = Report(full_model_exchange_bytes=0, clinic_count=4, encoding="", faults=[pause])
    workload = Workload(links=served, server_mbps=None, contribution_bytes=0, default_contribution_count=0)
    run = Run(None, workload, report, [], server, {name: NodeRecord(served=served[name]) for name in served})
    assert run.compute_current_times(7) == {"author": 4, "other lineage": 3, "stuck": float("inf")}
    assert run.compute_done_times(7) == {"author": 2, "stuck": float("inf")}


@pytest.mark.skipif(not os.access("/dev/net/tun", os.R_OK | os.W_OK), reason="needs /dev/net/tun")
def test_a_run_on_three_hosts_is_checked_and_reported(tmp_path):
    bundle, outputs, report_file = tmp_path / "bundle", tmp_path / "outputs", tmp_path / "report.json"
    with ExitStack() as resources:
        addresses = list_addresses(reserve_blocks(1, [], resources))
        hosts = [address.host for address in addresses[:3]]
        options = (
            f"--hosts {','.join(hosts)} --first-port {addresses[0].port} --clinics 6 --rounds 1 "
            "--model synthetic --expert-size 16KB --paused-fraction 0 --warm-up-rounds 2"
        )
        result = run_harness("run", "full-size", "--bundle", tmp_path / "original", *options.split())
        assert result.returncode == 0, result.stderr
        (tmp_path / "original").rename(bundle)
        processes = []
        for host in hosts:
            paths = ["--bundle", bundle, "--state", tmp_path / host, "--output", outputs / host]
            processes.append(subprocess.Popen([*HARNESS, "host", "--host", host, *paths], cwd=REPOSITORY))
            resources.enter_context(processes[-1])
            resources.callback(processes[-1].terminate)
        assert processes[0].wait() == 0

    result = run_harness("collect", "--bundle", bundle, "--outputs", outputs, "--report", report_file)
    assert result.stdout.endswith("does not count:\n  the run has 1 measured rounds; expected at least 10\n")
    assert result.returncode == 1
    report = json.loads(report_file.read_text())
    assert (report["links"], report["rounds"][2]["measured_clinic_count"]) == ("emulated", 6)
    assert report["rounds"][2]["merged_contribution_count"] > 0
    result = run_harness("collect", "--bundle", bundle, "--outputs", outputs / hosts[0])
    assert f"no record of the hosts {hosts[1]}, {hosts[2]}" in result.stderr
