"""After a long outage, a round waits for every clinic's first return, but not for later pauses."""

from types import SimpleNamespace

import pytest

from peermoe.coordinator.core.reconnections import ReconnectionWindow
from peermoe.durations import OPERATION_TIMEOUT_S

NAMES = [f"clinic-{index}" for index in range(100)]


@pytest.mark.parametrize(
    ("returned_count", "paused_count", "is_open"), [(100, 5, False), (99, 5, True), (100, 11, True)]
)
def test_only_first_returns_and_a_further_outage_are_awaited(returned_count, paused_count, is_open):
    fleet = SimpleNamespace(now=0.0, members=dict.fromkeys(NAMES[:returned_count]), absent_names=set())
    window = ReconnectionWindow(fleet, 3600)
    for name in fleet.members:
        window.record_return(name, 2 * OPERATION_TIMEOUT_S)
    for index in range(8):
        fleet.now, resumed_names = fleet.now + 5, fleet.absent_names
        fleet.absent_names = set(NAMES[paused_count * index :][:paused_count])
        for name in resumed_names:
            window.record_return(name, OPERATION_TIMEOUT_S)
        assert window.is_open(len(NAMES)) == is_open
