"""Witnesses, recovery and replication in chosen orders. tests/deterministic covers random ones."""

import asyncio
import sqlite3
from types import SimpleNamespace

import msgspec
import pytest

from peermoe.coordinator import ledger_driver
from peermoe.coordinator.archive import Archive
from peermoe.errors import FencedError
from peermoe.ledger.batch import create_genesis_batch, encode_payload, replay_batches
from peermoe.ledger.lease import LeaseView
from peermoe.ledger.log import LOG_SCHEMA
from peermoe.ledger.records import ClinicJoined, EpochStarted
from peermoe.ledger.recovery import Recovery
from peermoe.ledger.replication import Replication
from peermoe.ledger.witness import Admit, Append, PrependHistory, Promise, ReadBatches, Witness
from peermoe.runtime.tasks import TaskOwner
from tests.ledger.builders import create_genesis

NO_LEADER_VIEW = msgspec.msgpack.encode(LeaseView())
NAMES = ("a", "b", "c", "d", "e")
GENESIS = create_genesis_batch(create_genesis(NAMES))
STATE = replay_batches([GENESIS])


def create_empty_witness():
    database = sqlite3.connect(":memory:")
    database.executescript(";".join(LOG_SCHEMA))
    return Witness(database)


def create_witness():
    """As `join` leaves a founding witness, or as one returns with a copy of that disk."""
    witness = create_empty_witness()
    witness.handle_request(Admit(0))
    return witness


@pytest.fixture
def witnesses():
    return {name: create_witness() for name in NAMES}


def exchange_requests(machine, witnesses, names):
    """Serve the machine's requests to `names`, in that order, until it has none."""
    for _ in range(50):
        requests = {name: request for name in names if (request := machine.get_request(name))}
        if not requests:
            return machine
        for name, request in requests.items():
            machine.handle_reply(name, request, witnesses[name].handle_request(request))
    raise AssertionError(f"the requests do not end; the epoch is {machine.epoch}")


class Writer:
    def __init__(self, witnesses, names=NAMES, recovery=None):
        recovery = exchange_requests(recovery or Recovery(STATE, [GENESIS], str(id(self))), witnesses, names)
        self.state = state = replay_batches(recovery.adopted)
        self.replication = Replication(
            state.membership,
            recovery.epoch,
            recovery.nonce,
            recovery.adopted,
            get_domain=state.domains.get_witness_domain,
            recovered=recovery.list_voters(),
        )
        self.batches = list(recovery.adopted)
        self._witnesses = witnesses
        self.append_record(EpochStarted(epoch=recovery.epoch))

    def append_record(self, record):
        self.batches.append(
            self.replication.append_batch(encode_payload([record]), self.state.apply_record(record))
        )

    def append_snapshot(self):
        self.batches.append(
            self.replication.append_batch(encode_payload(self.state), self.state.sequence, is_snapshot=True)
        )

    def replicate_log(self, names):
        """Return whether everything is committed."""
        return (
            exchange_requests(self.replication, self._witnesses, names).committed_index
            == self.batches[-1].index
        )

    def commit_join(self, clinic, names):
        self.append_record(ClinicJoined(clinic=clinic, key=clinic))
        return self.replicate_log(names)


def read_log(witness):
    return witness.handle_request(ReadBatches(1, 1 << 30)).batches


def test_witness_promises_only_a_higher_epoch_or_a_retry():
    witness = create_witness()
    promises = [(2, "x"), (2, "x"), (2, "y"), (1, "x"), (3, "y")]
    assert [witness.handle_request(Promise(*promise)).is_accepted for promise in promises] == [
        True,
        True,
        False,
        False,
        True,
    ]


def test_witness_accepts_only_a_chain_that_extends_its_log(witnesses):
    writer = Writer(witnesses)
    writer.commit_join("x", ())
    first, second, third = writer.batches
    altered = msgspec.structs.replace(second, last_sequence=9)
    for request in (
        Append(1, [third], False),
        Append(1, [first, altered, third], True),
        Append(1, [], True),
        Append(0, [first], True),
    ):
        assert not witnesses["a"].handle_request(request).is_accepted
    assert read_log(witnesses["a"]) == []
    assert witnesses["a"].handle_request(Append(1, writer.batches, True)).is_accepted
    # A delayed duplicate must not truncate what followed it.
    assert witnesses["a"].handle_request(Append(1, [second], False)).is_accepted
    assert read_log(witnesses["a"]) == writer.batches


