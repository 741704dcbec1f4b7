"""The emulator's limits hold in one direction on a loaded machine: never faster, never sooner."""

import os
import socket
import threading
import time
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from peermoe.config import ClinicConfig, load_config
from peermoe.testing.cluster.addresses import list_addresses, reserve_blocks
from peermoe.testing.emulator.process import LinkEmulator
from peermoe.testing.emulator.sites import Site, get_site_address

pytestmark = pytest.mark.skipif(not os.access("/dev/net/tun", os.R_OK | os.W_OK), reason="needs /dev/net/tun")


def time_transfer(sender, receiver, content):
    started_at = time.monotonic()
    threading.Thread(target=sender.sendall, args=[content]).start()
    assert receiver.recv(len(content), socket.MSG_WAITALL) == content
    return time.monotonic() - started_at


@pytest.mark.parametrize("machine_count", [1, 2])
def test_link_enforces_its_delay_and_both_rates(machine_count):
    with ExitStack() as resources:
        tunnels = list_addresses(reserve_blocks(2, [], resources))[:2] if machine_count == 2 else [None]
        clinic, server = sites = [
            Site(
                name=str(index),
                address=get_site_address(index),
                uplink_mbps=uplink_mbps,
                downlink_mbps=downlink_mbps,
                delay_ms=20,
                tunnel_address=tunnels[-index],
            )
            for index, (uplink_mbps, downlink_mbps) in enumerate([(8, 32), (1000, 1000)])
        ]
        emulators = [resources.enter_context(closing(LinkEmulator(sites, tunnel))) for tunnel in tunnels]
        listener = resources.enter_context(emulators[-1].namespaces[server.name].create_socket())
        listener.bind((server.address, 7000))
        listener.listen()
        client = resources.enter_context(emulators[0].namespaces[clinic.name].create_socket())
        started_at = time.monotonic()
        client.connect((server.address, 7000))
        assert time.monotonic() - started_at >= 0.036
        accepted = resources.enter_context(listener.accept()[0])
        assert accepted.getpeername()[0] == clinic.address
        assert time_transfer(client, accepted, os.urandom(500_000)) >= 0.5
        assert time_transfer(accepted, client, os.urandom(2_000_000)) >= 0.5
        assert sum(emulators[0].get_statistics().lateness_counts) > 0


def test_cluster_trains_on_emulated_links_with_default_link_settings(start_cluster):
    cluster = start_cluster("--emulate-links", "--rounds", 2, "--keep-running", clinic_count=5, note_limit=40)
    report = cluster.wait_for_report()
    assert report["links"] == "emulated"
    assert all(item["merged_contribution_count"] > 0 and item["lower_bound_s"] for item in report["rounds"])
    name = cluster.clinic_names[0]
    link = load_config(Path(cluster.nodes[name].config_file), ClinicConfig).link
    assert not link.enforce
    cluster.kill_nodes(name)
    cluster.start_node(name)
    cluster.wait_for_ready(name)
