"""What the history states about the versions of release 0.1.0."""

import pytest

from peermoe.blobs.merge_rule import NO_HISTORY, NormHistory
from peermoe.errors import RefusalError
from peermoe.ledger.delta_history import list_lookup_keys
from peermoe.ledger.records import EpochStarted
from peermoe.migrations.norm_histories import find_norm_history
from peermoe.migrations.unowned_state import is_foreign_state
from tests.ledger.builders import build_commit, build_save, create_digest, create_joined_state
from tests.ledger.test_state import build_rollback

FOREIGN = create_digest("foreign")


class History:
    """Version N of expert 0 has the typical norm N, up to 12."""

    def __init__(self):
        self.state, self.records = create_joined_state(), []
        for number in range(1, 13):
            self.state.apply_record(build_save(self.state))
            self.commit_record(build_commit(self.state, norm_history=NormHistory(number, True)))

    def commit_record(self, record):
        self.records.append((self.state.apply_record(record), record))

    def list_records(self, key, _):
        return [item for item in self.records if key in list_lookup_keys(item[1])]


def refuse_lookup(*_):
    raise RefusalError("catching_up", "")


@pytest.fixture
def history():
    return History()


def test_rollback_restores_the_norm_history_of_the_merge_behind_its_target(history):
    state = history.state
    history.commit_record(build_rollback(state, 9))
    history.commit_record(build_commit(state, contributions=(), digest=state.get_head(0).digest))
    state.apply_record(EpochStarted(epoch=state.epoch + 1, protocol_version=3))
    state.apply_record(build_rollback(state, 14, norm_history=find_norm_history(history.list_records, 0, 14)))
    assert state.get_norm_context(0).lineage.typical_norm == 9


def test_rollback_clears_a_norm_history_that_is_not_recorded_or_not_copied(history):
    state = history.state
    state.apply_record(build_save(state))
    history.commit_record(build_commit(state))
    assert find_norm_history(history.list_records, 0, 13) == NO_HISTORY
    state.apply_record(build_rollback(state, 12, norm_history=find_norm_history(refuse_lookup, 0, 12)))
    assert state.get_norm_context(0).lineage == NO_HISTORY


def check_directory(history, *stored, clinic="a", list_records=None):
    history.state.apply_record(EpochStarted(epoch=history.state.epoch + 1, protocol_version=4))
    return is_foreign_state(history.state, list_records or history.list_records, clinic, stored)


def test_stored_versions_are_foreign_only_if_the_ledger_contradicts_two_experts(history):
    pruned, head = (history.records[index][1].digest for index in (0, -1))
    foreign = (0, 1, FOREIGN), (1, 5, FOREIGN)
    assert check_directory(history, *foreign)
    assert not check_directory(history, foreign[0], (0, 12, FOREIGN))
    assert not check_directory(history, *foreign, list_records=refuse_lookup)
    for own_version in ((0, 1, pruned), (0, 0, pruned), (0, 0, head)):
        assert not check_directory(history, *foreign, own_version)


@pytest.mark.parametrize("expert", [0, 1])
def test_foreign_unnumbered_versions_are_refused(history, expert):
    stored = [(expert, 0, FOREIGN), (2, 0, FOREIGN)]
    assert check_directory(history, *stored)
    assert not check_directory(history, *stored, list_records=refuse_lookup)


def test_directory_of_a_clinic_that_joined_after_the_upgrade_is_foreign(history):
    assert not check_directory(history)
    assert check_directory(history, clinic="later")
