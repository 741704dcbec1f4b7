"""What the history states about the versions of release 0.1.0."""

import pytest

from peermoe.blobs.merge_rule import NO_HISTORY, NormHistory
from peermoe.errors import RefusalError
from peermoe.ledger.delta_history import list_lookup_keys
from peermoe.ledger.legacy_history import find_norm_history, match_stored_versions
from peermoe.ledger.records import EpochStarted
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


def test_stored_versions_are_foreign_only_if_the_ledger_contradicts_two_experts(history):
    def match_versions(*stored, list_records=history.list_records):
        return match_stored_versions(history.state, list_records, stored)

    pruned, head = (history.records[index][1].digest for index in (0, -1))
    assert match_versions((0, 12, FOREIGN), (1, 5, FOREIGN), (0, 1, pruned)) is None
    assert match_versions((0, 1, pruned)) is True
    assert match_versions((0, 0, head)) is True
    assert match_versions((0, 1, FOREIGN), (1, 5, FOREIGN)) is False
    assert match_versions((0, 1, FOREIGN), (1, 5, FOREIGN), list_records=refuse_lookup) is None
    assert match_versions((0, 0, pruned), (1, 5, FOREIGN)) is None


def test_one_equal_version_does_not_confirm_foreign_unnumbered_versions(history):
    stored = [(0, 0, history.records[-1][1].digest), (1, 0, FOREIGN), (2, 0, FOREIGN)]
    assert match_stored_versions(history.state, history.list_records, stored) is None


@pytest.mark.parametrize("expert", [0, 1])
def test_foreign_unnumbered_versions_are_refused(history, expert):
    stored = [(expert, 0, FOREIGN), (2, 0, FOREIGN)]
    assert match_stored_versions(history.state, history.list_records, stored) is False
    assert match_stored_versions(history.state, refuse_lookup, stored) is None


def test_pruned_unnumbered_version_identifies_its_network(history):
    stored = [(0, 0, history.records[0][1].digest)]
    assert match_stored_versions(history.state, history.list_records, stored) is True
