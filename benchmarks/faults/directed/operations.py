"""Rollback, releases, revocation and outliers, together with faults."""

import http.client
import time
from contextlib import suppress

import numpy as np
import safetensors.numpy

from benchmarks.faults.directed import model, register_schedule
from benchmarks.faults.directed.deltas import MATCHING, restore_disk, submit_unsaved_tracer, wait_for_cohorts
from benchmarks.faults.directed.disks import wipe_in_turn
from benchmarks.faults.directed.network import TIMEOUT_S
from peermoe.model.synthetic import TENSOR_NAME
from tests.support.commands import format_contribution_path, wait_until


def list_merged_ids(network):
    records = network.list_records("version_committed")
    return {entry["contribution_id"] for record in records for entry in record["contributions"]}


def roll_back_model(network, **target):
    """Return the sequence before the rollback."""
    sequence = network.get_status()["sequence"]
    network.call_coordinator("POST", "/v1/rollbacks", target)
    return sequence


@register_schedule()
def roll_back_with_pending_contributions(network):
    """Saved and unsaved deltas on unchanged lineages never merge after a rollback."""
    author, other = network.outbound_names
    network.commit_version(other, 19)
    network.wait_for_rounds(2)
    network.pause_training()
    pending = [network.save_tracer(other, expert) for expert in (17, 19)]
    unsaved = network.create_tracer(18, network.get_head(18))
    copy = submit_unsaved_tracer(network, unsaved, author)
    roll_back_model(network, round=network.get_status()["round"] - 1)
    network.wipe_nodes(network.get_active_name())
    restore_disk(network, author, copy)
    assert network.get_status()["is_paused"]
    network.resume_training()
    network.wait_for_rounds(3)
    assert not list_merged_ids(network) & {tracer.receipt["contribution_id"] for tracer in pending}
    assert network.resolve_tracer(unsaved, author) == 409
    network.commit_version(other, 17)
    for _ in range(4):
        time.sleep(0.37)
        roll_back_model(network, round=network.get_status()["round"] - 1)


@register_schedule()
def roll_back_after_wiping_all_holders(network):
    """A release outside the retention window, and a retained round, outlive every clinic's disk."""
    network.commit_version(network.outbound_names[0], 17)
    network.pause_training()
    network.call_coordinator("POST", "/v1/releases", {"name": "reviewed"})
    released = {expert: network.get_head(expert)["digest"] for expert in (0, 1, 17)}
    network.resume_training()
    network.wait_for_rounds(11)
    network.pause_training()
    wipe_in_turn(network, network.clinic_names)
    network.wipe_nodes(*network.coordinator_names)
    roll_back_model(network, round=network.get_status()["round"] - 5)
    roll_back_model(network, release="reviewed")
    assert {expert: network.get_head(expert)["digest"] for expert in released} == released


@register_schedule(**MATCHING)
def roll_back_across_cohorts(network):
    """Releases from before and after a split are restored in turn, with a paused clinic and a takeover."""
    author, other = network.outbound_names
    network.call_coordinator("POST", "/v1/releases", {"name": "joined"})
    wait_for_cohorts(network, [author, *network.inbound_names[:3]], 0)
    network.wait_for_rounds(2)
    network.pause_training()
    network.call_coordinator("POST", "/v1/releases", {"name": "split"})
    released = {name: network.read_base(name, 0)["digest"] for name in (author, other)}
    copy = network.copy_node_state(author)
    network.resume_training()
    with network.pause_nodes(author):
        roll_back_model(network, release="joined")
        network.wipe_nodes(network.get_active_name())
        network.wait_for_rounds(1)
    network.pause_training()
    roll_back_model(network, release="split")
    restore_disk(network, author, copy)
    wait_until(
        lambda: {name: network.read_base(name, 0)["digest"] for name in released} == released,
        TIMEOUT_S,
        "each cohort's released weights",
    )


