"""A backlog of messages reaches the core in slices."""

import asyncio
from unittest import mock

from peermoe.coordinator.inbox import Inbox
from peermoe.errors import RefusalError
from peermoe.protocol.control import Leave, Served


def create_inbox():
    core, epoch_ended = mock.Mock(), asyncio.get_running_loop().create_future()
    return Inbox(core, epoch_ended), core.send_event, epoch_ended


async def test_other_callbacks_run_between_slices_and_a_connections_frames_stay_in_order():
    inbox, send_event, _ = create_inbox()
    first, second = mock.Mock(), mock.Mock()
    with mock.patch("peermoe.coordinator.inbox._SLICE_S", 0.0):
        for connection, message in [(first, Served({})), (second, Leave()), (first, Leave())]:
            inbox.add_messages(connection, [message])
        await asyncio.sleep(0)
        assert [call.args[0].messages for call in send_event.call_args_list] == [[Served({}), Leave()]]
        await asyncio.sleep(0)
    assert send_event.call_args.args[0].clinic is second.identity.name


async def test_refusal_closes_only_its_connection_and_an_ended_epoch_gets_no_message():
    inbox, send_event, epoch_ended = create_inbox()
    refused, other = mock.Mock(), mock.Mock()
    send_event.side_effect = [RefusalError("unknown_expert", "expert 99 does not exist"), []]
    for connection in (refused, other):
        inbox.add_messages(connection, [Leave()])
    await asyncio.sleep(0)
    refused.reject_peer.assert_called_once_with("unknown_expert", "expert 99 does not exist")
    assert other.mock_calls == []
    inbox.add_messages(other, [Leave()])
    epoch_ended.set_result(None)
    await asyncio.sleep(0)
    assert send_event.call_count == 2
