"""The delay of a restarted coordinator's listener depends on its uptimes, and not on its downtimes."""

import json

import pytest

from peermoe.coordinator.start_delay import StartDelay
from peermoe.environment import HOST_ENVIRONMENT


@pytest.mark.parametrize(
    ("uptime_s", "downtimes_s", "max_delay_s"),
    [(25, [0, 0, 0, 0, 150], 37.5), (100, [0, 0, 250, 0, 0], 150), (2, 5 * [100], 30)],
)
async def test_downtime_does_not_lengthen_the_start_delay(
    tmp_path, monkeypatch, uptime_s, downtimes_s, max_delay_s
):
    now = 1000
    monkeypatch.setattr(HOST_ENVIRONMENT, "get_wall_time", lambda: now)
    for downtime_s in downtimes_s:
        start_delay = StartDelay(tmp_path, HOST_ENVIRONMENT)
        start_delay.record_listening()
        for _ in range(uptime_s):
            now += 1
            start_delay.record_level(True, 3600)
            await start_delay.store_changes()
        now += downtime_s
    assert 1.4 * uptime_s <= StartDelay(tmp_path, HOST_ENVIRONMENT).delay_s <= max_delay_s


def test_record_of_release_0_2_1_keeps_its_delay(tmp_path, monkeypatch):
    monkeypatch.setattr(HOST_ENVIRONMENT, "get_wall_time", lambda: 1040)
    record = {"listened_at": 1000, "low_until": 4000, "max_delay_s": 36, "uptimes_s": [25, 25, 25]}
    HOST_ENVIRONMENT.open_cache(tmp_path / "reconnects").write_file("starts.v1", json.dumps(record).encode())
    assert StartDelay(tmp_path, HOST_ENVIRONMENT).delay_s == 60
