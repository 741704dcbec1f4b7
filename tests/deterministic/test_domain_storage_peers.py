"""Outbound-only clinics send masked contributions to storage peers in three domains, with hourly rounds."""

from collections import Counter, defaultdict

import pytest

from peermoe.data.links import Link
from peermoe.enrolment.genesis import ModelSettings
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import FAULTS, open_network
from tests.support.sweeps import mark_exhaustive

DOMAINS = ("north", "south", "west")
CLINIC_COUNT = 12
LINKS = [Link(1000, 1000, True, DOMAINS[index % 3], "storage") for index in range(6)] + [
    Link(20, 100, False, DOMAINS[index % 3]) for index in range(CLINIC_COUNT)
]


def kill_domain(network, domain="west"):
    nodes = [node for node in network.clinics.values() if node.config.domain == domain]
    for node in nodes:
        node.stop_process()
    return [node.name for node in nodes]


def kill_coordinators_domain(network):
    find_active(network).stop_process()
    return kill_domain(network, "north")


DOMAIN_FAULTS = {
    "domain-killed-in-saves": (kill_domain, 0.5),
    "domain-killed-in-merges": (kill_domain, None),
    "coordinators-domain-killed": (kill_coordinators_domain, 0.5),
    "two-holders-paused": FAULTS["two-holders-paused"],
}


def open_masked_network(seed, used_count=4):
    options = {"expert_count": 4, "used_expert_count": used_count, "experts_per_round": used_count}
    settings = ModelSettings(model="synthetic", expert_bytes=4096, masking=True, options=options)
    return open_network(seed, CLINIC_COUNT, links=LINKS, settings=settings)


def run_faulty_round(seed, fault, used_count=4):
    """Return the times of a usual round, the faulty one and the next. No domain ever gets two key shares."""
    checked_ids = set()

    def check_shares():
        for chain in (
            active.service.get_core().view.state.lineages.values() if (active := find_active(network)) else ()
        ):
            for identity, pending in chain.pending.items():
                indices = defaultdict(set)
                for name, index in pending.list_share_indices().items():
                    indices[network.clinics[name].config.domain].add(index)
                assert all(len(item) == 1 for item in indices.values()), pending
                checked_ids.add(identity)

    with open_masked_network(seed, used_count) as network:
        network.inject_faults, times = check_shares, []
        for arguments in ((), DOMAIN_FAULTS[fault], ()):
            times.append(network.run_round(*arguments))
            network.advance_time(30)
        view = find_active(network).service.get_core().view
        assert not (view.list_lost() or view.list_under_replicated())
    assert len(checked_ids) > 4 * CLINIC_COUNT
    return times


@pytest.mark.parametrize(
    "fault",
    mark_exhaustive(
        [name for name in DOMAIN_FAULTS if "domain" in name], excluding=["domain-killed-in-saves"]
    ),
)
def test_fault_adds_little_and_no_domain_gets_two_key_shares(fault):
    usual, faulty, following = run_faulty_round(0, fault)
    assert faulty.p99_s < usual.p99_s + (4 if "coordinator" in fault else 1.5)
    assert usual.inclusion == faulty.inclusion == following.inclusion == 1


def test_domain_that_fails_again_after_its_return_is_not_awaited():
    with open_masked_network(0) as network:
        usual = network.run_round()
        nodes = [node for node in network.clinics.values() if node.config.domain == "west"]
        disks = [node.stop_process() for node in nodes]
        network.advance_time(30)
        for node, disk in zip(nodes, disks, strict=True):
            node.start_process(disk)
        network.run_until(
            lambda: all(node.service and node.service.context.link.joined_sequence for node in nodes)
        )
        assert network.run_round(kill_domain, 0.5).p99_s < usual.p99_s + 1.5


@pytest.mark.parametrize(("seed", "used_count"), [(1, 2), (5, 4)])
def test_author_that_masks_again_in_a_retry_keeps_the_domains_apart(seed, used_count):
    assert run_faulty_round(seed, "two-holders-paused", used_count)[1].closed_s < 8


def test_storage_peers_in_a_restart_loop_stay_within_the_clinics_allowance():
    clinic_bytes, interval_s, links = 400e3, 60.0, LINKS[:3] + LINKS[6:12]
    options = {"expert_count": 2, "used_expert_count": 2, "experts_per_round": 2}
    settings = ModelSettings(model="synthetic", expert_bytes=4096, options=options)
    with open_network(0, 6, 2, interval_s, clinic_bytes, links=links, settings=settings) as network:
        coordinator = find_active(network).service
        peers = [node for node in network.clinics.values() if node.config.role == "storage"]
        limiters = [node.service.endpoint.link.limiter for node in network.clinics.values()]
        bucket_bytes = sum(limiter._capacity + limiter.refill_rate * limiter.period_s for limiter in limiters)
        assert coordinator.get_core().view.allowance_bytes == 6 * clinic_bytes
        assert bucket_bytes + coordinator.limiter.grant_bytes < 6 * clinic_bytes

        byte_counts = Counter()

        def count_bytes(names, byte_count):
            if any(node.name in names for node in network.coordinators):
                byte_counts[coordinator.progress.round] += byte_count

        network.world.count_bytes = count_bytes
        for _ in range(40):
            peers[0].start_process(peers[0].stop_process())
            network.advance_time(4)
        assert len(byte_counts) >= 3
        assert max(byte_counts.values()) < 6 * clinic_bytes
