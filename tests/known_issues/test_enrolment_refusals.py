"""The limit on the enrolment port also refuses requests that an operator needs."""

import pytest

from peermoe.coordinator.byte_bucket import ByteBucket
from peermoe.coordinator.enrolment_limit import EnrolmentLimit
from tests.coordinator.test_traffic_control import LIMITS
from tests.enrolment.test_request_limit import count_admitted_requests
from tests.support.known_bugs import expect_known_bug, mark_known_bug

pytestmark = mark_known_bug("The byte allowance can refuse `doctor` or a remote `revoke`")


@pytest.fixture
def limit():
    bucket = ByteBucket(lambda: LIMITS, 0, 0.0, used_bytes=LIMITS.allowance_bytes)
    return EnrolmentLimit(lambda: bucket, 3600, lambda: 0)


def test_first_doctor_run_is_admitted(limit):
    admitted_count = count_admitted_requests(limit, "host", "/v1/network", is_diagnostic=True)
    with expect_known_bug():
        assert admitted_count


def test_operator_host_is_not_blocked_before_its_first_request(limit):
    for _ in range(35):
        limit.count_connection("operator")
    blocked_hosts = limit.list_blocked_hosts()
    with expect_known_bug():
        assert not blocked_hosts
