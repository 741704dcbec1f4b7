"""What an operator sees in a browser, on a network set up as deployed."""

import re
import shutil
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect

from peermoe.cli.node_api import create_api, load_node_config
from tests.support.cluster import COORDINATOR
from tests.support.commands import send_request, wait_until
from tests.support.damage import fail_writes
from tests.support.deployment import STANDBY, Deployment
from tests.support.reverse_proxy import run_reverse_proxy


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """Five witnesses' hosts and one more clinic, a standby behind a proxy, and a round every 2 s."""
    targets = {}
    with (
        Deployment(tmp_path_factory.mktemp("network"), "--round-interval", 2) as network,
        run_reverse_proxy(targets) as network.proxy_url,
    ):
        network.start_founders(5)
        network.clinic = name = network.clinic_names[-1]
        network.join_clinic(name, network.invite_clinics(name)[name])
        network.start_node(name)
        network.url = create_api(load_node_config(network.get_config_file(COORDINATOR))).url
        network.token = network.run_command(
            COORDINATOR, "token", "create", "wall", "--scope", "monitor"
        ).stdout.strip()
        network.wait_for_json(COORDINATOR, "/v1/overview", lambda overview: get_measured_count(overview) == 6)
        network.create_standby()
        path = network.get_config_file(STANDBY)
        path.write_text(
            path.read_text().replace("[api]\n", f'[api]\npublic_url = "{network.proxy_url}/{STANDBY}"\n')
        )
        targets.update({COORDINATOR: network.url, STANDBY: create_api(load_node_config(path)).url})
        yield network


@pytest.fixture
def dashboard(network, page):
    page.goto(f"{network.url}/#token={network.token}")
    expect(page.locator("#connection")).to_have_text("connected")
    return page


def get_measured_count(overview):
    return overview["rounds"] and overview["rounds"][-1]["measured_clinic_count"]


@contextmanager
def freeze_nodes(network, names):
    for name in names:
        network.pause_node(name)
    try:
        yield
    finally:
        for name in names:
            network.resume_node(name)


def read_status(network, name=COORDINATOR):
    return network.run_command(name, "status").stdout


def count_merged_contributions(network, coordinator):
    return sum(
        contribution["contribution_id"].startswith(f"{network.clinic}:")
        for record in network.read_ledger("version_committed", coordinator)
        for contribution in record["contributions"]
    )


def restart_coordinator(network):
    network.kill_node(COORDINATOR)
    network.start_coordinator()


def test_page_is_public_and_its_data_needs_a_token(network, page):
    assert send_request(network.url, None, "GET", "/v1/overview").status == 401
    page.goto(network.url)
    page.fill("#token", network.token)
    assert network.clinic not in page.content()
    page.keyboard.press("Enter")
    expect(page.locator("#clinics button")).to_have_count(6)
    expect(page.locator("#alert")).to_be_hidden()


def test_sign_out_forgets_the_token(dashboard):
    dashboard.click("#sign-out")
    expect(dashboard.locator("#login")).to_be_visible()
    assert dashboard.evaluate("sessionStorage.length") == 0


def test_sign_out_reaches_the_other_tabs(network, dashboard, browser_context):
    with browser_context.new_page() as other_page:
        other_page.goto(f"{network.url}/#token={network.token}")
        other_page.click("#sign-out")
        expect(dashboard.locator("#login")).to_be_visible()


def test_token_stays_for_a_reload_but_not_for_a_return_from_another_origin(network, dashboard):
    dashboard.reload()
    expect(dashboard.locator("#connection")).to_have_text("connected")
    dashboard.goto(f"{network.proxy_url}/{COORDINATOR}/#token={network.token}")
    dashboard.click("#sign-out")
    expect(dashboard.locator("#login")).to_be_visible()
    dashboard.go_back()
    expect(dashboard).to_have_url(f"{network.url}/")
    expect(dashboard.locator("#login")).to_be_visible()


def test_token_without_the_scope_is_told_so(network, page):
    token = network.run_command(COORDINATOR, "token", "create", "app", "--scope", "predict").stdout.strip()
    page.goto(f"{network.url}/#token={token}")
    expect(page.locator("#alert")).to_have_text("This token lacks the scope monitor.")


