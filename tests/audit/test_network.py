import pytest
from msgspec.structs import replace

from peermoe.audit.network import audit_network
from peermoe.enrolment.genesis import ModelSettings, create_genesis
from peermoe.ledger import records
from peermoe.ledger.batch import Batch, create_genesis_batch, encode_payload, replay_batches
from peermoe.model.protocol import SHARED

GENESIS = create_genesis("audited", ModelSettings(model="synthetic", options={"expert_count": 1}), {})
SAVED = records.ContributionSaved(
    contribution_id="a:0:0",
    clinic="a",
    expert=0,
    lineage=0,
    base_version=0,
    base_digest=GENESIS.initial_digests[0],
    digest="delta",
    holders=("b", "c"),
    example_count=10,
    norm=1.0,
)
MERGED = records.VersionCommitted(
    expert=0,
    lineage=0,
    version=1,
    parent_version=0,
    digest="weights",
    round=1,
    holders=("a", "b"),
    contributions=(records.MergedContribution("a:0:0", 1.0),),
    remainder_digest="remainder",
)


def append_batch(chain, content):
    last, is_snapshot = chain[-1], not isinstance(content, list)
    chain.append(
        Batch(
            index=last.index + 1,
            epoch=1,
            previous_hash=last.compute_hash(),
            last_sequence=last.last_sequence + (0 if is_snapshot else len(content)),
            snapshot_index=1,
            is_snapshot=is_snapshot,
            payload=encode_payload(content),
        )
    )


@pytest.fixture
def chain():
    """Genesis, three joins, one saved contribution and a snapshot."""
    batches = [create_genesis_batch(GENESIS)]
    joins = [records.ClinicJoined(clinic=name, key=name) for name in "abc"]
    append_batch(batches, [records.EpochStarted(epoch=1), *joins])
    append_batch(batches, [SAVED])
    append_batch(batches, replay_batches(batches))
    return batches


def audit_chain(chain, list_blobs=None, min_sequence=1, repair_timeout_s=0):
    return audit_network(
        GENESIS, min_sequence, lambda after: chain[after : after + 2], list_blobs, repair_timeout_s
    )


def test_valid_chain_and_holdings_pass(chain):
    report = audit_chain(chain, lambda _: {"delta"})
    assert (report.batch_count, report.record_count, report.snapshot_count) == (4, 6, 1)
    assert report.last_hash == chain[-1].compute_hash().hex()
    assert (report.confirmed_holding_count, report.violations) == (2, [])


@pytest.mark.parametrize(
    ("index", "changes", "expected"),
    [
        (0, {"payload": encode_payload([replace(GENESIS, network="other")])}, "configured genesis"),
        (2, {"payload": encode_payload([replace(SAVED, example_count=11)])}, "batch 3 has the hash"),
        (2, {"payload": b"not zlib"}, "batch 3 has a malformed payload"),
        (2, {"index": 5}, "batch 5 follows batch 2"),
        (2, {"last_sequence": 9}, "ends at sequence 9"),
        (3, {"epoch": 2}, "in epoch 2"),
        (3, {"snapshot_index": 2}, "names batch 2 as a snapshot"),
    ],
)
def test_tampered_batch_is_a_violation(chain, index, changes, expected):
    chain[index] = replace(chain[index], **changes)
    (violation,) = audit_chain(chain).violations
    assert expected in violation


@pytest.mark.parametrize(
    ("appended", "expected"),
    [
        ([MERGED, replace(MERGED, version=2, parent_version=1)], "not saved and unmerged"),
        ([MERGED, replace(MERGED, version=2, contributions=())], "the head is version 1"),
        ([replace(SAVED, contribution_id="b:0:0", clinic="b")], "two distinct holders"),
    ],
)
def test_correctly_hashed_record_that_breaks_a_rule_is_a_violation(chain, appended, expected):
    append_batch(chain, appended)
    (violation,) = audit_chain(chain).violations
    assert f"record {6 + len(appended)} in batch 5" in violation and expected in violation


def test_snapshot_that_drops_a_contribution_is_a_violation(chain):
    state = replay_batches(chain)
    state.lineages[0].pending.clear()
    append_batch(chain, state)
    assert audit_chain(chain).violations == ["the snapshot in batch 5 differs from the replay in: lineages"]


def test_truncated_chain_is_a_violation(chain):
    (violation,) = audit_chain(chain[:2], min_sequence=6).violations
    assert "ends at sequence 5, but sequence 6 was committed" in violation


def test_missing_holding_is_a_violation_and_an_unreachable_holder_is_not(chain):
    append_batch(chain, [MERGED])
    report = audit_chain(chain, {"a": {"weights"}, "b": None}.get)
    assert report.violations == [
        "a does not hold the rounding error of version 1 of expert 0 (digest remainder)"
    ]
    assert (report.confirmed_holding_count, report.unreachable_holders) == (1, {"b": 2})


def test_merge_during_the_audit_is_no_violation(chain):
    def merge_and_release(name):
        if name == "b":
            append_batch(chain, [MERGED])
        return set()

    report = audit_chain(chain, merge_and_release)
    assert (report.superseded_holding_count, report.violations) == (2, [])


def test_copy_restored_within_the_repair_timeout_is_no_violation(chain):
    answers = {"b": iter([set(), {"delta"}]), "c": iter([{"delta"}])}
    report = audit_chain(chain, lambda name: next(answers[name]), repair_timeout_s=60)
    assert (report.confirmed_holding_count, report.violations) == (2, [])


def test_copy_on_a_revoked_clinic_is_a_violation(chain):
    append_batch(chain, [records.NodeRevoked(name="b", role="clinic", keys=("b",), reason="revoked")])
    report = audit_chain(chain, lambda _: {"delta"})
    assert report.violations == ["b is revoked, but is a holder of contribution a:0:0 (digest delta)"]


@pytest.mark.parametrize("is_released", [False, True], ids=["retained", "released"])
def test_missing_earlier_version_is_a_violation(chain, is_released):
    first = replace(MERGED, expert=SHARED, lineage=SHARED, contributions=(), remainder_digest=None)
    later = [
        replace(first, version=number, parent_version=number - 1, digest=f"weights-{number}")
        for number in range(2, 12 if is_released else 3)
    ]
    release = [records.ReleaseCreated(name="v1", round=1, created_at=0.0)] * is_released
    append_batch(chain, [first, *release, *later])
    digests = {"delta", *(version.digest for version in later)}
    report = audit_chain(chain, lambda name: digests if name == "a" else {"weights", *digests})
    assert report.violations == ["a does not hold version 1 of expert shared (digest weights)"]
