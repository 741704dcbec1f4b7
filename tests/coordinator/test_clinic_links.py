"""A coordinator answers each clinic's `Connected` once it knows its role."""

import asyncio
from unittest import mock

import msgspec

from peermoe.coordinator.clinic_links import ClinicLinks
from peermoe.ledger.losses import Evidence
from peermoe.protocol import link
from peermoe.runtime.tasks import Signal


def test_standby_answers_open_connections_once_after_it_finds_the_leader():
    async def run_scenario():
        ledger = mock.Mock(changed=Signal(), **{"find_leader.return_value": None})
        links = ClinicLinks(ledger, mock.Mock())
        task = asyncio.create_task(links.announce_standby_role(mock.Mock(is_refill_slow=True)))
        early, closed, late = (mock.Mock(closed=asyncio.Future()) for _ in range(3))
        body = msgspec.msgpack.encode(link.Connected(Evidence()))
        for connection in (early, closed):
            links.handle_notification(connection, body)
        closed.closed.set_result(None)
        await asyncio.sleep(0)
        early.send_notification.assert_not_called()

        ledger.find_leader.return_value = "leader:1"
        links.handle_notification(late, body)
        for _ in range(3):
            ledger.changed.notify_waiters()
            await asyncio.sleep(0)
        task.cancel()
        early.send_notification.assert_called_once_with(link.Standby())
        late.send_notification.assert_called_once_with(link.Standby())
        closed.send_notification.assert_not_called()

    asyncio.run(run_scenario())