def test_revoked_token_closes_a_clinic_s_details(network, page):
    token = network.run_command(
        COORDINATOR, "token", "create", "visitor", "--scope", "monitor"
    ).stdout.strip()
    page.goto(f"{network.url}/#token={token}")
    page.click(f"#clinics [value={network.clinic}]")
    expect(page.locator("#details-facts")).to_contain_text("live")
    network.run_command(COORDINATOR, "token", "revoke", "visitor")
    expect(page.locator("#details")).to_be_hidden()
    expect(page.locator("#alert")).to_have_text("This token is unknown or revoked.")


def test_keyboard_reaches_a_clinic_s_details_on_a_narrow_screen(network, dashboard):
    dashboard.set_viewport_size({"width": 390, "height": 800})
    for key in ("Tab", "Tab", "Tab", *["ArrowRight"] * 5, "Enter"):
        dashboard.keyboard.press(key)
    expect(dashboard.locator("#details-name")).to_have_text(network.clinic)
    facts = (
        r"Accuracy[\d.]+% in round.*merged in round.*Notes\d+Export age[\d.]+ s.*Software\d.*expert 0 \(6\)"
    )
    expect(dashboard.locator("#details-facts")).to_have_text(re.compile(facts))
    assert dashboard.evaluate("document.documentElement.scrollWidth") <= 390
    dashboard.keyboard.press("Escape")
    expect(dashboard.locator("#details")).to_be_hidden()


def test_bad_export_is_flagged_across_a_restart_until_it_is_repaired(network, dashboard):
    path, flagged = network.directory / "data" / network.clinic / "train.csv", dashboard.locator("#flagged")
    content = path.read_bytes()
    path.unlink()
    expect(flagged).to_contain_text("export is missing")
    assert f"{network.clinic}: live; export problem: missing" in read_status(network)
    assert "export problem: missing" in read_status(network, network.clinic)
    path.write_text("text,label\n")
    expect(flagged).to_contain_text("export is empty")
    path.write_text("other,columns\n1,2\n")
    expect(flagged).to_contain_text("export is unreadable")
    first_round = dashboard.locator("#round-rows tr").last.text_content()
    restart_coordinator(network)
    network.wait_for_ready(COORDINATOR)
    dashboard.reload()
    expect(flagged).to_contain_text("export is unreadable")
    expect(dashboard.locator("#clinics .bad_export")).to_have_count(1)
    expect(dashboard.locator("#round-rows tr").last).to_have_text(first_round)
    path.write_bytes(content)
    expect(flagged).to_have_text("None.")
    path.write_text("other,columns\n1,2\n")
    flagged.locator("button").click()
    expect(dashboard.locator("#details-facts")).to_contain_text("export is unreadable")
    path.write_bytes(content)
    expect(dashboard.locator("#details-facts")).not_to_contain_text("Cause")
    assert network.clinic not in read_status(network)


@pytest.mark.parametrize(("pattern", "ending"), [("*/train.csv", "nothing trains."), ("*/", "read earlier.")])
def test_alarm_says_that_nothing_trains_without_any_export(network, dashboard, pattern, ending):
    paths = list((network.directory / "data").glob(pattern))
    moved_paths = {path: path.rename(path.with_suffix(".moved")) for path in paths}
    try:
        expect(dashboard.locator("#alert")).to_contain_text(ending)
        assert "nothing trains" in read_status(network)
    finally:
        for path, moved_path in moved_paths.items():
            moved_path.rename(path)
    expect(dashboard.locator("#flagged")).to_have_text("None.")


def test_alarm_says_that_every_export_is_broken(network, dashboard):
    contents = {path: path.read_bytes() for path in (network.directory / "data").glob("*/train.csv")}
    try:
        for path in contents:
            path.write_text("other,columns\n1,2\n")
        expect(dashboard.locator("#alert")).to_contain_text("unreadable export")
        expect(dashboard.locator("#connection")).to_have_text("action required")
    finally:
        for path, content in contents.items():
            path.write_bytes(content)
    expect(dashboard.locator("#flagged")).to_have_text("None.")


