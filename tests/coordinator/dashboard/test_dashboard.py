"""The dashboard's summaries, and the page at 1,200 clinics."""

import asyncio
import threading
from collections import Counter
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from playwright.sync_api import expect

from peermoe.coordinator.dashboard.history import History
from peermoe.coordinator.dashboard.mirror import HistoryMirror
from peermoe.coordinator.dashboard.overview import summarise_round
from peermoe.coordinator.dashboard.recorder import HistoryRecorder
from peermoe.coordinator.dashboard.routes import Dashboard
from peermoe.protocol import reports
from peermoe.protocol.control import Health
from peermoe.runtime.tasks import Signal
from tests.support.commands import send_request

MARKUP = '"><img src=x id=injected>'
# Returns the RGB values of a badge's background and text. A canvas blends the translucent background.
BADGE_COLOURS_SCRIPT = """([name, selector]) => {
  const [parent, badge] = [document.querySelector(selector), document.createElement("span")];
  parent.append(Object.assign(badge, { className: `badge ${name}` }));
  const [context, style] = [new OffscreenCanvas(1, 1).getContext("2d"), getComputedStyle(badge)];
  return [getComputedStyle(parent).backgroundColor, style.backgroundColor, style.color].map((colour) => {
    Object.assign(context, { fillStyle: colour }).fillRect(0, 0, 1, 1);
    return [...context.getImageData(0, 0, 1, 1).data].slice(0, 3);
  }).slice(1);
}"""


def compute_luminance(rgb):
    linear = [value / 3294.6 if value < 11 else ((value / 255 + 0.055) / 1.055) ** 2.4 for value in rgb]
    return 0.2126 * linear[0] + 0.7152 * linear[1] + 0.0722 * linear[2]


def create_result(round_number, clinic_count):
    clinics = {
        f"clinic-{index}": reports.ClinicResult(
            contribution_count=2, included_count=2, done_s=index + 1.0, accuracy=0.75, upload_bytes=1000
        )
        for index in range(clinic_count)
    }
    clinics["paused"] = reports.ClinicResult(contribution_count=2)
    lineages = [reports.LineageResult(expert=3, lineage=3, deferral=MARKUP, clipped={"paused:3:1": 0.25})]
    for index, result in enumerate(clinics.values()):
        rates = (0.2, 0.4) if index == 900 else (0.2, 0.2)
        result.comparison = reports.ChannelComparison("v1", (0.9 if index == 700 else 0.7, 0.75), rates)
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
def clinics():
    live = [create_clinic(f"clinic-{index}") for index in range(1199)]
    return [*live, create_clinic(MARKUP, "unresponsive", f"trainer_failed: {MARKUP}")]


@pytest.fixture
def large_fleet_url(tmp_path, clinics):
    counts = dict.fromkeys(reports.Status.__struct_fields__, 1200)
    status = reports.Status(
        **counts | {"phase": "saving", "detail": MARKUP, "connected_witnesses": [], "ledger_loss": ""}
    )
    fields = {"expert": 3, "digest": "", "holders": (), "unmerged_count": 1, "oldest_retained_round": 0}
    lineages = [
        reports.LineageView(**fields, lineage=lineage, version=lineage, user_count=user_count)
        for lineage, user_count in ((3, 200), (64, 500))
    ]

    async def build_fleet(timeout_s):
        return reports.FleetView(
            clinics=clinics, lineages=lineages, under_replicated=[MARKUP], problem_counts={}
        )

    results = [create_result(number, 1199) for number in range(1, 65)]
    view = SimpleNamespace(
        list_health=lambda: dict.fromkeys(clinic.name for clinic in clinics),
        count_lineage_users=dict,
        map_absences=dict,
        map_used_experts=dict,
        state=SimpleNamespace(epoch=1),
        problem_counts=Counter({MARKUP: 1}),
    )
    ledger = SimpleNamespace(changed=Signal(), mirror=HistoryMirror(), has_followed=False)
    service = SimpleNamespace(
        results=results,
        get_view=lambda: view,
        ledger=ledger,
        poll_witnesses=lambda: None,
        is_committing=lambda: False,
    )
    monitor = SimpleNamespace(
        list_absent_witnesses=list,
        build_status=lambda: status,
        build_fleet=build_fleet,
        build_clinic=lambda name, _: (create_clinic(name), []),
    )
    application = web.Application()
    application.add_routes(Dashboard(service, monitor, HistoryRecorder(service, tmp_path)).list_routes())
    # Playwright occupies this thread's event loop.
    loop, server = asyncio.new_event_loop(), TestServer(application)
    (thread := threading.Thread(target=loop.run_forever)).start()
    asyncio.run_coroutine_threadsafe(server.start_server(), loop).result()
    yield str(server.make_url(""))
    asyncio.run_coroutine_threadsafe(server.close(), loop).result()
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.close()


