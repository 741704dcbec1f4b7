"""The alarm for too few holders."""

from unittest.mock import Mock

import pytest

from peermoe.coordinator.dashboard.alarms import describe_alarm, list_warnings


@pytest.mark.parametrize(
    ("inbound_count", "outbound_count", "has_alarm", "has_warning"),
    [(1, 3, True, False), (2, 0, True, False), (2, 1, False, True), (3, 0, False, False)],
)
def test_an_inbound_author_needs_two_other_holders(inbound_count, outbound_count, has_alarm, has_warning):
    status = Mock(
        ledger_loss="",
        round=1,
        destroyed=[],
        witness_count=3,
        live_inbound_count=inbound_count,
        live_clinic_count=inbound_count + outbound_count,
    )
    assert describe_alarm(status, (), {}, True, ()).startswith("Training has stopped") == has_alarm
    assert any("accept connections" in text for text in list_warnings(status, (), {})) == has_warning