def test_commit_needs_a_majority_and_recovery_one_more(witnesses):
    assert exchange_requests(Recovery(STATE, [GENESIS], "x"), witnesses, "abc").adopted is None
    writer = Writer(witnesses, "abcd")
    assert not writer.commit_join("x", "ab")
    assert writer.replicate_log("abc")


@pytest.mark.parametrize("absent", NAMES)
def test_record_survives_an_old_disk_an_absent_one_and_the_coordinator_disk(witnesses, absent):
    assert Writer(witnesses).commit_join("x", "abc")
    witnesses["a"] = create_witness()
    assert "x" in Writer(witnesses, [name for name in NAMES if name != absent]).state.joined_sequences


def start_recovery(witnesses, names):
    return exchange_requests(Recovery(STATE, [GENESIS], "x"), witnesses, names)


@pytest.mark.parametrize("create_second", [create_empty_witness, create_witness], ids=["empty", "old"])
def test_recovery_waits_for_the_only_witness_that_has_not_lost_a_record(witnesses, create_second):
    assert Writer(witnesses).commit_join("x", "abc")
    witnesses.update(a=create_empty_witness(), b=create_second())
    recovery = start_recovery(witnesses, "abde")
    assert recovery.adopted is None
    assert "x" in replay_batches(exchange_requests(recovery, witnesses, NAMES).adopted).joined_sequences


def test_recovery_does_not_count_two_replacements_as_founding_witnesses(witnesses):
    assert Writer(witnesses).commit_join("x", "abc")
    witnesses.update(a=create_witness(), b=create_witness())
    recovery = start_recovery(witnesses, "abde")
    assert recovery.adopted is None
    assert "x" in replay_batches(exchange_requests(recovery, witnesses, NAMES).adopted).joined_sequences


def test_network_is_not_founded_again_while_a_witness_is_unreachable(witnesses):
    assert Writer(witnesses).commit_join("x", NAMES)
    witnesses.update({name: create_empty_witness() for name in "abcd"})
    assert start_recovery(witnesses, "abcd").adopted is None
    writer = Writer(witnesses)
    assert writer.commit_join("y", NAMES)
    assert writer.state.joined_sequences.keys() == {"x", "y"}


def test_empty_witnesses_do_not_reactivate_a_superseded_writer(witnesses):
    old = Writer(witnesses)
    assert old.commit_join("x", NAMES)
    assert Writer(witnesses, "abcd").commit_join("y", "abcd")
    for name in "ab":
        witnesses[name] = create_empty_witness()
        old.replication.handle_failure(name)
    assert not old.commit_join("lost", "abe")


def test_empty_witness_votes_once_it_has_caught_up(witnesses):
    writer = Writer(witnesses)
    assert writer.commit_join("x", NAMES)
    witnesses["a"] = create_empty_witness()
    writer.replication.handle_failure("a")
    assert not writer.commit_join("y", "abc")
    assert writer.replicate_log("abcd")
    assert writer.commit_join("z", "abc")
    assert "z" in Writer(witnesses, "abde").state.joined_sequences


def test_recovery_reads_only_the_batches_that_the_local_copy_lacks(witnesses):
    writer = Writer(witnesses)
    for clinic in "xyz":
        writer.commit_join(clinic, NAMES)
    recovery, read_count = Recovery(STATE, writer.batches[:-1], "x"), 0
    while recovery.adopted is None:
        for name in NAMES:
            if request := recovery.get_request(name):
                recovery.handle_reply(name, request, reply := witnesses[name].handle_request(request))
                read_count += len(reply.batches)
    assert (recovery.adopted, read_count) == (writer.batches, 1)


def test_superseded_writer_is_fenced_and_its_suffix_is_replaced(witnesses):
    old = Writer(witnesses)
    assert old.commit_join("x", NAMES)
    new = Writer(witnesses, "abcd")
    assert not old.commit_join("lost", NAMES)
    assert old.replication.is_fenced
    assert new.commit_join("y", NAMES)
    assert read_log(witnesses["e"]) == new.batches
    assert set(replay_batches(new.batches).joined_sequences) == {"x", "y"}


def test_batch_commits_although_its_acknowledgements_were_lost(witnesses):
    writer = Writer(witnesses)
    writer.replicate_log(NAMES)
    writer.append_record(ClinicJoined(clinic="x", key="x"))
    for name in NAMES:
        assert witnesses[name].handle_request(writer.replication.get_request(name)).is_accepted
        writer.replication.handle_failure(name)
    assert writer.replicate_log(NAMES)