def test_round_summary_counts_an_unfinished_clinic_apart_from_the_percentiles():
    summary = summarise_round(create_result(1, 199))
    assert (summary.p50_s, summary.p99_s, summary.unfinished_clinic_count) == (100, 198, 1)
    assert (summary.inclusion_rate, summary.peer_bytes) == (0.995, 199_000)
    assert summary.notices[1] == "contribution paused:3:1 clipped to 25% of its norm"


def test_absence_of_the_least_accurate_clinic_does_not_raise_the_mean():
    history, first, second = History(), create_result(1, 4), create_result(2, 3)
    first.clinics["clinic-3"].accuracy = 0.35
    for result in (first, second):
        history.add_round(result, first.clinics)
    assert [item.accuracy for item in history.rounds] == pytest.approx([0.65, 0.65])
    assert [item.measured_clinic_count for item in history.rounds] == [4, 3]


def test_mean_accuracy_after_a_rollback_omits_earlier_measurements():
    history, first = History(), create_result(1, 4)
    first.clinics["clinic-3"].accuracy = 0.35
    history.add_round(first, first.clinics)
    history.rollback_round = 1
    history.add_round(create_result(2, 3), first.clinics)
    assert (history.rounds[-1].accuracy, history.rounds[-1].accuracy_clinic_count) == (0.75, 3)


def test_clinic_without_test_notes_leaves_the_mean_accuracy():
    history, first = History(), create_result(1, 4)
    first.clinics["clinic-3"].accuracy = 0.35
    history.add_round(first, first.clinics)
    history.set_health("clinic-3", Health("", has_test_notes=False))
    history.add_round(create_result(2, 3), first.clinics)
    assert (history.rounds[-1].accuracy, history.rounds[-1].accuracy_clinic_count) == (0.75, 3)


def test_clinics_with_a_worse_newest_model_or_another_release_are_listed_first(
    large_fleet_url, clinics, page
):
    for clinic in clinics[:-1]:
        clinic.promoted_release = clinic.served_release = "v1"
    clinics[999].promoted_release = "v2"
    page.goto(large_fleet_url)
    expect(page.locator("#release-counts")).to_have_text(
        "1,199 on v1; 1 not on their promoted release; the newest model is worse at 2 of 1,199 compared"
    )
    assert page.locator("#release-rows tr").all_text_contents()[:4] == [
        "clinic-999v1; not yet v270% \u2192 75%20% \u2192 20%round 64",
        "clinic-700v190% \u2192 75% worse20% \u2192 20%round 64",
        "clinic-900v170% \u2192 75%20% \u2192 40% worseround 64",
        "clinic-0v170% \u2192 75%20% \u2192 20%round 64",
    ]
    assert len(send_request(large_fleet_url, None, "GET", "/v1/overview").body) < 52_000


def test_narrow_releases_table_breaks_no_name(large_fleet_url, clinics, page):
    for clinic in clinics[:3]:
        clinic.promoted_release = clinic.served_release = "scheduled-2027-01-10"
    clinics[1].name = "riverside-community-hospital"
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(large_fleet_url)
    cells = page.locator("#release-rows td:nth-child(-n + 2)")
    expect(cells).to_have_count(6)
    assert max(cell.bounding_box()["height"] for cell in cells.all()) < 24
    assert page.locator("#releases .scrolling").evaluate("box => box.scrollWidth === box.clientWidth")


