import pytest
from msgspec.structs import replace

from peermoe.ledger import records
from peermoe.ledger.batch import create_genesis_batch, encode_payload, replay_batches
from tests.ledger.builders import CLINICS, build_commit, build_save, create_joined_state
from tests.ledger.test_state import assert_rejected, build_revocation, build_rollback

IDENTITIES = ("a:0:0", "b:0:0", "c:0:0")
SEAL = records.BatchSealed(
    expert=0, lineage=0, contribution_ids=IDENTITIES, multipliers=(2, 3, 4), unit=0.125
)


def save_masked(state, clinic, generation=0):
    key_holders = tuple(name for name in CLINICS if name != clinic)[:2]
    state.apply_record(build_save(state, clinic, masking=records.Masking(key_holders, 1.0, generation)))


def build_merge(state, coefficients):
    contributions = tuple(records.MergedContribution(*item) for item in coefficients.items())
    return build_commit(state, contributions=contributions)


@pytest.fixture
def state():
    state = create_joined_state()
    for clinic in "abc":
        save_masked(state, clinic)
    return state


@pytest.mark.parametrize(
    ("fields", "rule"),
    [
        ({"contribution_ids": IDENTITIES[:2], "multipliers": (1, 1)}, "three clinics"),
        ({"contribution_ids": ("a:0:0", "a:0:0", "b:0:0")}, "listed once"),
        ({"contribution_ids": ("a:0:0", "b:0:0", "d:0:0")}, "not saved"),
        ({"multipliers": (1, 1)}, "one multiplier"),
        ({"multipliers": (0, 1, 1)}, "three clinics"),
        ({"multipliers": (9, 3, 4)}, "bad coefficient"),
        ({"multipliers": (1000, 1, 1), "unit": 2.0**-12}, "comparable weight"),
    ],
)
def test_invalid_batch_is_rejected(state, fields, rule):
    assert_rejected(state, replace(SEAL, **fields), rule)


def test_masked_contributions_stay_on_the_bases_of_the_head(state):
    assert_rejected(
        state, build_save(state, "d", masking=records.Masking(("a", "b"), 1.0, 1)), "generation 1"
    )
    state.apply_record(build_save(state, "d"))
    assert_rejected(state, replace(build_merge(state, {"d:0:0": 1.0}), folds=True), "strand")
    state.apply_record(SEAL)
    state.apply_record(replace(build_merge(state, {"d:0:0": 1.0}), folds=True))
    state.apply_record(build_merge(state, dict(zip(IDENTITIES, (0.25, 0.375, 0.5), strict=True))))


def test_batch_has_one_basis_and_only_masked_terms(state):
    state.apply_record(build_save(state, "d"))
    assert_rejected(state, replace(SEAL, contribution_ids=("a:0:0", "b:0:0", "d:0:0")), "unmasked")
    state.apply_record(build_merge(state, {"d:0:0": 1.0}))
    # Only the replacement of a lost head can change the bases under unsealed contributions.
    state.get_head(0).generation = 1
    save_masked(state, "d", generation=1)
    assert_rejected(state, replace(SEAL, contribution_ids=("a:0:0", "b:0:0", "d:0:1")), "different bases")


def test_sealed_contribution_enters_only_its_own_sum_also_after_a_snapshot(state):
    coefficients = dict(zip(IDENTITIES, (0.25, 0.375, 0.5), strict=True))
    assert_rejected(state, build_merge(state, coefficients), "without a batch")
    save_masked(state, "d")
    state.apply_record(SEAL)
    snapshot = replace(create_genesis_batch(state.genesis), is_snapshot=True, payload=encode_payload(state))
    state = replay_batches([snapshot])
    assert_rejected(state, replace(SEAL, contribution_ids=("a:0:0", "b:0:0", "d:0:0")), "already sealed")
    assert_rejected(state, build_merge(state, {"a:0:0": 0.25, "b:0:0": 0.375}), "in part")
    assert_rejected(state, build_merge(state, coefficients | {"c:0:0": 0.25}), "other multipliers")
    assert_rejected(state, build_revocation("a", ("a:0:0",)), "is sealed")
    state.apply_record(build_merge(state, coefficients))
    assert (list(state.lineages[0].pending), state.lineages[0].batches) == (["d:0:0"], {})


def test_rest_of_a_batch_with_a_lost_term_is_never_opened(state):
    save_masked(state, "d")
    state.apply_record(SEAL)
    state.apply_record(records.ContributionLost(expert=0, lineage=0, contribution_id="a:0:0"))
    assert_rejected(state, replace(SEAL, contribution_ids=("b:0:0", "c:0:0", "d:0:0")), "already sealed")
    assert_rejected(state, build_merge(state, {"b:0:0": 0.375, "c:0:0": 0.5}), "without a batch")


def test_rollback_retires_a_whole_batch(state):
    state.apply_record(SEAL)
    state.apply_record(build_rollback(state, 0))
    assert not state.lineages[0].batches
    assert_rejected(state, SEAL, "not saved")


def test_no_clinic_is_assigned_a_second_key_share(state):
    record = records.KeyShareAssigned(expert=0, lineage=0, contribution_id="a:0:0", clinic="d", share_index=2)
    state.apply_record(record)
    for clinic in CLINICS:
        assert_rejected(state, replace(record, clinic=clinic, share_index=1), "already has a key share")
