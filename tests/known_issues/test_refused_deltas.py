"""Refusals that do not end an earlier request for the same delta."""

import safetensors.numpy

from peermoe.ledger.records import ContributionRefused
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver
from tests.faults.fixtures import start_tracer_cluster  # noqa: F401
from tests.faults.scripted_model import TENSOR_NAME
from tests.ledger.builders import create_digest
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A request that a proxy delays can be saved after a 409", is_intermittent=True)
def test_request_that_a_proxy_forwards_after_the_refusal_is_not_saved(start_tracer_cluster):  # noqa: F811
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


@mark_known_bug("A refusal of a base number far ahead is not recorded")
def test_refusal_of_a_base_number_far_ahead_is_recorded():
    driver = Driver()
    for base_version in (64, 65):
        declaration = control.Declaration(
            0, base_version, create_digest(0), create_digest(base_version), 10, True
        )
        driver.send_messages("a", control.Declare(declaration, False, True))
    assert [refusal.code for _, refusal in driver.list_messages(control.Refusal)] == ["unknown_base"] * 2
    digests = [record.digest for record in driver.list_records(ContributionRefused)]
    assert create_digest(64) in digests
    with expect_known_bug():
        assert create_digest(65) in digests
