"""No sequence gap, old domain or empty witness makes the ledger lose a committed record unnoticed."""

import itertools
import sqlite3
from contextlib import closing

import msgspec
import pytest

from peermoe.coordinator.replica import Replica
from peermoe.ledger.batch import SequenceGapError, create_genesis_batch, encode_payload, replay_batches
from peermoe.ledger.log import LOG_SCHEMA, _compute_checksum
from peermoe.ledger.records import (
    PLACEHOLDER_PREFIX,
    ClinicJoined,
    NodeEnrolled,
    NodeRevoked,
    WitnessesJoining,
)
from peermoe.ledger.recovery import Recovery
from peermoe.ledger.segment import encode_segment
from peermoe.ledger.stored_copy import ARCHIVE_NAME, read_stored_state
from peermoe.ledger.witness import Append, BatchIdentity, IdentifyBatch, PrependHistory, Promise, Witness
from peermoe.storage.database import open_database
from tests.ledger.builders import create_genesis
from tests.ledger.test_replication import (
    GENESIS,
    NAMES,
    STATE,
    Writer,
    create_empty_witness,
    create_witness,
    exchange_requests,
    read_log,
)

EAST, NORTH, WEST = "abc", "def", "ghi"
ALL = EAST + NORTH + WEST


def copy_witness(witness):
    """As a new process on a copy of the disk."""
    database = sqlite3.connect(":memory:")
    database.deserialize(witness.log._database.serialize())
    return Witness(database)


class Domains:
    """Nine witnesses in three domains, and the writer of their first epoch."""

    def __init__(self):
        self.witnesses = {name: create_witness() for name in ALL}
        self._tail = [create_genesis_batch(create_genesis(ALL))]
        self.writer = Writer(self.witnesses, ALL, Recovery(replay_batches(self._tail), self._tail, "first"))
        for domain in (EAST, NORTH, WEST):
            for name in domain:
                self.writer.append_record(ClinicJoined(clinic=name, key=name, domain=domain, witness=name))
        assert self.writer.replicate_log(ALL)
        self._tail, self._nonces = list(self.writer.batches), map(str, itertools.count())

    def copy_disks(self, names):
        return {name: copy_witness(self.witnesses[name]) for name in names}

    def restart_witnesses(self, disks):
        self.witnesses.update(disks)
        for name in disks:
            self.writer.replication.handle_failure(name)

    def recover_log(self, names):
        recovery = Recovery(replay_batches(self._tail), self._tail, next(self._nonces))
        return exchange_requests(recovery, self.witnesses, names)

    def start_writer(self, names):
        return Writer(self.witnesses, names, self.recover_log(names))


@pytest.fixture
def domains():
    return Domains()


@pytest.fixture
def witnesses():
    return {name: create_witness() for name in NAMES}


def test_recovery_waits_while_a_restarted_domain_may_hide_a_commit(domains):
    old_disks = domains.copy_disks(EAST)
    assert domains.writer.commit_join("x", EAST + "de")
    domains.restart_witnesses(old_disks)
    recovery = domains.recover_log(EAST + "f" + WEST)
    assert (recovery.is_waiting, recovery.epoch) == (True, 0)
    assert "x" in Writer(domains.witnesses, EAST + "ef" + WEST, recovery).state.joined_sequences


def test_unproven_log_is_adopted_only_on_request_and_is_marked(domains):
    domains.restart_witnesses(domains.copy_disks(EAST))
    recovery = domains.recover_log(EAST + WEST)
    recovery.stop_waiting(EAST + WEST)
    writer = Writer(domains.witnesses, EAST + WEST, recovery)
    assert not recovery.is_proven_for(writer.state)
    doubt = recovery.describe_doubt(writer.state)
    assert doubt.startswith("no answer: d, e, f; restarted, perhaps from an old disk: a, b, c")
    assert writer.commit_join("x", EAST + WEST)


def declare_domains(witnesses, layout):
    """Return the writer of a first epoch, in which `NAMES` have joined in the domains of `layout`."""
    writer = Writer(witnesses)
    for name, domain in zip(NAMES, layout, strict=True):
        writer.append_record(ClinicJoined(clinic=name, key=name, domain=domain, witness=name))
    assert writer.replicate_log(NAMES)
    return writer


