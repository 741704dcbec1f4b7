import copy

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from peermoe.blobs.merge_rule import NO_HISTORY, NormHistory
from peermoe.errors import RefusalError
from peermoe.ledger import records
from peermoe.ledger.records import MAX_STALENESS, MergedContribution
from peermoe.ledger.state import LedgerState, RuleViolationError
from peermoe.model.protocol import SHARED
from tests.ledger.builders import CLINICS, build_commit, build_save, create_digest, create_joined_state


@pytest.fixture
def state():
    return create_joined_state()


def assert_rejected(state, record, rule):
    before = copy.deepcopy(state)
    with pytest.raises(RuleViolationError, match=rule):
        state.apply_record(record)
    assert state == before


def merge_contribution(state, clinic="a"):
    state.apply_record(build_save(state, clinic))
    state.apply_record(build_commit(state, state.get_lineage(clinic, 0)))


def move_clinic(state, clinic, lineage):
    state.apply_record(build_commit(state, lineage, contributions=(), digest=state.get_head(lineage).digest))
    state.apply_record(records.ClinicsMoved(expert=0, lineage=lineage, clinics=(clinic,)))


def split_clinic(state, clinic):
    lineage = state.next_lineage
    source = state.get_lineage(clinic, 0)
    state.apply_record(records.LineageSplit(expert=0, lineage=lineage, source=source, round=0))
    move_clinic(state, clinic, lineage)
    return lineage


def build_rollback(state, restored_version, **fields):
    defaults = {
        "version": state.last_numbers[0] + 1,
        "parent_version": state.get_head(0).number,
        "digest": state.versions[0][restored_version].digest,
        "holders": ("c", "d"),
        "retired_contributions": tuple(state.lineages[0].pending),
    }
    return records.VersionRolledBack(
        expert=0, lineage=0, restored_version=restored_version, round=0, **defaults | fields
    )


def build_revocation(name, retired=()):
    return records.NodeRevoked(
        name=name, role="clinic", keys=(f"key-{name}",), reason="test", retired_contributions=retired
    )


def get_refusal_code(state, lineage, version, digest):
    with pytest.raises(RefusalError) as refusal:
        state.check_base(lineage, version, digest)
    return refusal.value.code


def test_merge_consumes_the_contribution_and_moves_the_head(state):
    assert state.apply_record(build_save(state)) == 6
    assert state.find_pending("a", 0, 0).sequence == 6
    state.apply_record(commit := build_commit(state, step_digest="step", remainder_digest="remainder"))
    head = state.get_head(0)
    assert (head.number, head.digest, head.parent_digest) == (1, commit.digest, create_digest(0))
    assert (head.step_digest, head.remainder_digest, head.merge_count) == ("step", "remainder", 1)
    assert state.find_pending("a", 0, 0) is None
    assert [state.is_identity_used(clinic, 0, 0) for clinic in "ab"] == [True, False]


@pytest.mark.parametrize(
    ("fields", "rule"),
    [
        ({"holders": ("b",)}, "two distinct holders"),
        ({"holders": ("b", "b")}, "two distinct holders"),
        ({"holders": ("a", "b")}, "other than the author"),
        ({"holders": ("b", "stranger")}, "holder is not a member"),
        ({"clinic": "stranger"}, "author is not a member"),
        ({"contribution_id": "b:0:0"}, "bad identity"),
        ({"expert": SHARED}, "bad identity"),
        ({"lineage": 1}, "not an open lineage of expert 0"),
        ({"base_version": 1}, "not in the ledger"),
        ({"base_version": -1}, "not in the ledger"),
        ({"base_digest": "other"}, "not other"),
    ],
)
def test_invalid_save_is_rejected(state, fields, rule):
    assert_rejected(state, build_save(state, **fields), rule)


def test_identity_is_saved_once_before_and_after_its_merge(state):
    state.apply_record(save := build_save(state))
    assert_rejected(state, build_save(state, digest="other"), "already used")
    state.apply_record(build_commit(state))
    assert_rejected(state, save, "already used")


@pytest.mark.parametrize(
    ("fields", "rule"),
    [
        ({"parent_version": 0}, "the head is version 1"),
        ({"version": 1}, "bad version number"),
        ({"version": 3}, "bad version number"),
        ({"holders": ("c", "c")}, "two distinct holders"),
        ({"expert": 1}, "not an open lineage"),
        ({"contributions": (MergedContribution("a:0:0", 0.5),)}, "not saved and unmerged"),
        ({"contributions": (MergedContribution("c:0:1", 0.5),)}, "not saved and unmerged"),
        ({"contributions": (MergedContribution("b:0:1", 0.5),) * 2}, "listed twice"),
        ({"contributions": (MergedContribution("b:0:1", 0.0),)}, "bad coefficient"),
        ({"contributions": (MergedContribution("b:0:1", 1.01),)}, "bad coefficient"),
        ({"contributions": (MergedContribution("b:0:1", float("nan")),)}, "bad coefficient"),
        ({"contributions": ()}, "empty version changes the digest"),
    ],
)
def test_invalid_commit_is_rejected(state, fields, rule):
    merge_contribution(state)
    state.apply_record(build_save(state, "b"))
    assert_rejected(state, build_commit(state, **fields), rule)


