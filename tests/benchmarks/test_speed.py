"""The speed benchmarks' harness, with loopback addresses as machines."""

import dataclasses
import json
import math
import os
import subprocess
import sys
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from subprocess import PIPE

import pytest
from msgspec.structs import replace

pytest.importorskip("psutil")

from benchmarks.speed.activity import accumulate_activities
from benchmarks.speed.analysis import Run
from benchmarks.speed.driver import read_ledger
from benchmarks.speed.monitor import sample_node
from benchmarks.speed.notes import append_notes, write_notes
from benchmarks.speed.plan import LOCAL_HOST, Plan
from benchmarks.speed.presets import PRESETS
from benchmarks.speed.real_notes import DividedNotes
from benchmarks.speed.records import HostRecord, Merge, NodeRecord, Probe, VersionSample
from peermoe.data.links import Link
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
    counts = Counter(
        (host, dataclasses.replace(links[name], domain=None)) for name, host in plan.place_clinics().items()
    )
    assert len(counts) == 50 * 5
    assert {(link.uplink_mbps, link.inbound, count) for (_, link), count in counts.items()} == {
        (1000, True, 2),
        (100, True, 5),
        (20, True, 3),
        (20, False, 5),
        (10, False, 5),
    }


def create_run(nodes, merges, faults=()):
    """Round 7 opens at time 100 and closes at time 120."""
    server = HostRecord(host="", processor="", core_count=1, congestion_control="", started_at=0)
    server.round_openings[7], server.round_closings[7], server.merges = 100, 120, merges
    report = Report(full_model_exchange_bytes=0, clinic_count=len(nodes), encoding="", faults=list(faults))
    workload = Workload(links=nodes, server_mbps=None, contribution_bytes=0, default_contribution_count=0)
    return Run(None, workload, report, [], server, nodes)


def test_outside_times_follow_each_clinics_lineage_and_omit_paused_clinics():
    initial = VersionSample(0, [(0, 0, 0), (1, 1, 0)])
    served = {
        "author": [initial, VersionSample(102, [(0, 0, 1)]), VersionSample(104, [(1, 1, 3)])],
        "other lineage": [initial, VersionSample(50, [(1, 64, 1)]), VersionSample(103, [(0, 0, 1)])],
        "stuck": [initial],
        "paused": [initial, VersionSample(130, [(0, 0, 1), (1, 1, 3)])],
        "paused after the close": [initial],
    }
    run = create_run(
        {name: NodeRecord(served=served[name]) for name in served},
        [Merge(7, 0, 0, 1, [], ["author", "paused"]), Merge(7, 1, 1, 2, [], ["stuck"])],
        [
            FaultEvent(action="pause", node="paused", started_at=110, ended_at=129),
            FaultEvent(action="pause", node="paused after the close", started_at=125),
        ],
    )
    expected = {"author": 4, "other lineage": 3, "stuck": math.inf, "paused after the close": 25}
    assert run.times[7].current == expected
    assert run.times[7].done == {"author": 2, "stuck": math.inf}


def test_a_merge_is_awaited_only_from_the_authors_that_the_ledger_assigns_to_its_lineage(tmp_path):
    names = ["stayed", "moved", "returned"]
    merge = {"round": 7, "expert": 1, "lineage": 1, "version": 4, "holders": []}
    contributions = [{"contribution_id": name, "coefficient": 1} for name in names]
    records = [
        *({"type": "contribution_saved", "contribution_id": name, "clinic": name} for name in names),
        {"type": "clinics_moved", "expert": 1, "lineage": 64, "clinics": ["moved", "returned"]},
        {"type": "clinics_moved", "expert": 1, "lineage": 1, "clinics": ["returned"]},
        {"type": "clinics_moved", "expert": 2, "lineage": 65, "clinics": ["stayed"]},
        {"type": "version_committed", "contributions": contributions, **merge},
    ]
    (tmp_path / "history.jsonl").write_text(json.dumps({"new_records": records}))
    run = create_run({name: NodeRecord(served=[VersionSample(0, [(1, 1, 0)])]) for name in names}, [])
    read_ledger(tmp_path, run.server)
    assert run.times[7].done == {"stayed": math.inf, "returned": math.inf}


