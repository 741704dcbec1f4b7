"""One delta on one base has one outcome, whether the state or the history decides it."""

import shutil

import pytest

from peermoe.config import RoundConfig
from peermoe.coordinator.archive import Archive
from peermoe.coordinator.core import events
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.coordinator.core_driver import CoreDriver
from peermoe.errors import RefusalError
from peermoe.ledger import records
from peermoe.ledger.batch import Batch, create_genesis_batch, encode_payload
from peermoe.ledger.deltas import DeltaIndex
from peermoe.ledger.models import set_model
from peermoe.ledger.state import create_state
from peermoe.matching import create_matcher
from peermoe.protocol import control
from peermoe.runtime.tasks import TaskOwner
from tests.ledger.builders import CLINICS, build_commit, build_save, create_digest, create_genesis

DELTA, INITIAL = create_digest("delta"), create_digest(0)


class Ledger:
    def __init__(self, directory, tasks):
        self.state = create_state(create_genesis())
        self.batch = create_genesis_batch(self.state.genesis)
        self.archive = Archive(directory, self.batch, tasks)
        self.archive.add_batch(self.batch, self.batch.decode_records(), starts_at_snapshot=True)
        for clinic in CLINICS:
            self.commit_record(records.ClinicJoined(clinic=clinic, key=f"key-{clinic}"))
        self.commit_record(records.TrainingPaused(round=0))

    def commit_record(self, record):
        self.batch = Batch(
            index=self.batch.index + 1,
            epoch=0,
            previous_hash=self.batch.compute_hash(),
            last_sequence=self.state.apply_record(record),
            snapshot_index=1,
            payload=encode_payload([record]),
        )
        self.archive.add_batch(self.batch, self.batch.decode_records())
        return self.state.sequence

    def save_delta(self, clinic):
        return self.commit_record(build_save(self.state, clinic, digest=DELTA, is_external=True))

    def prune_bases(self):
        for _ in range(records.MAX_STALENESS + 2):
            self.commit_record(build_save(self.state, "d", holders=("b", "c")))
            self.commit_record(build_commit(self.state))

    def roll_back_to_head(self):
        head = self.state.get_head(0)
        record = records.VersionRolledBack(
            expert=0,
            lineage=0,
            version=head.number + 1,
            parent_version=head.number,
            restored_version=head.number,
            digest=head.digest,
            round=0,
            holders=("c", "d"),
            retired_contributions=tuple(self.state.lineages[0].pending),
        )
        self.commit_record(record)

    def request_save(self, clinic, base_version, base_digest=INITIAL, needs_record=False):
        """Return a new coordinator's answer: the receipt's sequence, the refusal's code, or "new"."""
        model = self.state.genesis.model
        machine = CoordinatorMachine(
            self.state, RoundConfig(), create_matcher("usage", model), 0.0, history=self.archive
        )
        driver = CoreDriver(machine, self.archive)
        hello = control.Hello(self.state.joined_sequences[clinic], None, 100.0, 100.0, model, True, [])
        driver.send_event(events.SessionOpened(clinic, f"key-{clinic}", hello))
        declaration = control.Declaration(0, base_version, base_digest, DELTA, 10, True)
        declare = control.Declare(declaration, False, True, needs_record=needs_record)
        driver.send_event(events.MessagesReceived(clinic, [declare]))
        for message in driver.request_effect(events.Flush(), events.Commit).output.messages[clinic]:
            match message:
                case control.Receipt():
                    return message.sequence
                case control.Refusal():
                    # A new request overrides a refusal that has a `sequence`.
                    return "new" if message.sequence else message.code
                case control.Holders():
                    return "new"
        return None


@pytest.fixture
async def ledger(tmp_path):
    (tmp_path / "state").mkdir()
    ledger = Ledger(tmp_path / "state", tasks := TaskOwner())
    await ledger.archive.read_tail()
    yield ledger
    await tasks.cancel_tasks()


async def test_receipt_on_a_second_number_of_the_base_outlasts_the_base(ledger):
    sequence = ledger.save_delta("a")
    ledger.commit_record(build_commit(ledger.state, contributions=(), digest=INITIAL))
    assert ledger.request_save("b", 1) == sequence
    ledger.prune_bases()
    for _ in ("before the write", "after the write"):
        assert [ledger.request_save("b", number) for number in range(3)] == [sequence] * 3
        await ledger.archive.read_tail()