@pytest.mark.parametrize("scheme", ["light", "dark"])
def test_badges_have_a_contrast_of_at_least_4_5(large_fleet_url, page, scheme):
    page.emulate_media(color_scheme=scheme)
    page.goto(large_fleet_url)
    for name in ("", "live", "unresponsive", "disconnected", "never_connected", "bad_export", "leaving"):
        for parent in ("body", ".card"):
            darker, lighter = sorted(
                map(compute_luminance, page.evaluate(BADGE_COLOURS_SCRIPT, [name, parent]))
            )
            assert (lighter + 0.05) / (darker + 0.05) >= 4.5, name


def test_search_for_an_unknown_clinic_says_so(large_fleet_url, page):
    page.goto(large_fleet_url)
    page.fill("#find-name", "nowhere")
    page.keyboard.press("Enter")
    expect(page.locator("#find-result")).to_have_text("No clinic has this name.")


def test_overview_of_1200_clinics_and_64_rounds_is_small(large_fleet_url):
    response = send_request(large_fleet_url, None, "GET", "/v1/overview")
    body, overview = response.body, response.parse_json()
    assert len(body) < 40_000
    assert (len(overview["rounds"]), len(overview["live_clinics"])) == (64, 1199)
    assert overview["experts"] == [
        {"expert": 3, "version": 64, "cohort_sizes": [500, 200], "unmerged_count": 2}
    ]


def test_attention_table_keeps_the_focus_and_the_selection_while_rows_change(large_fleet_url, clinics, page):
    clinics[5] = create_clinic("clinic-5", "disconnected")
    page.goto(large_fleet_url)
    button = page.locator("#flagged button[value=clinic-5]").element_handle()
    button.focus()
    button.evaluate("button => getSelection().selectAllChildren(button.closest('tr').cells[3])")
    clinics[5].absent_s = 77.0
    # These sort before the focused row, and exceed the row limit.
    clinics[10:30] = [create_clinic(f"clinic-{index}", "disconnected") for index in range(10, 30)]
    expect(page.locator("#flagged")).to_contain_text("77 s")
    assert button.evaluate("button => button === document.activeElement")
    assert page.evaluate("String(getSelection())").startswith("No connection")
    page.keyboard.press("Enter")
    clinics[5].absent_s = 78.0
    expect(page.locator("#flagged")).to_contain_text("78 s")
    page.keyboard.press("Escape")
    assert button.evaluate("button => button === document.activeElement")


def test_narrow_attention_table_clips_no_row_and_counts_the_hidden_ones(large_fleet_url, clinics, page):
    for clinic in clinics[:11]:
        clinic.incompatible_columns = ("lactate",)
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(large_fleet_url)
    expect(page.locator("#more")).to_have_text("Show more (4 hidden)")
    page.locator("#more").press("Enter")
    expect(page.locator("#flagged button").nth(8)).to_be_focused()
    expect(page.locator("#flagged-count")).to_have_text("12 of 12 shown")
    expect(page.locator("#flagged tr").last).to_contain_text("not used: column lactate")
    row, card = (page.locator(selector).last.bounding_box() for selector in ("#flagged tr", ".two-thirds"))
    assert row["y"] + row["height"] < card["y"] + card["height"]
    assert page.evaluate("document.documentElement.scrollWidth") <= 390


def test_browser_draws_every_clinic_and_renders_markup_as_text(large_fleet_url, page):
    page.goto(large_fleet_url)
    expect(page.locator("#clinics .live")).to_have_count(1199, timeout=60_000)
    expect(page.locator("#flagged button")).to_have_text(MARKUP)
    expect(page.locator("#alert")).to_contain_text(MARKUP)
    expect(page.locator("#injected")).to_have_count(0)
    content = page.content()
    assert "NaN" not in content and "answers no probe" in content
    assert "cohorts of 500, 200 clinics" in content and "<strong>75%</strong>" in content
