"""The delay of a restarted coordinator's listener counts its downtime as uptime."""

import asyncio

from peermoe.coordinator.start_delay import StartDelay
from peermoe.environment import HOST_ENVIRONMENT
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A stop after a restart loop delays the coordinator")
def test_downtime_does_not_lengthen_the_start_delay(tmp_path, monkeypatch):
    now, uptime_s, downtime_s = 1000, 25, 150
    monkeypatch.setattr(HOST_ENVIRONMENT, "get_wall_time", lambda: now)

    async def run_processes():
        nonlocal now
        for _ in range(5):
            start_delay = StartDelay(tmp_path, HOST_ENVIRONMENT)
            start_delay.record_listening()
            for _ in range(uptime_s):
                now += 1
                start_delay.record_level(True, 3600)
                await start_delay.store_changes()
        now += downtime_s
        return StartDelay(tmp_path, HOST_ENVIRONMENT).delay_s

    assert (delay_s := asyncio.run(run_processes()))
    with expect_known_bug():
        assert delay_s <= 1.5 * uptime_s
