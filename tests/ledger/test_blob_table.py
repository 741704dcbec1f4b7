"""The ledger's table of blobs, and the remainders that versions lack."""

import msgspec
import pytest

from peermoe.ledger import records
from peermoe.ledger.live_blobs import list_live_blobs
from peermoe.ledger.state import LedgerState
from tests.ledger.builders import build_commit, build_save, create_digest, create_joined_state
from tests.ledger.test_state import assert_rejected, build_revocation, build_rollback, split_clinic


@pytest.fixture
def state():
    return create_joined_state(max_staleness=2, retained_versions=2)


def start_epoch(state, protocol_version):
    state.apply_record(records.EpochStarted(epoch=state.epoch + 1, protocol_version=protocol_version))


def build_merge(state, clinic="a", **fields):
    """Save a contribution of `clinic`, and return its merge."""
    state.apply_record(build_save(state, clinic))
    defaults = {"step_digest": "step", "remainder_digest": create_digest(("rounding", state.sequence))}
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


def build_change(digest, holders):
    return records.HoldersChanged(expert=0, lineage=0, digest=digest, holders=holders, blob_digest=digest)


def list_holders(state):
    return {blob.key: blob.holders for blob in list_live_blobs(state, 0)}


def defer_rounding_error(state):
    """Commit two merges, and return the first one's remainder, which the second lacks."""
    state.apply_record(first := build_merge(state))
    state.apply_record(build_merge(state, defers_parent_remainder=True))
    return first.remainder_digest


def test_versions_and_releases_share_one_entry_for_each_blob(state):
    state.apply_record(merge := build_merge(state))
    state.apply_record(records.ReleaseCreated(name="first", round=0, created_at=0.0))
    lineage = split_clinic(state, "b")
    state.apply_record(build_change(merge.digest, ("a", "b", "c")))
    assert list_holders(state) == {merge.digest: ("a", "b", "c"), merge.remainder_digest: merge.holders}
    versions = state.get_head(0), state.get_head(lineage), state.releases.find_version(0, merge.digest)
    assert {version.holders for version in versions} == {("a", "b", "c")}
    assert_rejected(state, build_change(merge.digest, ("a",)), "two distinct holders")
    assert_rejected(state, build_change("other", ("a", "b")), "not retained")
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=LedgerState) == state


def test_empty_version_leaves_the_holders_of_the_remainder_unchanged(state):
    state.apply_record(merge := build_merge(state))
    state.apply_record(build_commit(state, holders=("a", "b"), remainder_digest=merge.remainder_digest))
    assert list_holders(state) == {merge.digest: ("a", "b"), merge.remainder_digest: merge.holders}


@pytest.mark.parametrize("added_ids", [("2-parent",), ("4-parent", "4-parent"), ("7",)])
def test_only_a_remainder_that_the_parent_lacks_is_added(state, added_ids):
    defer_rounding_error(state)
    state.apply_record(build_merge(state, added_remainder_ids=("2-parent",)))
    state.apply_record(build_merge(state, defers_parent_remainder=True))
    assert_rejected(state, build_merge(state, added_remainder_ids=added_ids), "not missing from the parent")


def test_both_lineages_of_a_split_add_a_remainder(state):
    defer_rounding_error(state)
    lineage = split_clinic(state, "b")
    for clinic in "ab":
        state.apply_record(build_merge(state, clinic, added_remainder_ids=("2-parent",)))
    assert [state.get_head(key).remainder_ids for key in (0, lineage)] == [(), ()]


def test_rollback_restores_the_remainders_of_its_target(state):
    defer_rounding_error(state)
    state.apply_record(build_merge(state, added_remainder_ids=("2-parent",), defers_parent_remainder=True))
    assert_rejected(state, build_rollback(state, 2, remainder_ids=("7",)), "remainder is not retained")
    state.apply_record(build_rollback(state, 2, remainder_ids=("2-parent",)))
    merge = build_merge(state, added_remainder_ids=("2-parent",))
    assert_rejected(state, msgspec.structs.replace(merge, added_remainder_ids=("3-parent",)), "not missing")
    state.apply_record(merge)


@pytest.mark.parametrize("ending", ["release", "retention"])
def test_blobs_are_held_exactly_as_long_as_a_release_or_the_window_reaches_them(state, ending):
    digests = {defer_rounding_error(state), *state.get_head(0).list_blobs()}
    if ending == "release":
        state.apply_record(records.ReleaseCreated(name="first", round=0, created_at=0.0))
    state.apply_record(build_merge(state, added_remainder_ids=("2-parent",)))
    for _ in range(3 if ending == "release" else 0):
        state.apply_record(build_merge(state))
    assert digests <= state.get_blob_table(0).blobs.keys()
    state.apply_record(
        records.ReleaseDeleted(name="first")
        if ending == "release"
        else records.RetentionChanged(retained_versions=0)
    )
    assert digests.isdisjoint(state.get_blob_table(0).blobs)
    assert state.get_blob_table(0).blobs.keys() == list_holders(state).keys()


def test_upgrade_holds_what_the_remainders_of_release_0_2_need(state):
    start_epoch(state, 3)
    state.apply_record(first := build_merge(state, defers_remainder=True))
    assert_rejected(state, build_remainder(2), "not awaited")
    state.apply_record(saved := build_remainder(1, ("a", "b")))
    assert_rejected(state, saved, "not awaited")
    state.apply_record(second := build_merge(state, defers_remainder=True, added_remainder_ids=("1",)))
    state.apply_record(
        records.RemainderHoldersChanged(expert=0, digest=saved.tail_digest, holders=("b", "c"))
    )
    start_epoch(state, 4)
    state.apply_record(build_revocation("a"))
    assert_rejected(state, build_remainder(2), "not awaited")
    assert list_holders(state) == {
        "a:0:1": ("b", "c"),
        saved.lead_digest: ("a", "b"),
        saved.tail_digest: ("b", "c"),
        **{digest: merge.holders for merge in (first, second) for digest in merge.list_blobs()},
    }