@pytest.mark.parametrize("layout", ["xxxyz", "xxxyy"])
def test_one_empty_disk_in_a_restarted_domain_needs_no_consent_if_all_answer(witnesses, layout):
    tail = declare_domains(witnesses, layout).batches
    witnesses |= {"a": create_empty_witness()} | {name: copy_witness(witnesses[name]) for name in "bc"}
    recovery = exchange_requests(Recovery(replay_batches(tail), tail, "second"), witnesses, NAMES)
    assert recovery.is_proven_for(replay_batches(tail))
    assert Writer(witnesses, NAMES, recovery).commit_join("x", NAMES)


@pytest.mark.parametrize("layout", ["xxxyz", ("x", "x", "x", None, None)])
def test_domain_with_a_majority_commits_nothing_that_its_old_disks_would_lose(witnesses, layout):
    writer = declare_domains(witnesses, layout)
    tail, old_disks = list(writer.batches), {name: copy_witness(witnesses[name]) for name in "abc"}
    poll = writer.replication.start_poll()
    assert not writer.commit_join("new", "abc")
    assert writer.replication.confirmed_poll >= poll
    assert writer.replicate_log("abcd")
    witnesses |= old_disks
    recovery = exchange_requests(Recovery(replay_batches(tail), tail, "second"), witnesses, "abce")
    assert not recovery.adopted
    assert "new" in Writer(witnesses, NAMES, recovery).state.joined_sequences


@pytest.mark.parametrize("host", "ad")
def test_witness_stays_in_its_domain_after_its_host_is_revoked(witnesses, host):
    writer = declare_domains(witnesses, "xxxyz")
    writer.append_record(NodeRevoked(name=host, role="clinic", keys=(host,), reason="left"))
    assert writer.replicate_log(NAMES)
    assert not writer.commit_join("new", "abc")
    assert writer.replicate_log("abce")


def test_addition_counts_the_witness_of_a_revoked_host():
    state = replay_batches([create_genesis_batch(create_genesis("abcdef"))])
    for name, domain in zip("abcdefg", "xxyyzzx", strict=True):
        state.apply_record(ClinicJoined(clinic=name, key=name, domain=domain, witness=name))
    state.apply_record(NodeRevoked(name="a", role="clinic", keys=("a",), reason="left"))
    assert state.membership.choose_additions(["g"], state.domains.get_host_domain) == ["g"]
    assert state.choose_witness_additions(["g"]) == []


@pytest.mark.parametrize("layout", ["xxxyy", "xxxxy", "xxxxx"])
def test_smaller_of_two_domains_can_fail(witnesses, layout):
    writer = declare_domains(witnesses, layout)
    assert writer.commit_join("new", "abc")
    for name in "de":
        writer.append_record(NodeRevoked(name=name, role="clinic", keys=(name,), reason="revoked"))
    assert writer.replicate_log("abc")


def test_epoch_is_fenced_if_only_one_domain_has_no_higher_promise(witnesses):
    writer = declare_domains(witnesses, "xxxyz")
    for name in "de":
        assert not writer.replication.is_fenced
        witnesses[name].handle_request(Promise(9, "rival"))
        assert writer.commit_join(f"after-{name}", NAMES) == (name == "d")
    assert writer.replication.is_fenced


def test_addition_needs_a_founder_outside_the_domain_with_their_majority(witnesses):
    writer = declare_domains(witnesses, "xxxyy")
    for name, domain in zip("fghi", "yzzz", strict=True):
        witnesses[name] = create_witness()
        writer.append_record(NodeEnrolled(name=name, role="witness", key=name, invitation=name))
        writer.append_record(ClinicJoined(clinic=name, key=name, domain=domain, witness=name))
    writer.append_record(WitnessesJoining(names=tuple("fghi")))
    writer.replication.membership = writer.state.membership
    assert not writer.replicate_log("abcfghi")
    assert writer.replicate_log("abcdfghi")


def test_doubt_does_not_list_a_witness_that_is_alone_in_its_domain(witnesses):
    tail = declare_domains(witnesses, "xxyyz").batches
    witnesses |= {name: copy_witness(witnesses[name]) for name in "ab"}
    recovery = Recovery(replay_batches(tail), tail, "second")
    recovery.stop_waiting("abce")
    doubt = exchange_requests(recovery, witnesses, "abce").describe_doubt(replay_batches(tail))
    assert doubt == "no answer: d; restarted, perhaps from an old disk: a, b"


