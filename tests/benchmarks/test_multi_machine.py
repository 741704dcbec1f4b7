"""The multi-machine harness, with loopback addresses as hosts."""

import json
import subprocess
import sys
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import pytest

pytest.importorskip("psutil")

from benchmarks.multi_machine.provision import place_nodes
from peermoe.data.links import assign_links
from peermoe.testing.cluster.addresses import list_addresses, reserve_blocks
from peermoe.testing.cluster.options import ClinicInput

REPOSITORY = Path(__file__).parents[2]
HARNESS = [sys.executable, "-m", "benchmarks.multi_machine"]


def run_command(*arguments):
    return subprocess.run(list(map(str, arguments)), cwd=REPOSITORY, capture_output=True, text=True)


def test_every_host_gets_the_same_mix_of_links():
    links = assign_links("reference", 1000, seed=0)
    clinics = [ClinicInput(f"clinic-{index}", link) for index, link in enumerate(links)]
    placements = place_nodes(clinics, "server", [f"host-{index}" for index in range(50)], 12000)
    counts = Counter((placements[clinic.name].host, clinic.link) for clinic in clinics)
    assert len(counts) == 50 * 5
    assert {(link.uplink_mbps, link.inbound, count) for (_, link), count in counts.items()} == {
        (1000, True, 2),
        (100, True, 5),
        (20, True, 3),
        (20, False, 5),
        (10, False, 5),
    }


def test_a_run_on_three_hosts_is_checked_and_reported(tmp_path):
    bundle, outputs, report_file = tmp_path / "bundle", tmp_path / "outputs", tmp_path / "report.json"
    with ExitStack() as resources:
        addresses = list_addresses(reserve_blocks(1, [], resources))
        hosts = [address.host for address in addresses[:3]]
        options = (
            f"--coordinator-host {hosts[0]} --clinic-hosts {hosts[1]},{hosts[2]} --clinics 8 "
            f"--first-port {addresses[0].port} --expert-size 16KB --round-interval 1"
        )
        result = run_command(*HARNESS, "provision", "--bundle", tmp_path / "original", *options.split())
        assert result.returncode == 0, result.stderr
        (tmp_path / "original").rename(bundle)
        for host in hosts:
            paths = ["--bundle", bundle, "--state", tmp_path / host, "--output", outputs / host]
            process = resources.enter_context(
                subprocess.Popen([*HARNESS, "host", "--host", host, *paths], cwd=REPOSITORY)
            )
            resources.callback(process.terminate)
        options = "--disposable --duration 5 --readers 1 --contributors 1 --seed 1"
        result = run_command(
            sys.executable, "-m", "peermoe", "check", "--cluster", bundle / "cluster.json", *options.split()
        )
        assert result.returncode == 0, result.stdout + result.stderr

    collect = [*HARNESS, "collect", "--bundle", bundle, "--outputs"]
    result = run_command(*collect, outputs, "--report", report_file)
    assert result.returncode == 0, result.stderr
    report = json.loads(report_file.read_text())
    assert report["rounds"][0]["measured_clinic_count"] == 8
    assert report["rounds"][0]["merged_contribution_count"] > 0
    assert sorted(len(host["nodes"]) for host in report["hosts"]) == [1, 4, 4]
    assert (
        f"no record of the hosts {hosts[1]}, {hosts[2]}" in run_command(*collect, outputs / hosts[0]).stderr
    )
