"""A takeover as a browser sees it. Each coordinator has an origin of its own: HTTPS, or a proxy."""

from contextlib import ExitStack

import pytest
from playwright.sync_api import expect

from peermoe.cli.node_api import create_api, load_node_config
from tests.support.certificates import append_tls_table, write_server_certificate
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import STANDBY, Deployment
from tests.support.reverse_proxy import run_reverse_proxy


def configure_access(network, name, access, resources):
    """Return the URL of the coordinator's dashboard."""
    path = network.get_config_file(name)
    if access == "https":
        write_server_certificate(path.parent)
        append_tls_table(path, address := f"127.0.0.1:{network.allocate_port()}")
        return f"https://{address}/"
    targets = {"peermoe": create_api(load_node_config(path)).url}
    url = f"{resources.enter_context(run_reverse_proxy(targets))}/peermoe/"
    path.write_text(path.read_text().replace("[api]\n", f'[api]\npublic_url = "{url}"\n'))
    return url


@pytest.fixture(params=["https", "proxy"])
def network(request, tmp_path):
    with Deployment(tmp_path, "--round-interval", 2, clinic_count=5) as network, ExitStack() as resources:
        network.create_standby()
        names = (COORDINATOR, STANDBY)
        network.urls = {name: configure_access(network, name, request.param, resources) for name in names}
        network.start_founders(5)
        network.start_coordinator(STANDBY)
        arguments = ("token", "create", "wall", "--scope", "monitor")
        network.token = network.run_command(COORDINATOR, *arguments).stdout.strip()
        yield network


def open_dashboard(network, page, name):
    page.goto(f"{network.urls[name]}#token={network.token}")


def wait_for_saved_text(network, name, text):
    path = network.directory / name / "state" / "dashboard.json"
    wait_until(lambda: path.exists() and text in path.read_text(), description=f"{text} in {path}")


def test_links_history_and_sign_out_hold_across_takeovers(network, page):
    urls, failover, notices = network.urls, page.locator("#failover"), page.locator("#notices")
    export = network.directory / "data" / network.clinic_names[0] / "train.csv"
    content = export.read_bytes()
    network.wait_for_json(COORDINATOR, "/v1/overview", lambda overview: overview["other_coordinators"])
    open_dashboard(network, page, COORDINATOR)
    # A new epoch is an event only after the first round.
    network.wait_for_round(1)
    network.run_command(COORDINATOR, "pause")
    export.write_text("other,columns\n1,2\n")
    expect(notices).to_contain_text("bad_export: 1")
    # The clinic must read the repaired export, or the next error is no new one.
    log_length = len(network.read_log(network.clinic_names[0]))
    export.write_bytes(content)
    wait_until(lambda: "the exports have" in network.read_log(network.clinic_names[0])[log_length:])
    expect(page.locator("#flagged")).to_have_text("None.")
    pause_event = page.locator("#events li", has_text="Training paused")
    pause_text = pause_event.text_content()
    wait_for_saved_text(network, STANDBY, '"bad_export":1')

    network.kill_node(COORDINATOR)
    expect(failover).to_have_text(f"A standby has taken over: {urls[STANDBY]}")
    failover.locator("a").click()
    expect(page).to_have_url(urls[STANDBY])
    expect(pause_event).to_have_text(pause_text)
    expect(notices).to_contain_text("bad_export: 1")
    export.write_text("further,columns\n1,2\n")
    expect(notices).to_contain_text("bad_export: 2")
    export.write_bytes(content)
    expect(page.locator("#flagged")).to_have_text("None.")
    events = network.wait_for_json(STANDBY, "/v1/overview")["events"]
    assert all(event["time"] for event in events)

    network.start_coordinator()
    page.click("#sign-out")
    expect(page.locator("#login")).to_be_visible()
    page.go_back()
    expect(page).to_have_url(urls[COORDINATOR])
    expect(page.locator("#login")).to_be_visible()
    expect(page.locator("#fleet")).to_be_hidden()
    expect(failover).to_be_empty()

    wait_for_saved_text(network, COORDINATOR, '"bad_export":2')
    network.kill_node(COORDINATOR)
    network.kill_node(STANDBY)
    network.start_coordinator()
    overview = network.wait_for_json(COORDINATOR, "/v1/overview", lambda item: item["events"][len(events) :])
    assert (overview["events"][: len(events)], overview["problem_counts"]["bad_export"]) == (events, 2)
    assert "bad_export 2" in network.run_command(COORDINATOR, "status").stdout

    # Two of five witnesses cannot elect the standby.
    network.start_coordinator(STANDBY)
    open_dashboard(network, page, STANDBY)
    expect(failover).to_have_text(f"The active coordinator's dashboard: {urls[COORDINATOR]}")
    for name in (*network.clinic_names[:3], COORDINATOR):
        network.kill_node(name)
    expect(page.locator("#alert")).to_contain_text("waiting for")
    expect(failover).to_be_empty()