@pytest.mark.parametrize(
    ("restarted", "answering"), [("", NORTH + WEST), ("dg", NORTH + WEST), (ALL, ALL), (ALL, ALL[1:])]
)
def test_lost_domain_or_restart_of_all_needs_no_consent(domains, restarted, answering):
    domains.restart_witnesses(domains.copy_disks(restarted))
    assert domains.start_writer(answering).commit_join("x", answering)


def test_restarted_domain_counts_in_full_once_it_is_confirmed(domains):
    domains.restart_witnesses(domains.copy_disks(EAST))
    assert domains.writer.replicate_log(ALL)
    assert domains.start_writer(EAST + WEST).commit_join("x", EAST + "gh")


def test_old_domain_does_not_give_one_epoch_to_two_coordinators(domains):
    old_disks = domains.copy_disks(EAST)
    first = domains.recover_log(EAST + NORTH)
    domains.restart_witnesses(old_disks)
    second = domains.recover_log(EAST + WEST)
    assert first.adopted
    assert not second.adopted
    assert exchange_requests(second, domains.witnesses, ALL).epoch > first.epoch


def test_old_domain_does_not_reactivate_a_superseded_coordinator(domains):
    old_disks, replication = domains.copy_disks(EAST), domains.writer.replication
    assert domains.start_writer(EAST + NORTH).commit_join("x", EAST + NORTH)
    domains.restart_witnesses(old_disks)
    poll = replication.start_poll()
    assert not domains.writer.commit_join("y", EAST + WEST)
    assert replication.confirmed_poll < poll
    assert not domains.writer.replicate_log(ALL)
    assert replication.is_fenced


@pytest.mark.parametrize(("empty_names", "is_proven"), [("ab", True), ("abc", False), ("abcde", False)])
def test_answers_of_all_witnesses_prove_nothing_if_a_majority_is_empty(empty_names, is_proven):
    keys = {name: f"{PLACEHOLDER_PREFIX}{name}" for name in NAMES}
    tail = [create_genesis_batch(msgspec.structs.replace(create_genesis(NAMES), witnesses=keys))]
    witnesses = {name: create_witness() for name in NAMES}
    assert Writer(witnesses, NAMES, Recovery(replay_batches(tail), tail, "first")).commit_join("x", NAMES)
    witnesses |= {name: create_empty_witness() for name in empty_names}
    recovery = exchange_requests(Recovery(replay_batches(tail), tail, "second"), witnesses, NAMES)
    assert (bool(recovery.adopted), recovery.is_waiting) == (is_proven, not is_proven)


def fork_ledger(witnesses):
    """Return the writer of a longer log, which only `e` keeps, and that of a fork from four old disks."""
    first = Writer(witnesses)
    assert first.commit_join("kept", NAMES)
    old_disks = {name: copy_witness(witnesses[name]) for name in "abcd"}
    assert all(first.commit_join(name, NAMES) for name in "xyz")
    witnesses.update(old_disks, e=copy_witness(witnesses["e"]))
    return first, Writer(witnesses, "abcd")


def test_witness_keeps_committed_batches_until_their_loss_is_accepted(witnesses):
    first, fork = fork_ledger(witnesses)
    assert fork.commit_join("new", NAMES)
    assert read_log(witnesses["e"]) == first.batches
    assert fork.replication.conflicts == {"e": first.state.joined_sequences["y"]}
    fork.replication.accept_losses(fork.replication.epoch)
    assert fork.replicate_log(NAMES)
    assert read_log(witnesses["e"]) == fork.batches


def test_standby_keeps_committed_batches_until_their_loss_is_accepted(witnesses):
    first, fork = fork_ledger(witnesses)
    assert fork.commit_join("new", "abcd")
    last = first.batches[-1]
    identity = BatchIdentity(last.index, last.epoch, last.compute_hash(), last.last_sequence)
    assert not fork.replication.compare_copy("a standby", identity)
    for tail, expected in ((first.batches, last), (first.batches[:3], None)):
        recovery = exchange_requests(Recovery(STATE, tail, str(len(tail))), witnesses, "abcd")
        assert recovery.find_replaced_batch() == expected
    fork.replication.accept_losses(fork.replication.epoch)
    assert fork.replication.compare_copy("a standby", identity)