@pytest.mark.parametrize("history_count", [0, 1])
def test_recovery_from_a_witness_that_starts_at_the_newest_snapshot(witnesses, history_count):
    writer = Writer(witnesses)
    writer.commit_join("x", "bcd")
    writer.append_snapshot()
    writer.replicate_log("bcd")
    writer.replicate_log("a")
    witnesses["a"].handle_request(PrependHistory(writer.batches[3 - history_count : 3]))
    assert read_log(witnesses["a"]) == writer.batches[3 - history_count :]
    assert Writer(witnesses).state.joined_sequences == {"x": 3}


def test_history_is_accepted_only_if_it_links_to_the_chain(witnesses):
    writer = Writer(witnesses)
    writer.append_snapshot()
    writer.replicate_log("bcd")
    writer.replicate_log("a")
    altered = msgspec.structs.replace(writer.batches[1], last_sequence=9)
    assert not witnesses["a"].handle_request(PrependHistory([GENESIS, altered])).is_accepted
    assert witnesses["a"].handle_request(PrependHistory(writer.batches[:2])).position.first_index == 1
    assert read_log(witnesses["a"]) == writer.batches


class WitnessConnection:
    """Answers while `is_open` is set. Like a half-open socket, it never reports that it has closed."""

    def __init__(self, name):
        self.identity = SimpleNamespace(name=name, key=name)
        self.closed = asyncio.get_running_loop().create_future()
        self.witness = create_witness()
        self.is_open = asyncio.Event()
        self.is_open.set()

    async def call_peer(self, request, *_, **__):
        await self.is_open.wait()
        return self.witness.handle_request(request)

    def abort(self):
        self.is_open.clear()


def create_driver(directory, genesis, tasks, get_time=lambda: 0.0):
    archive = Archive(directory, create_genesis_batch(genesis), tasks)
    return ledger_driver.LedgerDriver(
        genesis,
        archive,
        SimpleNamespace(revoke_keys=lambda _: None, link=SimpleNamespace(limiter=None)),
        tasks,
        get_time,
    )


async def test_recovery_completes_when_its_source_reconnects(tmp_path, witnesses):
    """Without the source's uncommitted batch, the coordinator's own copy is the newest."""

    class StallingConnection(WitnessConnection):
        async def call_peer(self, request, *_, **__):
            if isinstance(request, ReadBatches):
                self.is_open.clear()
                is_reading.set()
            return await super().call_peer(request)

    assert not Writer(witnesses).replicate_log("a")
    tasks, is_reading = TaskOwner(), asyncio.Event()
    driver = create_driver(tmp_path, create_genesis(NAMES), tasks)
    for name in "abcd":
        connection = StallingConnection(name)
        connection.witness = witnesses[name]
        driver.handle_notification(connection, NO_LEADER_VIEW)
    start = tasks.start_task(driver.start_epoch())
    await asyncio.wait_for(is_reading.wait(), 10)
    driver.handle_notification(WitnessConnection("e"), NO_LEADER_VIEW)
    await asyncio.sleep(0.05)
    driver.handle_notification(WitnessConnection("a"), NO_LEADER_VIEW)
    assert (await asyncio.wait_for(start, 10)).sequence == 2
    await tasks.cancel_tasks()


async def test_second_key_of_a_witness_is_served_without_a_redial_once_the_first_has_closed(tmp_path):
    driver = create_driver(tmp_path, create_genesis("abc"), tasks := TaskOwner())
    revoked, *valid_connections = (WitnessConnection(name) for name in "aabc")
    revoked.identity.key = "revoked"
    for connection in (revoked, *valid_connections):
        driver.handle_notification(connection, NO_LEADER_VIEW)
    assert driver.connections["a"] is revoked
    revoked.closed.set_result(None)
    await driver.start_epoch()
    assert driver.connections["a"] is valid_connections[0]
    await tasks.cancel_tasks()


async def test_old_acknowledgement_does_not_count_towards_a_majority(tmp_path):
    """Otherwise a superseded coordinator commits through two witnesses that lose their disks in turn."""
    clock = SimpleNamespace(now=0.0)
    driver = create_driver(tmp_path, create_genesis("abc"), tasks := TaskOwner(), lambda: clock.now)
    first, second, third = connections = [WitnessConnection(name) for name in "abc"]
    for connection in connections:
        driver.handle_notification(connection, NO_LEADER_VIEW)
    state = await driver.start_epoch()
    second.is_open.clear()
    third.is_open.clear()
    state.apply_record(record := ClinicJoined(clinic="x", key="x"))
    commit = tasks.start_task(driver.commit_records([record], state))
    await asyncio.sleep(0.05)
    assert len(read_log(first.witness)) == 3
    first.is_open.clear()
    clock.now += ledger_driver.ACKNOWLEDGEMENT_LIFETIME_S + 1
    second.is_open.set()
    await asyncio.sleep(0.05)
    assert not commit.done()
    first.is_open.set()
    await asyncio.wait_for(commit, 10)
    await tasks.cancel_tasks()