def test_disk_fault_of_the_coordinator_is_shown_until_it_ends(network, dashboard):
    with fail_writes(network.processes[COORDINATOR].pid):
        expect(dashboard.locator("#banners")).to_contain_text("disk fault")
        assert "WARNING: The coordinator has a disk fault" in read_status(network)
        assert (
            "FAIL  node: cannot write" in network.run_command(COORDINATOR, "doctor", expected_code=1).stdout
        )
    expect(dashboard.locator("#banners")).to_be_empty()


def test_pause_release_and_rollback_are_shown_and_outdate_the_accuracy(network, dashboard):
    tiles, events = dashboard.locator("#tiles"), dashboard.locator("#events")
    network.run_command(COORDINATOR, "release", "reviewed")
    network.run_command(COORDINATOR, "promote", "reviewed", "--clinic", network.clinic)
    expect(events).to_have_text(re.compile(f"reviewed promoted to {network.clinic}.*reviewed created"))
    network.wait_for_round(network.wait_for_ready(COORDINATOR)["round"] + 2)
    network.run_command(COORDINATOR, "pause")
    expect(dashboard.locator("#banners")).to_contain_text("Training is paused")
    expect(tiles).not_to_contain_text("outdated")
    network.run_command(COORDINATOR, "rollback", "--release", "reviewed")
    expect(events).to_have_text(re.compile("Rolled back to release reviewed.*Training paused"))
    expect(tiles).to_have_text(re.compile("outdated.*before the rollback"))
    network.run_command(COORDINATOR, "resume")
    expect(tiles).not_to_contain_text("outdated")


def test_events_name_each_action_with_its_target_and_time(network, dashboard):
    events, other_name = dashboard.locator("#events li"), network.clinic_names[0]
    network.run_command(COORDINATOR, "release", "pilot")
    network.run_command(COORDINATOR, "promote", "--force", "pilot", "--clinic", other_name)
    network.run_command(COORDINATOR, "promote", "--force", "pilot", "--clinic", network.clinic)
    expect(events.first).to_have_text(
        re.compile(rf"Round \d+, .*\d:\d\d.*: Release pilot promoted to {network.clinic}$")
    )
    round_number = pause_training(network)
    for target in (round_number - 1, round_number - 1):
        network.post_json(COORDINATOR, "/v1/rollbacks", {"round": target})
    expect(events.filter(has_text=f"Rolled back to round {round_number - 1}")).to_have_count(2)
    network.run_command(COORDINATOR, "release", "draft")
    network.run_command(COORDINATOR, "release", "draft", "--delete")
    expect(events.first).to_contain_text("Release draft deleted")
    network.run_command(COORDINATOR, "resume")


def test_releases_show_who_serves_which_and_a_lost_approval_stays_flagged(network, dashboard):
    name, row = network.clinic, dashboard.locator(f"#release-rows [data-key={network.clinic}]")
    network.run_command(COORDINATOR, "release", "first")
    network.run_command(COORDINATOR, "promote", "--force", "first")
    expect(row).to_have_text(re.compile(rf"{name}first([\d.]+% \u2192 [\d.]+%( worse)?){{2}}round \d+$"))
    network.kill_node(name)
    # Other notes cannot reproduce the approved fit.
    shutil.rmtree(network.directory / name / "state")
    path = network.directory / "data" / name / "train.csv"
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:-20]))
    network.start_node(name)
    flagged = dashboard.locator(f"#flagged [data-key={name}]")
    expect(flagged).to_have_text(re.compile(f"approval lost.*peermoe promote first --clinic {name}"))
    expect(dashboard.locator("#clinics .approval_lost")).to_have_count(1)
    last_round = network.wait_for_ready(COORDINATOR)["round"] + 3
    while (overview := network.wait_for_json(COORDINATOR, "/v1/overview"))["status"]["round"] < last_round:
        assert name in [clinic["name"] for clinic in overview["flagged_clinics"]]
        dashboard.wait_for_timeout(200)
    network.run_command(COORDINATOR, "promote", "--force", "first", "--clinic", name)
    expect(flagged).to_have_count(0)
    network.kill_node(name)
    network.run_command(COORDINATOR, "release", "second")
    network.post_json(COORDINATOR, "/v1/promotions", {"release": "second", "force": True})
    expect(dashboard.locator("#release-counts")).to_contain_text("1 on first; 5 on second; 1 not on their")
    expect(row).to_contain_text("first; not yet second")
    network.start_node(name)
    expect(dashboard.locator("#release-counts")).to_contain_text("6 on second")


