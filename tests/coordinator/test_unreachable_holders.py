"""Repair and `leave` while clinics cannot be reached."""

import pytest

from peermoe.coordinator.core import repair
from peermoe.protocol.control import Leave, Replicate
from peermoe.transport.limiter import ByteLimiter
from tests.deterministic.test_rollback_holders import block_peer_links, open_released_network


def find_release_holders(network):
    context = network.get_context()
    releases = context.state.releases
    (digest,) = (item.digest for item in releases.by_name["reviewed"].lineages if item.expert == 0)
    return set(context.holdings.find_digest_holders(0, releases.versions[0][digest].blob_digest))


@pytest.mark.parametrize("has_allowance", [True, False])
def test_repair_resumes_when_the_peer_links_return(monkeypatch, has_allowance):
    with open_released_network() as (network, holders):
        monkeypatch.setattr(ByteLimiter, "is_depleted", not has_allowance)
        block_peer_links(network, network.clinics, 280)
        network.clinics[holders[0]].stop_process()
        network.clinics[holders[0]].start_process({})
        network.advance_time(279)
        assert find_release_holders(network) == set(holders[1:])
        network.advance_time(40 if has_allowance else 100)
        assert len(find_release_holders(network)) == 3


def test_failing_repairs_are_only_probed_once_the_allowance_is_used(monkeypatch):
    requested_pins = []

    def create_request(pins, candidates, holder_count, is_background):
        requested_pins.extend(pins[:1])
        return Replicate(pins, candidates, holder_count, is_background)

    with open_released_network() as (network, holders):
        monkeypatch.setattr(ByteLimiter, "is_depleted", True)
        monkeypatch.setattr(repair, "Replicate", create_request)
        block_peer_links(network, network.clinics, 2000)
        network.clinics[holders[0]].stop_process()
        network.clinics[holders[0]].start_process({})
        network.advance_time(300)
        assert len(set(requested_pins)) >= 2
        requested_pins.clear()
        for _ in range(10):
            network.pause_clinics([max(network.clinics.keys() - set(holders))], 30)
            network.advance_time(60)
        assert 0 < len(requested_pins) <= 10


def test_leave_does_not_rely_on_holders_whose_idle_leases_outlast_their_pause():
    with open_released_network() as (network, _):
        context = network.get_context()
        head = context.state.get_head(0)
        leaving, holders = head.holders[0], set(context.holdings.find_digest_holders(0, head.blob_digest))
        assert len(holders) > 2
        network.pause_clinics(holders - {leaving}, 1000)
        node = network.clinics[leaving]
        node.process.run_function(node.service.context.link.send_message, Leave())
        network.run_until(lambda: leaving not in context.state.keys["clinic"])
        assert context.holdings.find_digest_holders(0, head.blob_digest) - holders