def test_consent_replaces_a_fork_that_has_the_same_epoch_number(witnesses):
    assert Writer(witnesses).commit_join("kept", NAMES)
    old_disks = {name: copy_witness(witnesses[name]) for name in "abcd"}
    first = Writer(witnesses)
    assert all(first.commit_join(name, NAMES) for name in "xyz")
    witnesses.update(old_disks)
    fork = Writer(witnesses, "abcd")
    assert fork.commit_join("new", NAMES)
    assert (fork.replication.epoch, list(fork.replication.conflicts)) == (first.replication.epoch, ["e"])
    fork.replication.accept_losses(fork.replication.epoch)
    assert fork.replicate_log(NAMES)
    assert read_log(witnesses["e"]) == fork.batches


def append_snapshots(writer, prefix, count, names):
    for index in range(count):
        assert writer.commit_join(f"{prefix}{index}", names)
        writer.append_snapshot()
        assert writer.replicate_log(names)
    assert writer.commit_join(prefix, names)


@pytest.mark.parametrize("snapshot_count", [0, 2, 4, 9])
def test_witness_drops_the_segments_of_an_abandoned_fork(witnesses, snapshot_count):
    first = Writer(witnesses)
    assert first.commit_join("kept", NAMES)
    old_disks = {name: copy_witness(witnesses[name]) for name in "abcd"}
    append_snapshots(first, "x", 6, NAMES)
    witness = witnesses["e"]
    while batches := witness.log.list_compactable_batches(400):
        witness.store_segment(encode_segment(batches))
    assert witness.scrub_segment(len(first.batches) // 2)
    witnesses.update(old_disks)
    append_snapshots(fork := Writer(witnesses, "abcd"), "y", snapshot_count, "abcd")
    fork.replication.accept_losses(fork.replication.epoch)
    assert fork.replicate_log(NAMES)
    for _ in fork.batches:
        witness.handle_request(PrependHistory(fork.batches[: witness.log.get_first_index() - 1]))
    hashes = [witness.handle_request(IdentifyBatch(batch.index)).identity.hash for batch in fork.batches]
    assert hashes == [batch.compute_hash() for batch in fork.batches]


@pytest.mark.parametrize("offset", [-1, 1])
def test_batch_that_does_not_continue_the_sequence_is_refused_at_every_step(witnesses, offset):
    writer = Writer(witnesses)
    assert writer.replicate_log(NAMES)
    payload = encode_payload([ClinicJoined(clinic="x", key="x")])
    with pytest.raises(SequenceGapError):
        writer.replication.append_batch(payload, writer.state.sequence + 1 + offset)
    valid = writer.replication.append_batch(payload, writer.state.sequence + 1)
    batch = msgspec.structs.replace(valid, last_sequence=valid.last_sequence + offset)
    for batches in ([batch], [writer.batches[-1], batch]):
        assert not witnesses["a"].handle_request(Append(1, batches, False)).is_accepted
    with pytest.raises(SequenceGapError):
        replay_batches([*writer.batches, batch])
    with pytest.raises(SequenceGapError):
        Replica(None, list(writer.batches)).adopt_log([*writer.batches, batch])
    assert witnesses["a"].handle_request(Append(1, [valid], False)).is_accepted


def test_log_of_schema_4_is_read_and_migrated(tmp_path):
    path, state = tmp_path / ARCHIVE_NAME, (1, 7, "nonce", 1, 1)
    with closing(open_database(path, LOG_SCHEMA[:4], is_durable=True)) as database, database:
        row = GENESIS.compute_hash(), msgspec.msgpack.encode(GENESIS)
        database.execute("INSERT INTO batches VALUES (1, 1, ?, x'', ?)", row)
        database.execute("DELETE FROM log_state")
        database.execute(
            "INSERT INTO log_state VALUES (?, ?, ?, ?, ?, ?)", (*state, _compute_checksum(state))
        )
    assert read_stored_state(tmp_path) == STATE
    with closing(open_database(path, LOG_SCHEMA, is_durable=True)) as database:
        reply = Witness(database).handle_request(Promise(0, ""))
    assert (reply.promised_epoch, reply.is_voter, reply.position.last_index) == (7, True, 1)
