"""A rollback that cannot start is answered, before the command's timeout."""

from types import SimpleNamespace

import pytest

from peermoe.cli.release import _ROLLBACK_TIMEOUT_S
from peermoe.coordinator import attribution, release_api
from peermoe.errors import RefusalError
from tests.coordinator.test_machine import Driver


@pytest.mark.parametrize("target", [{"round": 0}, {"release": "first"}])
async def test_rollback_without_holders_is_refused_before_the_commands_timeout(monkeypatch, target):
    delays_s = []

    async def record_delay(delay_s):
        delays_s.append(delay_s)

    async def decode_body(_, body_type):
        return body_type(**target)

    monkeypatch.setattr(release_api, "asyncio", SimpleNamespace(sleep=record_delay))
    monkeypatch.setattr(release_api, "decode_body", decode_body)
    monkeypatch.setattr(attribution, "read_attribution", lambda _: ("admin", ""))
    # The core has no effect while it waits for holders.
    core, view = SimpleNamespace(send_event=lambda _: []), Driver().view
    service = SimpleNamespace(get_core=lambda: core, get_view=lambda: view, get_sessions=None)
    with pytest.raises(RefusalError) as refusal:
        await release_api.ReleaseApi(service)._roll_back_model(None)
    assert refusal.value.code == "peers_unreachable"
    assert 0 < sum(delays_s) < _ROLLBACK_TIMEOUT_S