def test_slow_predictions_in_the_sample_delay_every_clinic():
    served = [VersionSample(0, [(0, 0, 0), (1, 1, 0)]), VersionSample(102, [(0, 0, 1), (1, 1, 1)])]
    probes = [Probe(0, 1, 0.2, confirmed_at=103, retry_s=0.5), Probe(1, 1, 0.2, confirmed_at=109, retry_s=1)]
    nodes = {"probed": NodeRecord(served=served, probes=probes), "other": NodeRecord(served=served)}
    run = create_run(nodes, [Merge(7, 0, 0, 1, [], list(nodes)), Merge(7, 1, 1, 1, [], [])])
    assert run.times[7] == tuple(dict.fromkeys(nodes, time_s) for time_s in (2.5, 9, 2))


def test_every_export_grows_by_one_percent_and_the_hospital_is_large(tmp_path):
    preset = replace(PRESETS["full-size"], clinic_count=20, hospital_note_count=6000)
    plan = Plan(name="", preset=preset, seed=0, created_at=0, hosts=[], first_port=0)
    write_notes(plan, LOCAL_HOST, tmp_path, tmp_path)
    hot_clinic_count = 0
    for name in plan.list_links():
        export = tmp_path / "data" / name / "train.csv"
        note_count = export.read_text().count("\n") - 1
        assert (note_count == 6000) == (name == plan.find_large_hospital())
        hot_clinic_count += export.read_text().count("M c/o chest pain since this morning") > note_count / 10
        append_notes(tmp_path, name, preset.last_round)
        assert export.read_text().count("\n") - 1 == note_count + math.ceil(note_count / 100)
    assert hot_clinic_count == 14


def test_divided_notes_are_consecutive_and_every_second_clinic_swaps_two_labels():
    notes = DividedNotes([(str(index), "aaaabbbccd"[index % 10]) for index in range(20)], clinic_count=2)
    assert [label for _, label in sorted(notes.select_rows(0, 10))] == list("aaaabbbccd")
    assert sorted(notes.select_rows(1, 10)) == list(zip(map(str, range(10, 20)), "aaaacccbbd", strict=True))


def test_an_interval_is_divided_into_computing_sending_disk_and_waiting():
    # 1,000 kB take 0.8 s of the uplink, and 0.2 s of the downlink.
    activity = [(9, 9, 9, 1), (500, 1000, 0, 1), (100, 0, 1000, 1), (100, 0, 0, 0)]
    run = create_run({"clinic": NodeRecord(activity=activity)}, [])
    run = dataclasses.replace(
        run, workload=dataclasses.replace(run.workload, links={"clinic": Link(10, 40, False)})
    )
    assert accumulate_activities(run, "clinic", [0, 1, 2, 3])[:, -1] == pytest.approx([0.7, 0.7, 0.7, 0.9])


def test_a_nodes_memory_includes_its_subprocess():
    child = "import sys; data = b'x' * 100_000_000; print(flush=True); sys.stdin.read()"
    parent = f"import subprocess, sys; subprocess.run([sys.executable, '-c', {child!r}])"
    with subprocess.Popen([sys.executable, "-c", parent], stdin=PIPE, stdout=PIPE) as process:
        process.stdout.readline()
        sample_node(process.pid, record := NodeRecord())
    assert record.process_count == 2
    assert 100e6 < record.peak_anonymous_bytes < 150e6


@pytest.mark.skipif(not os.access("/dev/net/tun", os.R_OK | os.W_OK), reason="needs /dev/net/tun")
def test_a_run_on_three_hosts_is_checked_and_reported(tmp_path):
    bundle, outputs, report_file = tmp_path / "bundle", tmp_path / "outputs", tmp_path / "report.json"
    with ExitStack() as resources:
        addresses = list_addresses(reserve_blocks(1, [], resources))
        hosts = [address.host for address in addresses[:3]]
        options = (
            f"--hosts {','.join(hosts)} --first-port {addresses[0].port} --clinics 6 --rounds 1 "
            "--model synthetic --expert-size 16KB --paused-fraction 0 --gap 1 --hospital-notes 0"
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
    assert result.stdout.endswith("does not count:\n  the run has 1 counted rounds; expected at least 25\n")
    assert result.returncode == 1
    report = json.loads(report_file.read_text())
    assert (report["links"], report["rounds"][2]["measured_clinic_count"]) == ("emulated", 6)
    assert report["rounds"][2]["merged_contribution_count"] > 0
    result = run_harness("collect", "--bundle", bundle, "--outputs", outputs / hosts[0])
    assert f"no record of the hosts {hosts[1]}, {hosts[2]}" in result.stderr