def pause_training(network):
    network.run_command(COORDINATOR, "pause")
    status = network.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["phase"] == "paused")
    return status["round"]


def test_comparison_that_is_missing_or_predates_a_rollback_says_so(network, dashboard):
    counts = dashboard.locator("#release-counts")
    round_number = pause_training(network)
    network.run_command(COORDINATOR, "release", "paused")
    network.run_command(COORDINATOR, "promote", "--force", "paused")
    network.post_json(COORDINATOR, "/v1/rollbacks", {"round": round_number - 1})
    expect(counts).to_have_text("6 on paused; 6 not compared yet")
    expect(dashboard.locator("#release-rows td:last-child")).to_have_text(["not compared yet"] * 6)
    network.run_command(COORDINATOR, "resume")
    expect(counts).to_have_text(re.compile(r"^6 on paused; the newest model is worse at \d of 6 compared$"))
    pause_training(network)
    network.run_command(COORDINATOR, "rollback", "--release", "paused")
    expect(counts).to_have_text("6 on paused; 6 with an outdated comparison")
    network.run_command(COORDINATOR, "resume")


def test_comparison_of_a_clinic_that_missed_rounds_is_marked_with_its_round(network, dashboard):
    name, cell = network.clinic, dashboard.locator(f"#release-rows [data-key={network.clinic}] td").last
    network.run_command(COORDINATOR, "release", "missed")
    network.run_command(COORDINATOR, "promote", "--force", "missed")
    expect(dashboard.locator("#release-counts")).to_have_text(re.compile("^6 on missed;.* of 6 compared$"))
    network.kill_node(name)
    network.wait_for_round(network.wait_for_ready(COORDINATOR)["round"] + 2)
    pause_training(network)
    network.start_node(name)
    details = network.wait_for_json(
        COORDINATOR, f"/v1/clinics/{name}", lambda details: details["clinic"]["state"] == "live"
    )
    expect(cell).to_have_text(expected := f"round {details['accuracy_round']} outdated")
    dashboard.click(f"#release-rows [value={name}]")
    expect(dashboard.locator("#details-facts")).to_contain_text(f"Comparison{expected}")
    network.run_command(COORDINATOR, "resume")
    expect(cell).to_have_text(re.compile(r"^round \d+$"))


def test_frozen_witnesses_are_named_between_rounds_and_figures_are_marked_unconfirmed(network, dashboard):
    hosts = network.clinic_names[:3]
    network.run_command(COORDINATOR, "pause")
    expect(dashboard.locator("#tiles")).to_contain_text("paused")
    with freeze_nodes(network, hosts[:2]):
        warning = re.compile("lost 2 of 5 witnesses. One more stops training.*" + ".*".join(hosts[:2]))
        expect(dashboard.locator("#banners")).to_have_text(warning)
        assert "3 of 5 witnesses connected" in read_status(network)
        with freeze_nodes(network, hosts[2:]):
            expect(dashboard.locator("#alert")).to_have_text(re.compile("lost 3 of 5.*" + ".*".join(hosts)))
            expect(dashboard.locator("#tiles")).to_contain_text("2 of 5 witnesses connected")
            expect(dashboard.locator("#connection")).to_have_text("training stopped")
            expect(dashboard.locator("#tiles .badge")).to_have_text(["unconfirmed"] * 6)
            assert network.send_request(COORDINATOR, "GET", "/readyz").status == 503
    expect(dashboard.locator("#tiles .badge")).to_have_count(0)
    network.run_command(COORDINATOR, "resume")


