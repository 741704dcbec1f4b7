"""Masked contributions are saved, survive failures one at a time, and are merged once, on real clusters."""

import numpy as np
import pytest

from peermoe.blobs.mask_sums import get_masked_shape
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.masking.contribution import MaskedBlob
from peermoe.testing.checker.ledger_model import replay_records
from tests.faults.cluster import TIMEOUT_S
from tests.faults.scripted_model import TENSOR_NAME, create_tracer
from tests.support.commands import wait_until

ENCODING = "lowrank"


@pytest.fixture
def start_masked_cluster(start_tracer_cluster):
    def start_cluster(**options):
        return start_tracer_cluster(encoding=ENCODING, expert_bytes=128 << 10, **options)

    return start_cluster


def save_contributions(cluster, authors, absent_trainer=None):
    """Return the saved records. The round merges nothing while `absent_trainer` is blocked."""
    expert, blocked = cluster.allocate_expert(), [absent_trainer] if absent_trainer else []
    example_counts = {name: {expert: 10 + 7 * index} for index, name in enumerate([*authors, *blocked])}
    cluster.update_script(example_counts=example_counts, blocked_trainers=blocked)
    cluster.allow_round()

    def find_records():
        records = cluster.list_records("contribution_saved", expert=expert)
        return len(records) == len(authors) and records

    return wait_until(find_records, TIMEOUT_S, "the saves")


def wait_for_protection(cluster, live_count):
    cluster.wait_for_json(
        cluster.coordinator,
        "/v1/status",
        lambda status: (status["live_clinic_count"], status["under_replicated_count"]) == (live_count, 0),
        TIMEOUT_S,
    )


def check_merge(cluster, saved, clinic):
    """Every saved contribution is in one batch, and in the weights once with its coefficient."""
    expert = saved[0]["expert"]
    cluster.update_script(blocked_trainers=[])
    cluster.merge_contributions()
    assert replay_records(cluster.list_records()).report.violations == []
    versions = cluster.list_versions(expert)
    merged = [entry for version in versions[1:] for entry in version["contributions"]]
    identities = sorted(entry["contribution_id"] for entry in merged)
    batches = cluster.list_records("batch_sealed", expert=expert)
    assert identities == sorted(identity for batch in batches for identity in batch["contribution_ids"])
    assert all(identities.count(record["contribution_id"]) == 1 for record in saved)
    weights = cluster.read_weights(clinic, expert, versions[-1]["version"])[2]
    change = weights.astype(np.float64) - cluster.model.create_initial_weights(expert)[TENSOR_NAME]
    expected = sum(
        entry["coefficient"]
        * create_tracer(cluster.element_count, entry["contribution_id"].split(":")[0], expert)
        for entry in merged
    )
    assert min(entry["coefficient"] for entry in merged) > 0.02
    assert np.linalg.norm(change - expected) < 0.015 * np.linalg.norm(expected)


def test_holders_store_one_blob_that_is_unrelated_to_the_delta(start_masked_cluster):
    cluster = start_masked_cluster(inbound_count=5, outbound_count=3)
    saved = save_contributions(cluster, cluster.outbound_names, cluster.inbound_names[0])
    shape = get_masked_shape(UpdateCodec(cluster.model.spec, ENCODING), saved[0]["expert"])
    for record in saved:
        delta = create_tracer(cluster.element_count, record["clinic"], record["expert"])
        for holder in record["holders"]:
            path, blob_range = cluster.locate_blob(holder, record["digest"])
            data = path.read_bytes()[blob_range]
            values = MaskedBlob(data, shape).read_vector().values.view(np.int32)
            assert abs(np.corrcoef(values, delta.ravel())[0, 1]) < 0.05
    assert cluster.get_status()["is_masked"]
    check_merge(cluster, saved, cluster.outbound_names[0])


def test_contributions_survive_the_loss_of_their_authors_and_of_each_holder_in_turn(start_masked_cluster):
    cluster = start_masked_cluster(inbound_count=5, outbound_count=4)
    *authors, absent_trainer = cluster.outbound_names
    saved = save_contributions(cluster, authors, absent_trainer)
    for name in [*authors, *saved[0]["masking"]["key_holders"][:3]]:
        wait_for_protection(cluster, len(cluster.clinic_names))
        cluster.wipe_node(name)
        cluster.wait_for_clinics()
    # No substitute has an envelope with the second share, so the other holders must restore it.
    cluster.kill_nodes(saved[0]["masking"]["key_holders"][1])
    wait_for_protection(cluster, len(cluster.clinic_names) - 1)
    assert cluster.list_records("key_share_assigned")
    assert len(cluster.list_unmerged()) == len(saved)
    cluster.kill_nodes(saved[0]["masking"]["key_holders"][2])
    check_merge(cluster, saved, absent_trainer)


@pytest.mark.parametrize("inbound_count", [3, 4])
def test_a_small_network_merges_after_a_clinic_loses_its_disk(start_masked_cluster, inbound_count):
    cluster = start_masked_cluster(inbound_count=inbound_count, outbound_count=1)
    saved = save_contributions(cluster, cluster.inbound_names, cluster.outbound_names[0])
    cluster.wipe_node(cluster.inbound_names[0])
    check_merge(cluster, saved, cluster.inbound_names[0])


def test_two_inbound_clinics_save_and_merge_while_the_third_is_paused(start_masked_cluster):
    cluster = start_masked_cluster(inbound_count=3, outbound_count=3)
    cluster.pause_node(cluster.inbound_names[0])
    check_merge(cluster, save_contributions(cluster, cluster.outbound_names), cluster.outbound_names[0])
