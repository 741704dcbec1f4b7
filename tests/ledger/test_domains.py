"""The ledger's domains, and its rule that copies span them."""

import itertools
import random
from unittest import mock

import pytest

from peermoe.coordinator.core.domains import FailureDomains
from peermoe.coordinator.core.fleet import Member
from peermoe.coordinator.core.outbox import Outbox
from peermoe.coordinator.core.shared_sample import choose_sample
from peermoe.ledger import records
from peermoe.ledger.state import RuleViolationError
from tests.ledger.builders import build_commit, build_save, create_joined_state


def create_domain_state(**domains):
    state = create_joined_state()
    for clinic, domain in domains.items():
        state.apply_record(records.ClinicJoined(clinic=clinic, key=f"key-{clinic}", domain=domain))
    state.apply_record(records.DomainsAvailable(domains=tuple(filter(None, domains.values()))))
    return state


def test_holders_share_a_domain_only_while_the_others_are_recorded_as_unavailable():
    state = create_domain_state(a="north", b="north", c="north", d="south")
    with pytest.raises(RuleViolationError, match="share a domain"):
        state.apply_record(build_save(state, holders=("b", "c")))
    state.apply_record(build_save(state, holders=("b", "d")))
    # The author is no holder, so its domain need not be used.
    state.apply_record(build_save(state, "d", holders=("b", "c")))
    with pytest.raises(RuleViolationError, match="share a domain"):
        state.apply_record(build_commit(state, holders=("b", "c")))
    state.apply_record(records.DomainsAvailable(domains=("north",)))
    state.apply_record(build_commit(state, holders=("b", "c")))


def test_assignment_outlasts_restarts_until_it_is_reset():
    state = create_domain_state(a="north")
    state.apply_record(records.DomainAssigned(clinics=("a", "b"), domain="south"))
    state.apply_record(records.ClinicJoined(clinic="a", key="key-a", domain="west"))
    assert state.domains.by_clinic == {"a": "south", "b": "south"}
    state.apply_record(records.DomainAssigned(clinics=("a", "b"), domain=None))
    assert state.domains.by_clinic == {"a": "west"}
    with pytest.raises(RuleViolationError, match="not enrolled"):
        state.apply_record(records.DomainAssigned(clinics=("e",), domain="south"))


@pytest.mark.parametrize("count", [2, 3])
def test_chosen_holders_pass_the_rule_and_span_as_many_domains_as_can_hold(count):
    generator, names = random.Random(count), "abcdef"
    for _ in range(300):
        declared = {name: generator.choice(["north", "south", "west", None]) for name in names}
        state, live = create_domain_state(**declared), generator.sample(names, generator.randint(4, 6))
        availability = mock.Mock(can_hold=live.__contains__, can_accept=live.__contains__)
        domains = FailureDomains(Outbox(state), availability)
        for name in names:
            domains.index_member(name, True)
        if len(set(declared.values())) == 1:
            declared = dict.fromkeys(names)
        author, *others = live
        expected_count = min(count, len({declared[name] or name for name in others}))
        assert len(domains.choose_copies(others, author, count)) == count
        for reporters in itertools.combinations(others, count):
            domain_count = len({declared[name] or name for name in reporters})
            assert (len(domains.choose_copies(reporters, author, count)) == count) == (
                domain_count == expected_count
            )
            holders = domains.choose_holders(reporters)
            assert len(holders) == len({declared[name] or name for name in holders}) == min(domain_count, 2)
            assert state.domains.is_spread(holders, author)


def test_unmaskers_of_the_shared_parts_span_domains_although_one_has_the_fastest_clinics():
    domains = {f"clinic-{index}": ("north", "south", "west")[index // 4] for index in range(12)}
    members = [
        Member(name, uplink_mbps=1000 if domain == "north" else 20, unmasking_key=b"key")
        for name, domain in domains.items()
    ]
    for round_number in range(5):
        _, keys = choose_sample(members, round_number, 4, domains)
        assert sorted(map(domains.get, keys)) == ["north", "south", "west"]


def test_two_domains_have_one_unmasker_each():
    domains = {f"clinic-{index}": ("north", "south")[index % 2] for index in range(8)}
    members = [Member(name, unmasking_key=b"key") for name in domains]
    for round_number in range(5):
        _, keys = choose_sample(members, round_number, 4, domains)
        assert sorted(map(domains.get, keys)) == ["north", "south"]
