from peermoe.blobs.merge_rule import NormHistory
from peermoe.ledger.records import EpochStarted
from tests.ledger.builders import build_commit, build_save, create_joined_state
from tests.ledger.test_state import build_rollback
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A rollback to a version of 0.1.0 keeps the clipping bound")
def test_rollback_restores_the_norm_history_of_its_target():
    state = create_joined_state()
    for typical_norm in (1.0, 3.0, 9.0):
        state.apply_record(build_save(state))
        state.apply_record(build_commit(state, norm_history=NormHistory(typical_norm, True)))
    state.apply_record(EpochStarted(epoch=state.epoch + 1, protocol_version=3))
    state.apply_record(build_rollback(state, 1))
    assert state.get_head(0).digest == state.versions[0][1].digest
    with expect_known_bug():
        assert state.get_norm_context(0).lineage.typical_norm == 1.0