def test_witness_that_replaces_its_database_on_a_live_connection_is_admitted_only_with_the_log(witnesses):
    writer = Writer(witnesses)
    assert writer.commit_join("x", NAMES)
    replication, witnesses["a"] = writer.replication, create_empty_witness()
    request = Promise(replication.epoch, "")
    replication.handle_reply("a", request, witnesses["a"].handle_request(request))
    writer.replicate_log(NAMES[1:])
    assert isinstance(replication.get_request("a"), Append)
    writer.replicate_log(NAMES)
    assert read_log(witnesses["a"]) == writer.batches


def test_replaced_coordinator_gets_no_majority_from_witnesses_that_are_restored_in_turn(witnesses):
    replaced = Writer(witnesses)
    assert replaced.replicate_log(NAMES)
    successor = Writer(witnesses, "abcd")
    assert successor.replicate_log("abcd")
    poll = replaced.replication.start_poll()
    replaced.replication.require_poll()
    replaced.append_record(ClinicJoined(clinic="x", key="x"))
    for name in "ab":
        witnesses[name] = create_witness()
        for writer in (replaced, successor):
            writer.replication.handle_failure(name)
        assert not replaced.replicate_log([name, "e"])
        assert replaced.replication.confirmed_poll < poll
        assert successor.commit_join(name, "abcd")


def test_commit_and_read_complete_although_a_witness_returns_meanwhile(witnesses):
    writer = Writer(witnesses)
    assert writer.replicate_log("abd")
    poll = writer.replication.start_poll()
    writer.replication.require_poll()
    assert not writer.commit_join("x", "ab")
    assert writer.replicate_log("abc")
    assert writer.replication.confirmed_poll >= poll


class DelayedConnection(WitnessConnection):
    """Stores each request at once, and replies while `is_open` is set."""

    async def call_peer(self, request, *_, **__):
        reply = self.witness.handle_request(request)
        await self.is_open.wait()
        return reply


async def start_overlapping_commits(directory, tasks, get_time=lambda: 0.0):
    """Return once every witness has stored three batches, none of which it has acknowledged."""
    driver = create_driver(directory, create_genesis("abc"), tasks, get_time)
    connections = [DelayedConnection(name) for name in "abc"]
    for connection in connections:
        driver.handle_notification(connection, NO_LEADER_VIEW)
    state, commits = await driver.start_epoch(), []
    for connection in connections:
        connection.is_open.clear()
    async with asyncio.timeout(10):
        for name in "xyz":
            state.apply_record(record := ClinicJoined(clinic=name, key=name))
            commits.append(tasks.start_task(driver.commit_records([record], state)))
            while any(len(read_log(item.witness)) < 2 + len(commits) for item in connections):
                await asyncio.sleep(0)
    assert not any(commit.done() for commit in commits)
    return driver, connections, commits


async def test_witness_gets_further_batches_before_its_reply_and_they_commit_in_order(tmp_path):
    driver, connections, commits = await start_overlapping_commits(tmp_path, tasks := TaskOwner())
    for connection in connections[:2]:
        connection.is_open.set()
    await asyncio.wait_for(asyncio.gather(*commits), 10)
    assert [record.clinic for _, record in await driver._archive.read_records(2, 1 << 20)] == list("xyz")
    await tasks.cancel_tasks()


async def test_early_call_counts_for_nothing_once_an_earlier_acknowledgement_has_expired(tmp_path):
    clock = SimpleNamespace(now=0.0)
    driver, connections, commits = await start_overlapping_commits(
        tmp_path, tasks := TaskOwner(), lambda: clock.now
    )
    clock.now += ledger_driver.ACKNOWLEDGEMENT_LIFETIME_S + 1
    for connection in connections:
        connection.witness.handle_request(Promise(9, "successor"))
        connection.is_open.set()
    outcomes = await asyncio.wait_for(asyncio.gather(*commits, return_exceptions=True), 10)
    assert list(map(type, outcomes)) == [FencedError] * 3
    assert driver.get_replication().committed_index == 2
    await tasks.cancel_tasks()
