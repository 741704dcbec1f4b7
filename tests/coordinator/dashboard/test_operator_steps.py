"""What an operator sees in a browser, on a network set up as deployed."""

import re
import signal

import pytest
from playwright.sync_api import expect

from peermoe.cli.node_api import create_api, load_node_config
from tests.support.cluster import COORDINATOR
from tests.support.commands import send_request, wait_until
from tests.support.deployment import Deployment

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """Five witnesses' hosts and one more clinic, with one round every two seconds."""
    with Deployment(tmp_path_factory.mktemp("network"), "--round-interval", 2) as network:
        network.start_founders(5)
        network.clinic = name = network.clinic_names[-1]
        network.join_clinic(name, network.invite_clinics(name)[name])
        network.start_node(name)
        network.url = create_api(load_node_config(network.get_config_file(COORDINATOR))).url
        network.token = network.run_command(
            COORDINATOR, "token", "create", "wall", "--scope", "monitor"
        ).stdout.strip()
        network.wait_for_json(COORDINATOR, "/v1/overview", lambda overview: get_measured_count(overview) == 6)
        yield network


@pytest.fixture
def dashboard(network, page):
    page.goto(f"{network.url}/#token={network.token}")
    expect(page.locator("#connection")).to_have_text("connected")
    return page


def get_measured_count(overview):
    return overview["rounds"] and overview["rounds"][-1]["measured_clinic_count"]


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


def test_keyboard_reaches_a_clinic_s_details_on_a_narrow_screen(network, dashboard):
    dashboard.set_viewport_size({"width": 390, "height": 800})
    for key in ("Tab", "Tab", *["ArrowRight"] * 5, "Enter"):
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


def test_stopped_clinic_gets_advice_and_stays_in_the_mean_accuracy(network, dashboard):
    network.kill_node(network.clinic)
    expect(dashboard.locator("#flagged")).to_contain_text("Start `peermoe clinic run`")
    expect(dashboard.locator("#tiles")).to_contain_text("mean of 6 clinics; 5 measured")
    dashboard.set_viewport_size({"width": 390, "height": 800})
    assert dashboard.locator("#flagged td").last.bounding_box()["width"] > 300
    network.start_node(network.clinic)


def test_frozen_coordinator_is_marked_stale(network, dashboard):
    network.processes[COORDINATOR].send_signal(signal.SIGSTOP)
    try:
        # The request's own timeout would say "offline".
        expect(dashboard.locator("#connection")).to_have_text("stale")
    finally:
        network.processes[COORDINATOR].send_signal(signal.SIGCONT)
    expect(dashboard.locator("#connection")).to_have_text("connected")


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
