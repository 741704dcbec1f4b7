"""`rollback --round` on a ledger with the records and snapshots of release 0.1.0."""

from unittest import mock

import msgspec
import pytest

from peermoe.audit.network import iterate_holdings
from peermoe.coordinator.core.rollbacks import roll_back_model
from peermoe.errors import RefusalError
from peermoe.ledger import records
from peermoe.ledger.delta_history import History
from peermoe.ledger.state import LedgerState
from tests.ledger.builders import build_commit, build_save, create_joined_state
from tests.ledger.test_state import build_rollback, merge_contribution, split_clinic


def open_round(state):
    record = records.RoundOpened(round=state.round_number + 1, opened_at=0.0, run="run", training=True)
    state.apply_record(record)


def close_round(state):
    state.apply_record(records.RoundClosed(round=state.round_number))


def apply_released_rollback(state):
    """Restore version 1 with a record that has neither `is_after_round` nor `changes_cohorts`."""
    state.apply_record(msgspec.structs.replace(build_rollback(state, 1), round=state.round_number))


def load_released_snapshot(state):
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(state))
    del fields["legacy"], fields["min_rollback_round"]
    return msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=LedgerState)


def find_restored_version(state, round_number):
    repairer = mock.Mock(**{"gather_holders.return_value": ("c", "d")})
    restored = roll_back_model(mock.Mock(state=state, history=History()), repairer, round_number)
    return next(record.restored_version for record in restored if record.lineage == 0)


@pytest.fixture
def state():
    """Round N has made version N, and round 3 is open."""
    state = create_joined_state()
    for round_number in (1, 2, 3):
        open_round(state)
        merge_contribution(state)
        if round_number < 3:
            close_round(state)
    return state


@pytest.mark.parametrize(("is_after_round", "expected_version"), [(True, 3), (False, 4)])
def test_replayed_rollback_belongs_only_to_an_open_round(state, is_after_round, expected_version):
    for step in (apply_released_rollback, close_round)[:: -1 if is_after_round else 1]:
        step(state)
    state = msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=LedgerState)
    assert find_restored_version(state, 3) == expected_version
    open_round(state)
    assert [find_restored_version(state, number) for number in (2, 3, 4)] == [2, expected_version, 4]


def test_round_is_refused_if_the_snapshot_cannot_date_its_rollback(state):
    close_round(state)
    apply_released_rollback(state)
    state = load_released_snapshot(state)
    with pytest.raises(RefusalError, match="before or after the end of round 3"):
        find_restored_version(state, 3)
    assert find_restored_version(state, 2) == 2


def test_open_round_or_later_merge_dates_the_rollback_in_a_snapshot(state):
    apply_released_rollback(state)
    assert find_restored_version(load_released_snapshot(state), 3) == 4
    merge_contribution(state)
    close_round(state)
    assert find_restored_version(load_released_snapshot(state), 3) == 5


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_rounds_before_a_rollback_that_moved_clinics_are_refused(state, has_snapshot):
    state.apply_record(records.ReleaseCreated(name="v1", round=3, created_at=0.0))
    split_clinic(state, "a")
    close_round(state)
    apply_released_rollback(state)
    state.apply_record(records.ClinicsMoved(expert=0, lineage=0, clinics=("a",)))
    with pytest.raises(RefusalError, match="changed the cohorts"):
        find_restored_version(load_released_snapshot(state) if has_snapshot else state, 2)


def test_upgrade_forgets_the_remainders_that_peers_have_released(state):
    for name in ("earlier", "head"):
        state.apply_record(build_save(state))
        state.apply_record(build_commit(state, remainder_digest=name))
        state.apply_record(records.ReleaseCreated(name=name, round=3, created_at=0.0))
    state.apply_record(records.EpochStarted(epoch=1, protocol_version=3))
    state.apply_record(build_save(state))
    state.apply_record(build_commit(state, remainder_digest="later"))
    state.apply_record(records.EpochStarted(epoch=2, protocol_version=3))
    assert {item.digest for item in iterate_holdings(state) if "rounding" in item.subject} == {
        "head",
        "later",
    }


@pytest.mark.parametrize(("lineage", "holders"), [(1, ("c", "d")), (0, ("b", "c"))])
def test_upgrade_keeps_a_shared_remainder_only_for_the_expert_and_holders_of_its_head(
    state, lineage, holders
):
    for name in ("zeros", "head"):
        state.apply_record(build_save(state))
        state.apply_record(build_commit(state, remainder_digest=name))
    state.apply_record(build_commit(state, 1))
    head = state.get_head(lineage)
    head.remainder_digest, head.holders = "zeros", holders
    state.apply_record(records.EpochStarted(epoch=1, protocol_version=3))
    assert tuple(item.holder for item in iterate_holdings(state) if item.digest == "zeros") == holders
