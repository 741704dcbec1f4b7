"""The ledger's rules for deferred remainders."""

import msgspec
import pytest

from peermoe.ledger import records
from peermoe.ledger.state import LedgerState
from tests.ledger.builders import build_commit, build_save, create_digest, create_joined_state
from tests.ledger.test_state import assert_rejected, build_revocation, build_rollback, split_clinic


@pytest.fixture
def state():
    return create_joined_state(max_staleness=2, retained_versions=2)


def build_merge(state, clinic="a", **fields):
    """Save a contribution of `clinic`, and return its merge, which by default defers its remainder."""
    state.apply_record(build_save(state, clinic))
    defaults = {"defers_remainder": True, "remainder_digest": create_digest(("rounding", state.sequence))}
    return build_commit(state, state.get_lineage(clinic, 0), **defaults | fields)


def build_remainder(version, holders=("c", "d")):
    return records.RemainderSaved(
        expert=0,
        version=version,
        lead_digest=create_digest(("lead", version)),
        lead_size=1,
        tail_digest=create_digest(("tail", version)),
        tail_size=1,
        holders=holders,
    )


def merge_and_save_remainder(state, clinic="a", **fields):
    state.apply_record(merge := build_merge(state, clinic, **fields))
    state.apply_record(build_remainder(merge.version))


def test_inputs_are_held_until_the_remainder_is_saved_once(state):
    state.apply_record(merge := build_merge(state))
    state.apply_record(build_revocation("a"))
    index = state.get_remainders(0)
    assert index.find_contribution("a:0:0")
    assert index.blobs.keys() == {create_digest(0), merge.digest, merge.remainder_digest}
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=LedgerState) == state
    assert_rejected(state, build_remainder(1, holders=("c",)), "two distinct holders")
    assert_rejected(state, build_remainder(2), "not awaited")

    state.apply_record(saved := build_remainder(1))
    assert index.find_contribution("a:0:0") is None
    assert index.blobs.keys() == {saved.lead_digest, saved.tail_digest}
    assert_rejected(state, saved, "not awaited")


@pytest.mark.parametrize(
    ("fields", "rule"),
    [
        ({"added_remainder_ids": ("1",)}, "not saved and missing"),
        ({"added_remainder_ids": ("2", "2")}, "not saved and missing"),
        ({"added_remainder_ids": ("3",)}, "not saved and missing"),
        ({"added_remainder_ids": ("2",), "defers_remainder": False}, "tail is dropped"),
        ({"remainder_digest": None}, "lossy encoding"),
    ],
    ids=["already-added", "listed-twice", "unsaved", "without-tail", "lossless"],
)
def test_invalid_merge_is_rejected(state, fields, rule):
    merge_and_save_remainder(state)
    merge_and_save_remainder(state, added_remainder_ids=("1",))
    state.apply_record(build_merge(state))
    assert_rejected(state, build_merge(state, **fields), rule)


def test_both_lineages_of_a_split_add_a_remainder_that_is_saved_later(state):
    state.apply_record(build_merge(state))
    lineage = split_clinic(state, "b")
    state.apply_record(build_remainder(1))
    for clinic in "ab":
        merge_and_save_remainder(state, clinic, added_remainder_ids=("1",))
    assert [state.get_head(key).remainder_ids for key in (0, lineage)] == [("3",), ("4",)]


def test_parents_deferred_rounding_error_needs_no_deferring_merge(state):
    state.apply_record(first := build_merge(state, defers_remainder=False))
    state.apply_record(build_merge(state, defers_remainder=False, defers_parent_remainder=True))
    assert state.get_remainders(0).blobs.keys() == {first.remainder_digest}
    state.apply_record(build_merge(state, defers_remainder=False, added_remainder_ids=("2-parent",)))
    assert state.get_head(0).remainder_ids == ()


def test_rollback_withdraws_the_remainders_of_later_merges(state):
    merge_and_save_remainder(state)
    merge_and_save_remainder(state, added_remainder_ids=("1",))
    assert_rejected(state, build_rollback(state, 1, remainder_ids=("7",)), "remainder is not retained")
    state.apply_record(build_rollback(state, 1, remainder_ids=("1",)))
    merge = build_merge(state, added_remainder_ids=("1",))
    assert_rejected(
        state, msgspec.structs.replace(merge, added_remainder_ids=("2",)), "not saved and missing"
    )
    state.apply_record(merge)


def test_remainder_is_held_exactly_as_long_as_its_release(state):
    merge_and_save_remainder(state)
    state.apply_record(records.ReleaseCreated(name="first", round=0, created_at=0.0, is_daily=False))
    for version in range(1, 4):
        merge_and_save_remainder(state, added_remainder_ids=(str(version),))
    tail_digest = build_remainder(1).tail_digest
    assert tail_digest in state.get_remainders(0).blobs
    state.apply_record(records.ReleaseDeleted(name="first"))
    assert tail_digest not in state.get_remainders(0).blobs


def test_shorter_retention_releases_the_remainders_of_earlier_versions(state):
    merge_and_save_remainder(state)
    merge_and_save_remainder(state, added_remainder_ids=("1",))
    state.apply_record(records.RetentionChanged(retained_versions=0))
    assert state.get_remainders(0).blobs.keys() == {create_digest((part, 2)) for part in ("lead", "tail")}
    merge_and_save_remainder(state)
    assert state.get_remainders(0).by_id.keys() == {"2", "3"}
    merge_and_save_remainder(state, added_remainder_ids=("2", "3"))
    state.apply_record(records.RetentionChanged(retained_versions=None))
    merge_and_save_remainder(state, added_remainder_ids=("4",))
    assert state.get_remainders(0).by_id.keys() == {"4", "5"}
    assert [version.remainder_ids for version in state.list_retained_versions(0)] == [("4",), ("5",)]