def test_base_expires_after_eight_merges_and_empty_versions_do_not_count(state):
    for _ in range(MAX_STALENESS):
        merge_contribution(state)
        state.apply_record(build_commit(state))
    state.apply_record(build_save(state, "b", base_version=0))
    state.apply_record(build_commit(state))
    assert get_refusal_code(state, 0, 0, create_digest(0)) == "stale_base"
    assert state.is_identity_used("b", 0, 0) is None


def test_split_lineages_share_only_their_common_ancestry(state):
    merge_contribution(state)
    lineage = split_clinic(state, "b")
    merge_contribution(state, "a")
    merge_contribution(state, "b")
    assert (state.lineages[0].ancestry, state.lineages[lineage].ancestry) == ([0, 1, 3], [0, 1, 2, 4])
    assert state.check_base(lineage, 1, state.versions[0][1].digest).number == 1
    assert get_refusal_code(state, lineage, 3, state.get_head(0).digest) == "forked_base"
    assert get_refusal_code(state, lineage, 5, "any") == "unknown_base"
    assert_rejected(state, build_save(state, "b", base_version=1, lineage=0), "wrong lineage")


def test_contribution_stays_on_its_lineage_when_its_author_moves(state):
    state.apply_record(build_save(state))
    lineage = split_clinic(state, "a")
    assert state.find_pending("a", 0, 0).record.lineage == 0
    assert_rejected(state, build_save(state, base_version=0), "already used")
    foreign = build_commit(state, lineage, contributions=(MergedContribution("a:0:0", 0.5),))
    assert_rejected(state, foreign, "not saved and unmerged")


def test_move_and_split_are_checked(state):
    assert_rejected(state, records.ClinicsMoved(expert=0, lineage=0, clinics=("a",)), "must follow a version")
    assert_rejected(state, records.LineageSplit(expert=0, lineage=7, source=0, round=0), "bad lineage")
    assert_rejected(
        state, records.LineageSplit(expert=SHARED, lineage=2, source=SHARED, round=0), "bad lineage"
    )


def test_lineage_closes_only_when_empty_and_drained(state):
    assert_rejected(state, records.LineageClosed(expert=0, lineage=0), "not empty and drained")
    closing = records.LineageClosed(expert=0, lineage=split_clinic(state, "a"))
    assert_rejected(state, closing, "not empty and drained")
    state.apply_record(build_save(state))
    move_clinic(state, "a", 0)
    assert_rejected(state, closing, "not empty and drained")
    state.apply_record(build_commit(state, closing.lineage))
    state.apply_record(closing)
    assert (state.list_lineages(0), set(state.versions[0])) == ([0], {0, 2})


def test_rollback_republishes_under_a_higher_number_and_invalidates_earlier_bases(state):
    merge_contribution(state)
    state.apply_record(build_save(state, "b"))
    assert_rejected(state, build_rollback(state, 0, retired_contributions=()), "unlisted retirement")
    assert_rejected(state, build_rollback(state, 0, digest="other"), "not retained")
    assert_rejected(state, build_rollback(state, 0, parent_version=0), "the head is version 1")
    state.apply_record(build_rollback(state, 0))
    assert (state.get_head(0).number, state.get_head(0).digest) == (2, create_digest(0))
    assert not state.lineages[0].pending
    assert get_refusal_code(state, 0, 0, create_digest(0)) == "stale_base"
    assert get_refusal_code(state, split_clinic(state, "c"), 0, create_digest(0)) == "stale_base"


def test_rollback_is_limited_to_the_retention_window():
    state = create_joined_state(retained_versions=1)
    merge_contribution(state)
    merge_contribution(state)
    assert [version.number for version in state.list_retained_versions(0)] == [1, 2]
    assert_rejected(state, build_rollback(state, 0), "not retained")


def test_holders_change_only_for_a_pending_contribution_or_a_retained_version(state):
    def build_change(**fields):
        return records.HoldersChanged(
            expert=0, lineage=0, **{"digest": create_digest(0), "holders": ("c", "d")} | fields
        )

    assert_rejected(state, build_change(contribution_id="a:0:0"), "not pending")
    state.apply_record(build_save(state))
    assert_rejected(state, build_change(contribution_id="a:0:0", holders=("a", "b")), "other than the author")
    state.apply_record(build_change(contribution_id="a:0:0"))
    assert state.find_pending("a", 0, 0).holders == ("c", "d")
    state.apply_record(commit := build_commit(state, remainder_digest="remainder"))
    assert_rejected(state, build_change(version=1), "not retained")
    state.apply_record(build_change(version=0, holders=("a", "d")))
    assert state.versions[0][0].holders == ("a", "d") != state.get_head(0).holders
    state.apply_record(build_change(version=1, digest=commit.digest, holders=("a", "b"), remainder_lost=True))
    assert (state.get_head(0).holders, state.get_head(0).remainder_digest) == (("a", "b"), None)


