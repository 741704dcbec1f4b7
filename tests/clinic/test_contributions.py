"""Which contributions are saved, which are refused, and what a repeat gets."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from peermoe.blobs.update_codec import MAX_ROOT_MEAN_SQUARE
from peermoe.ledger.batch import Batch
from peermoe.ledger.records import MAX_STALENESS
from tests.faults.promises import check_promises
from tests.support.cluster import COORDINATOR

CLUSTER_OPTIONS = {"encoding": "float32", "expert_bytes": 64 << 10}


def check_refusal(cluster, tracer, code, text):
    """The client and the operator both see the refusal, and no peer ever holds the contribution."""
    problem_count, saved = cluster.get_problem_count(code), cluster.list_records("contribution_saved")
    blobs = {name: set(cluster.list_blobs(name)) for name in cluster.clinic_names}
    response = cluster.submit_tracer(tracer)
    assert (response.status, response.parse_json()["error"]) == (409, code)
    assert text in response.parse_json()["message"]
    assert cluster.get_problem_count(code) == problem_count + 1
    assert cluster.list_records("contribution_saved") == saved
    assert all(set(cluster.list_blobs(name)) <= blobs[name] for name in blobs)


def test_saved_means_two_peers_and_a_record(cluster):
    tracer = cluster.create_tracer(cluster.inbound_names[0], cluster.allocate_expert())
    assert cluster.submit_tracer(tracer).status == 201
    record = cluster.get_saved_record(tracer)
    assert all(record["digest"] in cluster.list_blobs(name) for name in [*record["holders"], tracer.clinic])
    assert cluster.submit_tracer(tracer).status == 200
    check_promises(cluster, tracer.expert)


@pytest.mark.parametrize("version", [2, -1, 1 << 40])
def test_unknown_base(cluster, version):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    base = cluster.commit_version(author, expert) | {"version": version}
    check_refusal(cluster, cluster.create_tracer(author, expert, base), "unknown_base", f"version {version}")
    cluster.commit_version(author, expert)
    check_promises(cluster, expert)


def test_retry_with_a_wrong_base_number_does_not_deny_the_save(cluster):
    saved = cluster.save_contribution(cluster.inbound_names[0], cluster.allocate_expert())
    receipt = cluster.submit_tracer(saved).parse_json()
    for clinic in (saved.clinic, cluster.outbound_names[0]):
        response = cluster.submit_tracer(replace(saved, clinic=clinic, base_version=1000))
        assert (response.status, response.parse_json()) == (200, receipt)


def test_forked_base(cluster):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    head = cluster.commit_version(author, expert)
    for digest in (cluster.list_versions(expert)[0]["digest"], "f" * 64, "short"):
        tracer = cluster.create_tracer(author, expert, head | {"digest": digest})
        check_refusal(cluster, tracer, "forked_base", head["digest"])
    # A refusal does not use up the identity.
    cluster.commit_version(author, expert)
    check_promises(cluster, expert)


def test_conflicting_contribution_before_and_after_the_merge(cluster):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    conflicting = cluster.create_tracer(author, expert)
    digest = cluster.get_saved_record(cluster.save_contribution(author, expert))["digest"]
    check_refusal(cluster, conflicting, "conflicting_contribution", digest)
    cluster.merge_contributions()
    check_refusal(cluster, conflicting, "conflicting_contribution", digest)
    check_promises(cluster, expert)


def test_concurrent_submissions_of_one_identity_save_one_delta(cluster):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    tracers = [cluster.create_tracer(author, expert) for _ in range(4)]
    with ThreadPoolExecutor(8) as executor:
        statuses = [response.status for response in executor.map(cluster.submit_tracer, tracers * 2)]
    assert sorted(statuses) == [200, 201] + [409] * 6
    check_promises(cluster, expert)


def test_stale_base_and_late_repeats(cluster):
    (author, late_author), expert = cluster.outbound_names, cluster.allocate_expert()
    first = cluster.save_contribution(author, expert)
    conflicting, stale = (cluster.create_tracer(name, expert) for name in (author, late_author))
    cluster.merge_contributions()
    for _ in range(MAX_STALENESS):
        cluster.commit_version(author, expert)

    check_refusal(cluster, stale, "stale_base", "oldest valid base, 1")
    cluster.save_contribution(late_author, expert, cluster.list_versions(expert)[1])
    assert cluster.submit_tracer(first).status == 200
    check_refusal(cluster, conflicting, "conflicting_contribution", first.contribution_id)
    check_promises(cluster, expert)
    assert cluster.get_head(expert)["contributions"][0]["coefficient"] == pytest.approx(1 / 3)

    # Behind a snapshot, only the ledger's history knows the identity, and the coordinator must fetch that.
    def has_snapshot():
        body = cluster.send_request(COORDINATOR, "GET", "/v1/ledger/batches?after=1").body
        *older_batches, _ = msgspec.msgpack.decode(body, type=list[Batch])
        return any(batch.is_snapshot and batch.last_sequence > last_sequence for batch in older_batches)

    last_sequence, filler_expert = cluster.get_status()["sequence"], cluster.allocate_expert()
    cluster.update_script(example_counts={name: {filler_expert: 10} for name in cluster.clinic_names})
    cluster.run_rounds_until(has_snapshot, "a snapshot")
    cluster.update_script(example_counts={})
    cluster.run_round()
    cluster.restart_nodes(
        COORDINATOR,
        author,
        change_disk=cluster.replace_state,
    )
    assert cluster.save_tracer(first) == 200
    assert cluster.save_tracer(replace(first, clinic=cluster.inbound_names[-1])) == 200
    cluster.list_records()
    check_refusal(cluster, conflicting, "conflicting_contribution", first.contribution_id)
    check_refusal(cluster, stale, "stale_base", "oldest valid base, 2")
    check_promises(cluster, expert)


def test_equal_deltas_on_two_bases_are_held_and_counted_separately(cluster):
    """Their blobs share a digest, so the release of one must not delete the other."""
    experts = [cluster.allocate_expert() for _ in cluster.inbound_names]
    first = cluster.save_contribution(cluster.outbound_names[0], cluster.allocate_expert())
    copies = [
        replace(cluster.create_tracer(name, expert), delta=first.delta)
        for name, expert in zip(cluster.inbound_names, experts, strict=True)
    ]
    cluster.tracers += copies
    for tracer in copies:
        assert cluster.save_tracer(tracer) == 201
    assert len({cluster.get_saved_record(tracer)["digest"] for tracer in [first, *copies]}) == 1
    for expert in (first.expert, *experts):
        check_promises(cluster, expert)


def test_zero_delta_gives_a_new_version_with_the_same_digest(cluster):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    parent = cluster.commit_version(author, expert)
    tracer = cluster.create_tracer(author, expert)
    tracer.delta = np.zeros_like(tracer.delta)
    cluster.save_tracer(tracer)
    cluster.merge_contributions()
    assert cluster.read_weights(author, expert)[:2] == (2, parent["digest"])
    cluster.commit_version(author, expert)
    check_promises(cluster, expert)


def test_min_version_reaches_a_clinic_outside_the_cohort(cluster):
    (author, reader), expert = cluster.outbound_names, cluster.allocate_expert()
    assert cluster.read_weights(reader, expert)[0] == 0
    head = cluster.commit_version(author, expert)
    answer = cluster.get_json(reader, f"/v1/experts/{expert}?min_version=1")
    assert answer == {"expert": expert, "lineage": expert, "version": 1, "digest": head["digest"]}
    assert cluster.get_json(author, f"/v1/experts/{expert}") == answer


def test_largest_accepted_deltas_do_not_block_their_lineage(cluster):
    """Whatever the API saves must merge, or else every later contribution to the expert waits behind it."""
    expert = cluster.allocate_expert()
    for index, name in enumerate(cluster.clinic_names[:4]):
        tracer = cluster.create_tracer(name, expert)
        tracer.delta = np.full_like(tracer.delta, (0.99 - 0.001 * index) * MAX_ROOT_MEAN_SQUARE)
        assert cluster.submit_tracer(tracer).status == 201
    cluster.run_round()
    cluster.run_round()
    assert cluster.list_unmerged() == []


@pytest.mark.parametrize("value", [1e12, 1e3])
def test_out_of_range_delta_is_refused_and_never_saved(cluster, value):
    tracer = cluster.create_tracer(cluster.outbound_names[0], cluster.allocate_expert())
    tracer.delta = np.full_like(tracer.delta, value)
    response = cluster.submit_tracer(tracer)
    assert (response.status, response.parse_json()["error"]) == (422, "invalid_delta")
    assert "root mean square of at most 256" in response.parse_json()["message"]
    assert tracer.expert not in {record["expert"] for record in cluster.list_records("contribution_saved")}
