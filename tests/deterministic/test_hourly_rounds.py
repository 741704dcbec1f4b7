"""What a fault may add to an hourly round, on the virtual clock."""

import dataclasses

import pytest

from peermoe.data.links import Link, assign_links
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import FAULTS, open_network
from tests.support.sweeps import mark_exhaustive

CLINIC_COUNT, EXPERT_COUNT = 20, 8
DOMAIN_LINKS = [
    dataclasses.replace(link, domain=f"domain-{index % 3}")
    for index, link in enumerate(assign_links("reference", 12, 3))
]


@pytest.mark.parametrize(
    "fault",
    mark_exhaustive(
        [name for name in FAULTS if name not in ("none", "domain-killed")],
        excluding=["root-killed", "two-holders-paused", "slow-relay"],
    ),
)
def test_fault_adds_little_to_the_round_of_the_other_clinics(fault):
    with open_network(0, CLINIC_COUNT, EXPERT_COUNT) as network:
        usual = network.run_round()
        network.advance_time(10)
        faulty = network.run_round(*FAULTS[fault])
    assert faulty.p99_s < usual.p99_s + (0.5 if fault.endswith("holder-paused") else 1.5)
    assert faulty.closed_s < 8
    assert faulty.inclusion == 1


def test_merge_asks_for_the_missing_share_when_an_author_and_two_holders_pause():
    links = [
        dataclasses.replace(link, domain=f"domain-{index % 3}")
        for index, link in enumerate(assign_links("reference", 30, 1))
    ]
    with open_network(1, len(links), 12, links=links) as network:
        faulty = network.run_round(*FAULTS["third-paused"])
    # A request to the substitute of the remaining holder would end only at its timeout of 2 s.
    assert faulty.p99_s < 3 and faulty.inclusion == 1


def test_substitute_of_the_same_domain_takes_over_without_new_masks():
    links = [Link(100, 100, True, f"domain-{index % 3}") for index in range(12)]
    with open_network(0, len(links), 2, links=links) as network:
        usual = network.run_round()
        network.advance_time(10)
        faulty = network.run_round(*FAULTS["idle-holder-paused"])
    assert faulty.p99_s < usual.p99_s + 0.5
    assert faulty.inclusion == 1


@pytest.mark.parametrize("delay_s", mark_exhaustive([0.35, 0.4, 0.45, 0.55], excluding=[0.4]))
def test_lost_domain_adds_little_to_the_round_of_the_others(delay_s):
    with open_network(3, 12, 4, links=DOMAIN_LINKS) as network:
        usual = network.run_round()
        network.advance_time(10)
        faulty = network.run_round(FAULTS["domain-killed"][0], delay_s)
    assert faulty.p99_s < usual.p99_s + 0.5
    assert faulty.inclusion == 1


@pytest.mark.parametrize(("outage_s", "return_delay_s"), [(5, 0.0), (20, 0.1)])
def test_returning_domain_delays_no_round_and_is_not_taken_for_cut_off(outage_s, return_delay_s):
    def restart_domain(_):
        for name in names:
            network.clinics[name].start_process(network.clinics[name].stop_process())
        return names

    with open_network(3, 12, 6, links=DOMAIN_LINKS) as network:
        usual, isolated_names = network.run_round(), set()
        names = [name for name, node in network.clinics.items() if node.config.domain == "domain-2"]
        network.inject_faults = lambda: isolated_names.update(network.get_context().fleet.isolated_names)
        rounds = [network.run_round(*FAULTS["domain-killed"])]
        network.advance_time(outage_s)
        rounds.append(network.run_round(restart_domain, return_delay_s))
        network.advance_time(10)
        # The late work of the returned clinics replaces some of their training.
        rounds.append(network.run_round(lambda _: names))
    assert all(item.closed_s < usual.closed_s + 1.5 and item.inclusion == 1 for item in rounds), rounds
    assert not isolated_names


def test_slow_clinic_loses_its_roles_and_delays_no_other_clinic_until_it_recovers():
    with open_network(0, CLINIC_COUNT, EXPERT_COUNT) as network:
        context = network.get_context()
        name = min(context.heads.tree.relays)

        def run_rounds(count):
            for _ in range(count):
                network.advance_time(40)
                times = network.run_round(lambda _: [name])
            holders = {name for expert in range(EXPERT_COUNT) for name in network.list_roots(expert)}
            return times.p99_s, name in context.heads.tree.relays, name in holders

        usual_s, *roles = run_rounds(1)
        assert all(roles)
        network.throttle_node(name, 20)
        assert not any(run_rounds(1)[1:])
        assert run_rounds(2) == (pytest.approx(usual_s, abs=0.2), False, False)
        network.throttle_node(name, 1 / 20)
        assert run_rounds(9)[1]
        assert context.fleet.members[name].missed_round_count == 0


def test_substitute_root_needs_no_new_connection_after_the_seal():
    with open_network(0, CLINIC_COUNT, EXPERT_COUNT) as network:
        streams = set()

        def record_streams(_):
            streams.update(stream for node in network.clinics.values() for stream in node.process.streams)
            return ()

        network.pause_clinics(
            [
                next(
                    name
                    for name in network.list_roots()
                    if name not in network.get_context().heads.tree.relays
                )
            ]
        )
        network.run_round(record_streams, None)
        assert all(streams >= node.process.streams.keys() for node in network.clinics.values())


@pytest.mark.parametrize("is_requested", [False, True])
def test_coordinator_that_freezes_while_idle_delays_the_next_round_little(is_requested):
    """The allowance is that of the built-in model, scaled to the interval."""
    with open_network(0, 8, EXPERT_COUNT, interval_s=600, clinic_allowance_bytes=150e3) as network:
        usual = network.find_result(2)
        active = find_active(network)
        (standby,) = (node for node in network.coordinators if node is not active)
        needed_at = usual.opened_at + (500 if is_requested else 600)
        network.world.run_until(needed_at - 0.1)
        active.process.pause(1000)
        if is_requested:
            standby.process.run_function(standby.service.leader_watch.request_check)
            network.run_until(lambda: find_active(network))
            network.run_round()
        network.run_until(lambda: network.find_result(3))
        assert network.world.now - needed_at < usual.duration_s + 5


def test_relay_that_slows_down_after_its_training_is_replaced_for_the_next_round():
    with open_network(0, CLINIC_COUNT, 4 * EXPERT_COUNT) as network:
        tree = network.get_context().heads.tree
        name = min(tree.relays)
        network.run_round(*FAULTS["slow-relay"])
        assert name not in tree.relays


def test_authors_have_their_steps_before_the_heads():
    def record_early_steps():
        for digest, *_ in clinic.context.exchange._cache:
            if all(head.step_digest != digest for head in clinic.model.heads.values()):
                early_digests.add(digest)

    with open_network(0, 10, 4) as network:
        clinic, early_digests = network.clinics[network.list_plain_clinics()[0]].service, set()
        network.inject_faults = record_early_steps
        network.run_round()
        assert early_digests >= {clinic.model.heads[expert].step_digest for expert in range(4)}
