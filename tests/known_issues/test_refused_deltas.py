"""A delta that is saved although a request for it gets 409."""

import safetensors.numpy

from tests.faults.fixtures import start_tracer_cluster  # noqa: F401
from tests.faults.scripted_model import TENSOR_NAME
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("Without `after_refusal`, a delayed request can be saved after a 409", is_intermittent=True)
def test_unmarked_request_that_a_proxy_forwards_after_the_refusal_is_not_saved(start_tracer_cluster):  # noqa: F811
    cluster = start_tracer_cluster(outbound_count=1)
    (first, second, *_), expert = cluster.clinic_names, cluster.allocate_expert()
    cluster.save_contribution(second, expert)
    tracer = cluster.create_tracer(second, expert)
    # The request that the proxy has buffered for `first`, before the client's retry at `second`.
    body = safetensors.numpy.save({TENSOR_NAME: tracer.delta})
    assert cluster.submit_tracer(tracer).status == 409
    status = cluster.send_request(first, "POST", tracer.path, body).status
    with expect_known_bug():
        assert status >= 400
