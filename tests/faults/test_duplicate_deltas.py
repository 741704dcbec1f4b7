"""One delta on one base counts once, whichever clinics a client sends it to."""

import contextlib
from dataclasses import replace

import pytest
import safetensors.numpy

from tests.faults.promises import check_promises
from tests.faults.scripted_model import TENSOR_NAME
from tests.support.commands import wait_until

CLUSTER_OPTIONS = {"encoding": "float32", "expert_bytes": 64 << 10}


def test_retry_at_another_clinic_is_merged_once(cluster):
    (first, second), expert = cluster.outbound_names, cluster.allocate_expert()
    cluster.partition_node(first, "peers")
    unsaved = cluster.create_tracer(first, expert)
    assert cluster.submit_tracer(unsaved).status == 503
    cluster.tracers[-1] = retry = replace(unsaved, clinic=second)
    assert cluster.save_tracer(retry) == 201
    cluster.partition_node(first, "none")
    assert cluster.save_tracer(unsaved) == 200
    assert unsaved.receipt == retry.receipt
    assert len(cluster.list_records("contribution_saved", expert=expert)) == 1
    check_promises(cluster, expert)


def test_refusal_ends_the_attempts_of_another_clinic(cluster):
    (first, second), expert = cluster.outbound_names, cluster.allocate_expert()
    cluster.partition_node(first, "peers")
    unsaved = cluster.create_tracer(first, expert)
    assert cluster.submit_tracer(unsaved).status == 503
    cluster.save_contribution(second, expert)
    assert cluster.submit_tracer(replace(unsaved, clinic=second)).status == 409
    cluster.partition_node(first, "none")
    cluster.restart_nodes(first)
    cluster.wait_for_json(first, "/v1/status", lambda status: not status["unsaved_contribution_count"])
    assert not cluster.list_records("contribution_saved", expert=expert, clinic=first)
    assert cluster.submit_tracer(unsaved).status == 428
    # A request that names the refusal is checked again.
    (refusal,) = cluster.list_records("contribution_refused", expert=expert)
    path, body = (
        f"{unsaved.path}&after_refusal={refusal['sequence']}",
        safetensors.numpy.save({TENSOR_NAME: unsaved.delta}),
    )
    assert wait_until(lambda: {cluster.send_request(first, "POST", path, body).status} - {503}) <= {200, 201}
    assert cluster.save_tracer(unsaved) == 200
    check_promises(cluster, expert)


@pytest.mark.parametrize("scope", ["peers", "all"])
def test_request_that_its_client_abandoned_is_not_saved_after_a_refusal(cluster, scope):
    (first, second), expert = cluster.outbound_names, cluster.allocate_expert()
    cluster.save_contribution(second, expert)
    cluster.partition_node(first, scope)
    abandoned = cluster.create_tracer(first, expert)
    body = safetensors.numpy.save({TENSOR_NAME: abandoned.delta})
    with contextlib.suppress(TimeoutError):
        cluster.send_request(first, "POST", abandoned.path, body, timeout_s=0.5)
    assert cluster.submit_tracer(replace(abandoned, clinic=second)).status == 409
    cluster.partition_node(first, "none")
    cluster.wait_for_json(first, "/v1/status", lambda status: not status["unsaved_contribution_count"])
    assert not cluster.list_records("contribution_saved", expert=expert, clinic=first)
    check_promises(cluster, expert)


@pytest.mark.parametrize("version", [-1, 0, 1000])
def test_refusal_of_a_wrong_base_number_ends_the_submission_with_the_valid_one(cluster, version):
    (first, second), expert = cluster.outbound_names, cluster.allocate_expert()
    head = cluster.commit_version(second, expert)
    cluster.partition_node(first, "peers")
    unsaved = cluster.create_tracer(first, expert, head)
    assert cluster.submit_tracer(unsaved).status == 503
    assert cluster.submit_tracer(replace(unsaved, clinic=second, base_version=version)).status == 409
    cluster.partition_node(first, "none")
    cluster.wait_for_json(first, "/v1/status", lambda status: not status["unsaved_contribution_count"])
    assert not cluster.list_records("contribution_saved", expert=expert, clinic=first)
    check_promises(cluster, expert)