async def test_each_rollback_to_the_same_weights_is_another_base(ledger):
    first = ledger.save_delta("a")
    ledger.roll_back_to_head()
    ledger.roll_back_to_head()
    assert [ledger.request_save("a", number) for number in range(3)] == [first, "stale_base", "new"]
    # The refusal's record was applied only to the state.
    ledger.state.sequence = ledger.batch.last_sequence
    second = ledger.save_delta("a")
    assert [ledger.request_save("b", number) for number in (0, 2)] == [first, second]
    ledger.prune_bases()
    await ledger.archive.read_tail()
    assert [ledger.request_save("b", number) for number in range(3)] == [first, "stale_base", second]


async def test_version_0_keeps_its_digest_after_a_model_replacement(ledger):
    ledger.roll_back_to_head()
    sequence = ledger.save_delta("a")
    ledger.prune_bases()
    genesis = ledger.state.genesis
    digests = genesis.initial_digests | {0: create_digest("other initial weights")}
    ledger.state.genesis = set_model(genesis, records.ModelDescription(genesis.model, digests))
    assert [ledger.request_save("b", number) for number in (1, 0)] == [sequence, "stale_base"]


@pytest.mark.parametrize("is_merged", [False, True])
async def test_save_before_a_snapshot_of_the_first_release_is_found(ledger, is_merged):
    sequence = ledger.save_delta("a")
    if is_merged:
        ledger.commit_record(build_commit(ledger.state))
    ledger.state.deltas = DeltaIndex()
    assert ledger.request_save("b", 0) == sequence


async def test_delta_of_a_revoked_author_is_saved_again_or_keeps_its_receipt(ledger):
    sequence = ledger.save_delta("a")
    ledger.commit_record(build_save(ledger.state, "c"))
    ledger.commit_record(
        records.NodeRevoked(
            name="a", role="clinic", keys=("key-a",), reason="revoked", retired_contributions=("a:0:0",)
        )
    )
    assert (ledger.request_save("b", 0), ledger.request_save("c", 0)) == ("new", sequence)


async def test_saved_identity_gives_no_receipt_for_another_base_digest(ledger):
    ledger.save_delta("a")
    assert ledger.request_save("a", 0, create_digest("fork")) == "forked_base"


@pytest.mark.parametrize("clinic", "abd")
async def test_wrong_base_number_does_not_deny_a_save(ledger, clinic):
    sequence = ledger.save_delta("a")
    ledger.commit_record(build_commit(ledger.state))
    for _ in ("in the state", "in the history"):
        for number in (-1, 1, ledger.state.get_head(0).number, 1000):
            assert ledger.request_save(clinic, number, needs_record=True) == sequence
        assert ledger.request_save(clinic, 0) == sequence
        ledger.prune_bases()


async def test_wrong_base_number_gets_the_latest_receipt_after_a_rollback(ledger):
    first = ledger.save_delta("a")
    ledger.roll_back_to_head()
    assert [ledger.request_save("b", number, needs_record=True) for number in (1000, 1)] == [first, "new"]
    second = ledger.save_delta("a")
    for _ in ("in the state", "in the history"):
        answers = [ledger.request_save("b", number, needs_record=True) for number in (0, 1, 1000)]
        assert answers == [first, second, second]
        ledger.prune_bases()


@pytest.mark.parametrize(("number", "code"), [(1, "forked_base"), (1000, "unknown_base")])
async def test_wrong_base_number_of_an_unsaved_delta_is_refused(ledger, number, code):
    ledger.commit_record(build_save(ledger.state, "a"))
    ledger.commit_record(build_commit(ledger.state))
    assert ledger.request_save("b", number, needs_record=True) == code


async def test_older_file_copied_over_the_open_archive_denies_no_save(ledger, tmp_path):
    archive, path = ledger.archive, tmp_path / "state" / "ledger.sqlite"

    async def write_file():
        await archive.read_tail()
        archive._database.execute("PRAGMA wal_checkpoint(TRUNCATE)")

    await write_file()
    shutil.copyfile(path, tmp_path / "backup")
    sequence = ledger.save_delta("a")
    ledger.prune_bases()
    await write_file()
    shutil.copyfile(tmp_path / "backup", path)
    assert {ledger.request_save(clinic, 0) for clinic in "ab"} <= {sequence, "catching_up"}
    with pytest.raises(RefusalError, match="still copying"):
        archive.lookup_identity("c:0:0", sequence)
    await archive.read_tail()
    assert {ledger.request_save(clinic, 0) for clinic in "ab"} == {sequence}
    assert (await archive.read_records(0, 1 << 30))[-1][0] == ledger.state.sequence