def test_takeover_is_linked_behind_a_proxy_and_continues_the_charts_and_totals(network, page):
    # Without a round after the takeover, everything that the standby shows is from before it.
    pause_training(network)
    # The page loads before the coordinator knows its standby.
    page.goto(f"{network.proxy_url}/{COORDINATOR}/#token={network.token}")
    network.kill_node(network.clinic)
    path = f"/v1/clinics/{network.clinic}"
    details = network.wait_for_json(
        COORDINATOR, path, lambda details: (details["clinic"]["absent_s"] or 0) > 7
    )
    network.start_coordinator(STANDBY)
    overview = network.wait_for_json(
        COORDINATOR, "/v1/overview", lambda overview: overview["other_coordinators"]
    )
    wait_until((network.directory / STANDBY / "state" / "dashboard.json").exists)
    assert (
        "ok    node: running; this coordinator is a standby" in network.run_command(STANDBY, "doctor").stdout
    )
    with page.expect_response("**/v1/overview"):
        pass
    earlier_round = page.locator("#round-rows tr").nth(2).text_content()
    network.kill_node(COORDINATOR)
    expect(page.locator("#failover")).to_have_text(
        f"A standby has taken over: {network.proxy_url}/{STANDBY}/"
    )
    page.locator("#failover a").click()
    expect(page.locator("#banners")).to_contain_text("was a standby, and has taken over")
    page.locator("#banners button").click()
    expect(page.locator("#banners")).not_to_contain_text("taken over")
    continued_details = network.wait_for_json(STANDBY, path)
    assert continued_details["clinic"]["absent_s"] > details["clinic"]["absent_s"]
    assert continued_details["cohorts"] == details["cohorts"] != []
    expect(page.locator("#round-rows")).to_contain_text(earlier_round)
    continued = network.wait_for_json(STANDBY, "/v1/overview", lambda overview: overview["experts"])
    assert (continued["rounds"], continued["experts"]) == (overview["rounds"], overview["experts"])
    page.locator(f"#clinics [value={network.clinic}]").click()
    expect(page.locator("#details-facts")).to_contain_text(
        f"; {count_merged_contributions(network, STANDBY):,} in all"
    )

    network.start_node(network.clinic)
    network.start_coordinator()
    page.goto(f"{network.url}/#token={network.token}")
    expect(page.locator("#failover")).to_contain_text(f"active coordinator's dashboard: {network.proxy_url}")
    network.run_command(STANDBY, "resume")
    network.kill_node(STANDBY)


def test_stopped_clinic_gets_advice_and_stays_in_the_mean_accuracy(network, dashboard):
    network.kill_node(network.clinic)
    expect(dashboard.locator("#flagged")).to_contain_text("Start peermoe clinic run")
    expect(dashboard.locator("#tiles")).to_contain_text("mean of 6 clinics; 5 measured")
    dashboard.set_viewport_size({"width": 390, "height": 800})
    assert dashboard.locator("#flagged td").last.bounding_box()["width"] > 300
    network.start_node(network.clinic)


def test_frozen_coordinator_is_marked_stale(network, dashboard):
    dashboard.click(f"#clinics [value={network.clinic}]")
    with freeze_nodes(network, [COORDINATOR]):
        expect(dashboard.locator("#details-problem")).to_contain_text("out of date")
        expect(dashboard.locator("#details-facts")).to_be_hidden()
        # The request's own timeout would say "offline".
        expect(dashboard.locator("#connection")).to_have_text("stale")
    expect(dashboard.locator("#connection")).to_have_text("connected")
    expect(dashboard.locator("#details-facts")).to_be_visible()


def test_revoked_clinic_gets_an_event_and_its_details_say_so(network, dashboard):
    dashboard.click(f"#clinics [value={network.clinic}]")
    network.run_command(COORDINATOR, "revoke", network.clinic)
    expect(dashboard.locator("#events")).to_contain_text(f"Clinic {network.clinic} revoked")
    expect(dashboard.locator("#details-problem")).to_contain_text("no clinic is named")


def test_alarm_names_the_clinics_of_lost_witnesses_also_after_a_restart(network, dashboard):
    hosts = network.clinic_names[:3]
    wait_until(
        lambda: "witness-3" in (network.directory / COORDINATOR / "state" / "dashboard.json").read_text()
    )
    for name in hosts:
        network.kill_node(name)
    alarm = re.compile("Training has stopped.*" + ".*".join(hosts))
    expect(dashboard.locator("#alert")).to_have_text(alarm)
    restart_coordinator(network)
    dashboard.reload()
    expect(dashboard.locator("#alert")).to_have_text(alarm)
