"""With declared failure domains, the loss of a whole one destroys nothing that was saved."""

import dataclasses

import pytest
from msgspec.structs import replace

from peermoe.coordinator.core.events import DomainRequested
from peermoe.data.links import Link
from peermoe.enrolment.genesis import ModelSettings
from peermoe.model.aggregation import SHARE_COUNT
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.deterministic.test_schedules import run_schedules
from tests.support.sweeps import mark_exhaustive

DOMAINS = ("north", "south", "west")
# Without domains, the fastest clinics would hold everything.
LINKS = 4 * [Link(1000, 1000, True)] + 6 * [Link(100, 100, True)] + 2 * [Link(20, 100, False)]
OPTIONS = {"expert_count": 4, "used_expert_count": 2, "experts_per_round": 2, "row_count": 128}
# A large contribution has two copies, and a small one three.
SETTINGS = {
    "small": ModelSettings(model="synthetic", expert_bytes=1 << 18, options=OPTIONS),
    "large": ModelSettings(model="synthetic", expert_bytes=300_000, encoding="float32", options=OPTIONS),
}


def get_view(network):
    return find_active(network).service.get_core().view


def declare_domains(network):
    """Put the witnesses into all domains, and the other fast clinics into the first."""
    hosts = [name for name, node in network.clinics.items() if node.config.witness]
    others = [name for name in network.clinics if name not in hosts]
    domains = {name: DOMAINS[index % 3] for index, name in enumerate(hosts)}
    domains |= {name: DOMAINS[max(index - 2, 0) % 3] for index, name in enumerate(others)}
    for name, node in network.clinics.items():
        node.config = replace(node.config, domain=domains[name])
        node.start_process(node.stop_process())
        network.advance_time(5)
    return domains


def wait_for_repair(network, has_two_domains=False):
    """With two domains, a masked contribution can only be made to survive the loss of any one clinic."""
    for _ in range(60):
        network.advance_time(10)
        deficits = get_view(network)._replicas.list_deficits() if has_two_domains else ()
        exempt_ids = {deficit.blob.key for deficit in deficits if deficit.awaits_domain}
        if exempt_ids.issuperset(get_view(network).list_under_replicated()):
            return
    raise AssertionError(get_view(network).list_under_replicated())


@pytest.mark.parametrize(
    ("size", "seed"),
    mark_exhaustive(
        [(size, seed) for size in SETTINGS for seed in range(3)], excluding=[("small", 0), ("large", 1)]
    ),
)
def test_holders_span_domains_before_and_after_the_loss_of_one(size, seed):
    def check_holders():
        """Runs between any two events of a round."""
        for subject in get_view(network)._replicas.iterate_blobs():
            assert len({domains[name] for name in subject.holders}) > 1, subject

    def destroy_domain():
        if any(chain.pending for chain in get_view(network).state.lineages.values()):
            for node in destroyed:
                node.stop_process()
            network.inject_faults = check_holders

    with open_network(seed, len(LINKS), links=LINKS, settings=SETTINGS[size]) as network:
        domains = declare_domains(network)
        wait_for_repair(network)
        check_holders()
        network.inject_faults = check_holders
        assert [network.run_round().inclusion for _ in range(2)] == [1, 1]

        destroyed = [node for name, node in network.clinics.items() if domains[name] == DOMAINS[seed]]
        network.inject_faults = destroy_domain
        network.run_round()
        assert not any(node.is_running for node in destroyed)
        wait_for_repair(network, has_two_domains=True)
        saved_ids = {key for chain in get_view(network).state.lineages.values() for key in chain.pending}
        assert network.run_round().inclusion == 1
        assert not any(
            saved_ids & chain.pending.keys() for chain in get_view(network).state.lineages.values()
        )
        assert get_view(network).list_lost() == []


@pytest.mark.parametrize("position", [0, SHARE_COUNT], ids=["holder", "substitute"])
def test_domain_set_between_rounds_gives_no_domain_two_key_shares(position):
    def record_key_holders():
        for chain in get_view(network).state.lineages.values():
            key_holders.update(item.masking.key_holders for item in chain.pending.values())

    links = [dataclasses.replace(link, domain=DOMAINS[index % 3]) for index, link in enumerate(LINKS)]
    with open_network(0, len(links), links=links, settings=SETTINGS["small"]) as network:
        for _ in range(2):
            network.run_round()
        active, context, key_holders = find_active(network), network.get_context(), set()
        domains = context.fleet.domains.declared
        peers = next(iter(context.fleet.members["clinic-11"].assignment.holders.values()))
        event = DomainRequested([peers[position].name], domains[peers[position + 1].name])
        active.process.run_function(active.service.get_core().send_event, event)
        wait_for_repair(network)
        # Training ends before an answer to the clinic's intent can arrive.
        for name in network.clinics:
            network.throttle_node(name, 0.01, ["trainer"])
        network.inject_faults = record_key_holders
        assert network.run_round().inclusion == 1

    assert key_holders
    for names in key_holders:
        shares = {(domains[name], index % SHARE_COUNT) for index, name in enumerate(names)}
        assert len(shares) == len(dict(shares)), f"a domain has two key shares: {sorted(shares)}"


@pytest.mark.parametrize("first_seed", mark_exhaustive([0, 2, 4], excluding=[0]))
def test_random_schedules_survive_the_loss_of_whole_domains(first_seed):
    (result,) = run_schedules(f"--domains 2 --first-seed {first_seed}")
    assert not result["failures"], next(iter(result["failures"].values()))
    assert result["counts"]["survived_domains"] == 2 <= result["counts"]["witnesses_added"]
