"""The witnesses' quorums, the rule for adding one, and the warnings about their domains."""

import asyncio
import itertools

import pytest

from peermoe.coordinator.domain_warnings import list_domain_warnings
from peermoe.enrolment.genesis import count_witnesses
from peermoe.ledger import records
from peermoe.ledger.membership import Membership, count_majority, count_recovery_quorum
from peermoe.ledger.state import RuleViolationError, create_state
from peermoe.ledger.witness import Promise
from peermoe.runtime.tasks import TaskOwner
from tests.ledger.builders import create_genesis
from tests.ledger.test_replication import (
    NO_LEADER_VIEW,
    WitnessConnection,
    create_driver,
    create_witness,
)


def create_hosted_state(domains, founder_count=5):
    """Witness `w{i}` is enrolled, and runs on clinic `c{i}` in `domains[i]`."""
    state = create_state(create_genesis(witnesses=[f"w{index}" for index in range(founder_count)]))
    for index, domain in enumerate(domains):
        name = f"w{index}"
        state.apply_record(records.NodeEnrolled(name=name, role="witness", key=name, invitation=name))
        state.apply_record(records.ClinicJoined(clinic=f"c{index}", key="key", domain=domain, witness=name))
    return state


def add_witnesses(state, *names):
    state.apply_record(records.WitnessesJoining(names=names))
    state.apply_record(records.WitnessesAdded(names=names))


def list_warnings(state, ready=(), has_standby=True):
    return list_domain_warnings(state, list(state.joined_sequences), ready, has_standby)


@pytest.mark.parametrize("count", range(3, 16))
def test_recovery_quorum_shares_two_witnesses_with_every_majority(count):
    assert count_recovery_quorum(count) + count_majority(count) - count == 2


@pytest.mark.parametrize(
    ("domains", "host_count", "expected"),
    [
        ([None], 4, 3),
        ([None], 20, 5),
        ("ab", 20, 5),
        ("abc", 5, 5),
        ("abc", 7, 6),
        ("abc", 20, 9),
        ("abcde", 20, 5),
    ],
)
def test_new_network_has_enough_witnesses_for_its_domains(domains, host_count, expected):
    assert count_witnesses(list(itertools.islice(itertools.cycle(domains), host_count))) == expected


def test_witness_waits_while_it_would_make_the_loss_of_its_domain_worse():
    state = create_hosted_state("abcabcab")
    add_witnesses(state, "w5")
    assert list_warnings(state) == []
    with pytest.raises(RuleViolationError, match="not spread"):
        state.apply_record(records.WitnessesJoining(names=("w6",)))
    assert "has not added w6" in list_warnings(state, ["w6"])[0]
    assert state.membership.choose_additions(["w7", "w6"], state.domains.get_witness_domain) == ["w6", "w7"]
    add_witnesses(state, "w6", "w7")
    assert state.membership == Membership(tuple(f"w{index}" for index in range(8)))


@pytest.mark.parametrize("names", [("w0",), ("w5", "w5"), ("w9",)])
def test_only_new_enrolled_witnesses_are_added(names):
    with pytest.raises(RuleViolationError):
        create_hosted_state([None] * 6).apply_record(records.WitnessesJoining(names=names))


@pytest.mark.parametrize(
    ("domains", "expected"),
    [
        ("abcde", []),
        ([None] * 5, []),
        ("aabcd", ["a would prevent a takeover"]),
        ("aaabc", ["a would stop the ledger"]),
        ("aaaaa", ["a would destroy saved work"]),
    ],
)
def test_warning_names_each_domain_whose_loss_exceeds_one_failure(domains, expected):
    warnings = list_warnings(create_hosted_state(domains))
    assert [text.partition("domain ")[2].partition(",")[0] for text in warnings] == expected


def test_warnings_name_a_missing_domain_a_missing_standby_and_founders_in_one_domain():
    state = create_hosted_state("aaabbbccc", founder_count=3)
    add_witnesses(state, *(f"w{index}" for index in range(3, 9)))
    for domains in ("abc", "ab"):
        state.apply_record(records.DomainsAvailable(domains=tuple(domains)))
    founders, missing, standby = list_warnings(state, has_standby=False)
    assert "domain a would let a coordinator start an outdated ledger" in founders
    assert "No node of the domain c can hold" in missing
    assert "has no standby" in standby


async def test_commit_survives_a_domain_with_old_disks_although_its_other_copies_answer_last(tmp_path):
    connections = {name: WitnessConnection(name) for name in "abcdef"}

    def start_driver(name, tasks, silent_names):
        (tmp_path / name).mkdir()
        driver = create_driver(tmp_path / name, create_genesis("abcdef"), tasks)
        for witness, connection in connections.items():
            (connection.is_open.clear if witness in silent_names else connection.is_open.set)()
            driver.handle_notification(connection, NO_LEADER_VIEW)
        return driver

    driver = start_driver("first", tasks := TaskOwner(), "")
    state = await driver.start_epoch()
    joins = [
        records.ClinicJoined(clinic=name, key=name, domain=domain, witness=name)
        for name, domain in zip(connections, "xxyyzz", strict=True)
    ]
    for record in joins:
        state.apply_record(record)
    await driver.commit_records(joins, state)
    for name in "ef":
        connections[name].is_open.clear()
    state.apply_record(record := records.ClinicJoined(clinic="x", key="x"))
    await driver.commit_records([record], state)
    await tasks.cancel_tasks()

    for name in "ab":
        connections[name].witness = create_witness()
        connections[name].witness.handle_request(Promise(1, ""))
    driver = start_driver("second", tasks := TaskOwner(), "cd")
    start = tasks.start_task(driver.start_epoch())
    while not (start.done() or getattr(driver._machine, "is_waiting", False)):
        await asyncio.sleep(0.01)
    for name in "cd":
        connections[name].is_open.set()
    state = await start
    await tasks.cancel_tasks()
    assert "x" in state.joined_sequences