def test_revoked_clinic_can_neither_return_nor_hold(state):
    state.apply_record(build_save(state))
    state.apply_record(build_revocation("a", ("a:0:0",)))
    assert not state.lineages[0].pending
    assert_rejected(state, records.ClinicJoined(clinic="a", key="key-a"), "key is revoked")
    assert_rejected(state, build_save(state, "b"), "holder is not a member")
    assert_rejected(state, build_save(state, "a", 1), "author is not a member")


def test_rounds_epochs_invitations_and_genesis_are_not_repeated(state):
    opening = records.RoundOpened(round=1, opened_at=0.0, run="", training=True)
    enrolment = records.NodeEnrolled(name="e", role="clinic", key="key-e", invitation="token")
    assert_rejected(state, records.RoundClosed(round=0), "not open")
    assert_rejected(state, msgspec.structs.replace(opening, round=2), "out of order")
    for record in (opening, enrolment, records.EpochStarted(epoch=3)):
        state.apply_record(record)
    assert_rejected(state, msgspec.structs.replace(opening, round=2), "out of order")
    assert_rejected(state, records.RoundClosed(round=2), "not open")
    assert_rejected(state, enrolment, "invitation is used")
    assert_rejected(state, records.EpochStarted(epoch=3), "not above 3")
    assert_rejected(state, state.genesis, "already exists")


@settings(derandomize=True, deadline=None, max_examples=60, database=None)
@given(
    st.lists(
        st.tuples(
            st.sampled_from(["save"] * 4 + ["merge"] * 3 + ["split", "move", "rollback"]),
            st.sampled_from(CLINICS),
            st.integers(0, 12),
        ),
        min_size=30,
        max_size=80,
    )
)
def test_any_history_conserves_contributions_and_never_lowers_a_version(actions):
    state, saved, consumed, served = create_joined_state(), [], [], dict.fromkeys(CLINICS, 0)
    for action, clinic, number in actions:
        lineages = state.list_lineages(0)
        lineage = lineages[number % len(lineages)]
        if action == "save":
            save = build_save(state, clinic, base_version=max(state.last_numbers[0] - number, 0))
            try:
                state.apply_record(save)
            except RuleViolationError:
                continue
            saved.append(save.contribution_id)
        elif action == "merge":
            consumed += state.lineages[lineage].pending
            state.apply_record(build_commit(state, lineage))
        elif action == "rollback":
            consumed += state.lineages[0].pending
            state.apply_record(build_rollback(state, state.list_retained_versions(0)[0].number))
        elif action == "split":
            split_clinic(state, clinic)
        else:
            move_clinic(state, clinic, lineage)
        for name in CLINICS:
            assert state.get_head(state.get_lineage(name, 0)).number >= served[name]
            served[name] = state.get_head(state.get_lineage(name, 0)).number
        # Continuing from a snapshot must make no difference.
        snapshot = msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=LedgerState)
        assert snapshot == state
        state = snapshot
    pending = [identity for chain in state.lineages.values() for identity in chain.pending]
    assert sorted(consumed + pending) == sorted(set(saved)) == sorted(saved)


def test_move_after_a_rollback_between_rounds_does_not_belong_to_the_closed_round(state):
    merge_contribution(state)
    closing_digest = state.get_head(0).digest
    state.apply_record(build_rollback(state, 0, is_after_round=True))
    lineage = split_clinic(state, "c")
    move_clinic(state, "c", 0)
    for retained in map(state.list_retained_versions, (0, lineage)):
        assert [version for version in retained if version.round == 0][-1].digest == closing_digest


@pytest.mark.parametrize(("restored_version", "release"), [(0, None), (1, None), (1, "approved")])
def test_rollback_restores_the_norm_history_of_its_target(state, restored_version, release):
    state.apply_record(records.EpochStarted(epoch=state.epoch + 1, protocol_version=3))
    histories = [NO_HISTORY, NormHistory(1.0, True), NormHistory(3.0, True, 2.0)]
    for history in histories[1:]:
        state.apply_record(build_save(state))
        state.apply_record(build_commit(state, norm_history=history))
        if history is histories[1]:
            state.apply_record(records.ReleaseCreated(name="approved", round=0, created_at=0.0))
    state = msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=LedgerState)

    state.apply_record(build_rollback(state, restored_version, release=release))
    assert state.get_norm_context(0).lineage == histories[restored_version]
    state.apply_record(build_rollback(state, 2))
    assert state.get_norm_context(0).lineage == histories[2]
