"""Checks the promises for one expert of a `TracerCluster`, from the ledger, the holdings and the weights."""

from collections import Counter

import numpy as np

from peermoe.blobs.codec import get_encoding
from peermoe.testing.checker.ledger_model import replay_records
from tests.faults.cluster import TIMEOUT_S
from tests.faults.scripted_model import TENSOR_NAME, create_tracer
from tests.support.commands import wait_until

# By encoding: the largest error of the weights, as a share of one tracer's norm, and of one coefficient.
# Under int4 that error is the head's remainder, which does not grow with the number of merges.
_TOLERANCES = {"float32": (1e-4, 1e-4), "int4": (0.2, 0.01)}


def check_promises(cluster, expert, clinics=None):
    """Merge whatever is saved, then check it on `clinics`, by default all."""
    if cluster.list_unmerged():
        cluster.merge_contributions()
    versions = cluster.list_versions(expert)
    _check_ledger(cluster, expert, versions)
    for clinic in clinics or cluster.clinic_names:
        version, digest, weights = cluster.read_weights(clinic, expert, versions[-1]["version"])
        assert (version, digest) == (versions[-1]["version"], versions[-1]["digest"])
    # The digests prove that all clinics serve the same bytes.
    _check_weights(cluster, expert, versions, weights)
    wait_for_holders(cluster, lambda: cluster.get_head(expert)["holders"], versions[-1]["digest"])


def wait_for_holders(cluster, get_holders, digest):
    """Wait until all holders of record, two or a checkpoint's three, list the blob, and return them."""

    def find_holders():
        holders = get_holders()
        is_held = len(set(holders)) in (2, 3) and all(digest in cluster.list_blobs(name) for name in holders)
        return is_held and holders

    return wait_until(find_holders, TIMEOUT_S, f"two holders of {digest}")


def _check_ledger(cluster, expert, versions):
    assert replay_records(cluster.list_records()).report.violations == []
    assert {version["lineage"] for version in versions[1:]} <= {expert}
    assert not cluster.list_records("remainder_lost", expert=expert)
    saved = cluster.list_records("contribution_saved", expert=expert)
    assert saved, f"no contribution to expert {expert} was saved"
    saved_counts = Counter(record["contribution_id"] for record in saved)
    assert Counter(entry["contribution_id"] for entry in _list_merged(versions)) == saved_counts
    for tracer in cluster.tracers:
        if tracer.expert == expert and tracer.receipt:
            record = cluster.get_saved_record(tracer)
            assert tracer.receipt.items() <= record.items()


def _list_merged(versions):
    return [entry for version in versions[1:] for entry in version["contributions"]]


def _read_remainder(cluster, expert, encoding):
    """Return 0 if the head has none, or if it is so small that it is not stored as a file."""
    head = cluster.get_head(expert)
    digest = head.get("remainder_digest")
    path = digest and cluster.find_blob_file(head["holders"][0], digest)
    return encoding.sum_encoding.decode_blob(path.read_bytes(), cluster.element_count) if path else 0


def _check_weights(cluster, expert, versions, weights):
    """A refused tracer must be absent, and each other one present with the ledger's coefficient."""
    encoding = get_encoding(cluster.encoding)
    submitted = [tracer for tracer in cluster.tracers if tracer.expert == expert]
    saved = {tracer.contribution_id: tracer.delta for tracer in submitted if tracer.receipt}
    deltas = [tracer.delta for tracer in submitted]
    error = weights.astype(np.float64) - cluster.model.create_initial_weights(expert)[TENSOR_NAME]
    for entry in _list_merged(versions):
        delta = saved.get(entry["contribution_id"])
        if delta is None:
            clinic = entry["contribution_id"].partition(":")[0]
            deltas.append(delta := create_tracer(cluster.element_count, clinic, expert))
        assert 0.02 < entry["coefficient"] <= 1
        error -= entry["coefficient"] * encoding.decode_blob(encoding.encode_vector(delta), delta.size)
    norm_tolerance, coefficient_tolerance = _TOLERANCES[cluster.encoding]
    assert np.linalg.norm(error) < norm_tolerance * np.linalg.norm(deltas[0])
    # Rounding a lone, already rounded tracer again leaves about 1% of it in the remainder.
    error += _read_remainder(cluster, expert, encoding)
    for delta in deltas:
        assert abs(error @ delta) <= coefficient_tolerance * (delta @ delta)
