import asyncio
import json
import os
import shutil
import subprocess

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from peermoe.coordinator.dashboard.overview import summarise_round
from peermoe.coordinator.dashboard.routes import Dashboard
from peermoe.protocol import reports
from tests.support.commands import send_request

MARKUP = '"><img src=x id=injected>'
requires_browser = pytest.mark.skipif(not shutil.which("chromium"), reason="chromium is not on PATH")


def render_page(url, profile_directory):
    """Return the page's DOM after its first poll."""
    command = [
        "chromium",
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        f"--user-data-dir={profile_directory}",
        "--virtual-time-budget=1000",
        "--dump-dom",
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
        url,
    ]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=True).stdout


def create_result(round_number, clinic_count):
    clinics = {
        f"clinic-{index}": reports.ClinicResult(
            contribution_count=2, included_count=2, done_s=index + 1.0, accuracy=0.75, upload_bytes=1000
        )
        for index in range(clinic_count)
    }
    clinics["paused"] = reports.ClinicResult(contribution_count=2)
    lineages = [reports.LineageResult(expert=3, lineage=3, deferral=MARKUP, clipped={"paused:3:1": 0.25})]
    return reports.RoundResult(
        round=round_number, opened_at=0, duration_s=9, training=True, clinics=clinics, lineages=lineages
    )


def create_clinic(name, state="live", last_problem=None):
    return reports.ClinicView(
        name=name,
        state=state,
        absent_s=None if state == "live" else 12.0,
        inbound=True,
        uplink_mbps=10,
        downlink_mbps=25,
        held_blob_count=0,
        last_problem=last_problem,
        last_problem_round=last_problem and 7,
    )


@pytest.fixture
async def large_fleet_client():
    counts = dict.fromkeys(reports.Status.__struct_fields__, 1200)
    status = reports.Status(**counts | {"phase": "saving", "detail": MARKUP, "connected_witnesses": []})
    clinics = [create_clinic(f"clinic-{index}") for index in range(1199)]
    clinics.append(create_clinic(MARKUP, "unresponsive", f"bad_export: {MARKUP}"))
    fields = {"expert": 3, "digest": "", "holders": (), "unmerged_count": 1, "oldest_retained_round": 0}
    lineages = [
        reports.LineageView(**fields, lineage=lineage, version=lineage, user_count=user_count)
        for lineage, user_count in ((3, 200), (64, 500))
    ]

    async def build_fleet():
        return reports.FleetView(
            clinics=clinics, lineages=lineages, under_replicated=[MARKUP], problem_counts={MARKUP: 1}
        )

    application = web.Application()
    results = [create_result(number, 1199) for number in range(1, 65)]
    application.add_routes(Dashboard(results, lambda: status, build_fleet).list_routes())
    async with TestClient(TestServer(application)) as client:
        yield client


def test_round_summary_counts_an_unfinished_clinic_apart_from_the_percentiles():
    summary = summarise_round(create_result(1, 199))
    assert (summary.p50_s, summary.p99_s, summary.unfinished_clinic_count) == (100, 198, 1)
    assert (summary.inclusion_rate, summary.accuracy, summary.peer_bytes) == (0.995, 0.75, 199_000)
    assert summary.notices[1] == "contribution paused:3:1 clipped to 25% of its norm"


async def test_overview_of_1200_clinics_and_64_rounds_is_small(large_fleet_client):
    body = await (await large_fleet_client.get("/v1/overview")).read()
    overview = json.loads(body)
    assert len(body) < 40_000
    assert (len(overview["rounds"]), len(overview["live_clinics"])) == (64, 1199)
    assert overview["experts"] == [
        {"expert": 3, "version": 64, "cohort_sizes": [500, 200], "unmerged_count": 2}
    ]


@requires_browser
async def test_browser_draws_every_clinic_and_renders_markup_as_text(large_fleet_client, tmp_path):
    page = await asyncio.to_thread(render_page, str(large_fleet_client.make_url("/")), tmp_path)
    assert page.count('<i class="live"') == 1199
    assert '<td>"&gt;&lt;img src=x id=injected&gt;</td>' in page and "answers no probe" in page
    assert '<img src="x"' not in page and "NaN" not in page
    assert "cohorts of 500, 200 clinics" in page and "<strong>75%</strong>" in page


@requires_browser
def test_page_is_public_and_its_data_needs_the_token(start_cluster, tmp_path):
    cluster = start_cluster("--rounds", "2", "--keep-running")
    cluster.wait_for_report()
    url, token = cluster.manifest.coordinator.api_url, cluster.manifest.token
    assert [send_request(url, value, "GET", "/").status for value in (None, token)] == [200, 200]
    assert [send_request(url, value, "GET", "/v1/overview").status for value in (None, token)] == [401, 200]
    assert token not in cluster.output_file.read_text()

    page = render_page(f"{url}/", tmp_path / "without-token")
    assert '<form id="login" class="card">' in page and cluster.clinic_names[0] not in page

    absent_name = next(name for name in cluster.clinic_names if name not in cluster.witness_host_names)
    cluster.kill_nodes(absent_name)
    cluster.wait_for_json("coordinator", "/v1/status", lambda status: status["live_clinic_count"] == 5)
    page = render_page(f"{url}/#token={token}", tmp_path / "with-token")
    assert f'<td>{absent_name}</td><td><span class="badge disconnected">' in page
    assert "round 2, p99" in page and "5 live" in page and "NaN" not in page