@register_schedule(inbound_count=7)
def revoke_and_leave_with_pending_contributions(network):
    """`keep_contributions` and `leave` keep saved work, and a plain revocation retires it."""
    kept, retired = network.outbound_names
    leaving = next(name for name in network.inbound_names if name not in network.witness_host_names)
    network.pause_training()
    tracers = {name: network.save_tracer(name, 17) for name in (kept, retired, leaving)}
    network.revoked_names |= tracers.keys()
    network.replace_disks({kept: None})
    network.call_coordinator("POST", "/v1/revocations", {"name": kept, "keep_contributions": True})
    network.call_coordinator("POST", "/v1/revocations", {"name": retired})
    network.wipe_nodes(network.get_active_name())
    network.resume_training()
    with network.open_rounds():
        assert network.call_node(leaving, "POST", "/v1/leave", timeout_s=TIMEOUT_S)[0] == 200
    network.replace_disks({leaving: None})
    network.wait_for_rounds(2)
    merged = {
        name for name in tracers if tracers[name].receipt["contribution_id"] in list_merged_ids(network)
    }
    assert merged == {kept, leaving}, merged


@register_schedule(**MATCHING)
def revoke_whole_cohort(network):
    """A lineage whose members are all revoked merges the contributions that were kept, and then closes."""
    third = next(name for name in network.inbound_names if name not in network.witness_host_names)
    kept, *retired = cohort = [*network.outbound_names, third]
    wait_for_cohorts(network, cohort, 0)
    lineage = network.read_base(kept, 0)["lineage"]
    # Otherwise the last members would move to the other cohort between the revocations.
    network.pause_training()
    network.revoked_names |= set(cohort)
    network.call_coordinator("POST", "/v1/revocations", {"name": kept, "keep_contributions": True})
    for name in retired:
        network.call_coordinator("POST", "/v1/revocations", {"name": name})
    network.wipe_nodes(network.get_active_name())
    network.resume_training()
    network.run_rounds_until(
        lambda: network.list_records("lineage_closed", lineage=lineage), "lineage_closed"
    )


def submit_constant(network, clinic, expert, version, value, example_count):
    base = network.read_base(clinic, expert, version)
    path = format_contribution_path(expert, version, base["digest"], example_count)
    delta = np.full((network.row_count, model.COLUMN_COUNT), value, np.float32)
    body = safetensors.numpy.save({TENSOR_NAME: delta})
    return network.call_node(clinic, "POST", path, body)[0]


@register_schedule()
def submit_outliers(network):
    """1e12 is refused, the largest accepted deltas are clipped, and a tiny one does not clip its partner."""
    author, other = network.outbound_names
    # No tracer rule covers these experts.
    expert, paired_expert = model.USED_EXPERT_COUNT, model.USED_EXPERT_COUNT + 1
    network.wait_for_rounds(2)
    network.pause_training()
    assert submit_constant(network, author, paired_expert, 0, 1e-12, 40) == 201
    assert submit_constant(network, other, paired_expert, 0, 2e-4, 40) == 201
    network.resume_training()
    initial = network.read_weights(author, expert)[2]
    with network.open_rounds():
        for version, (value, expected_status) in enumerate([(255, 201), (254, 201), (253, 201), (1e12, 422)]):
            assert submit_constant(network, author, expert, version, value, 10**9) == expected_status
    distance = float(np.linalg.norm(network.read_weights(author, expert, 3)[2] - initial))
    saves = network.list_records("contribution_saved", is_external=False)
    trainer_norm = max(record["norm"] for record in saves)
    network.check_condition(distance < 3 * 4 * trainer_norm, f"three outliers moved the expert by {distance}")
    (merge,) = network.list_records("version_committed", expert=paired_expert)
    coefficient = min(entry["coefficient"] for entry in merge["contributions"])
    network.check_condition(coefficient > 0.1, f"a tiny delta reduced a coefficient to {coefficient}")
    return {"distance_in_trainer_norms": round(distance / trainer_norm, 2), "coefficient": coefficient}


@register_schedule()
def abandon_requests(network):
    """Clients disconnect at every stage of saves, reads, exports and rollbacks."""
    for index in range(120):
        timeout_s, clinic = 0.001 * (1 + index % 20), network.clinic_names[index % 8]
        network.submit_tracer(network.create_tracer(17, network.read_base(clinic, 17)), clinic, timeout_s)
        for path in ("/v1/experts/1/weights?min_version=9999", "/v1/model?scope=shared"):
            with suppress(OSError, http.client.HTTPException):
                network.send_request(clinic, "GET", path, timeout_s=timeout_s)
        network.try_coordinator("GET", "/v1/status", timeout_s=timeout_s)
        if index % 21 == 20:
            body = {"round": network.get_status()["round"] - 1}
            network.call_node(network.active_name, "POST", "/v1/rollbacks", body, timeout_s)
