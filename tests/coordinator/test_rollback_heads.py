"""A clinic learns of a rollback from any later head."""

from peermoe.coordinator.core import events
from peermoe.model.protocol import SHARED
from tests.coordinator.test_machine import Driver


def test_heads_name_the_last_rollback():
    driver = Driver()
    heads = driver.machine._context.heads
    driver.machine._repairer.gather_holders = lambda *_: ("c", "d")
    for expected in range(3):
        assert [heads.describe_head(lineage).rollback_version for lineage in (SHARED, 0)] == [expected] * 2
        driver.send_event(events.RollbackRequested(0, 0.0))
