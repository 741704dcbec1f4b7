import asyncio
from unittest import mock

from peermoe.coordinator.holder_confirmation import HolderConfirmation


async def test_confirmation_waits_for_the_round_trip_of_each_holder():
    detector, sessions = mock.Mock(), {"distant": mock.Mock(), "paused": mock.Mock()}
    detector.compute_timeout.return_value = 0.01
    sessions["distant"].lease.round_trip_s, sessions["paused"].lease.round_trip_s = 600.0, 0.0
    sessions["distant"].start_call = lambda *_, **__: asyncio.sleep(0.1)
    sessions["paused"].start_call = lambda *_, **__: asyncio.Event().wait()
    confirmation = HolderConfirmation(mock.Mock(), mock.Mock(), sessions, detector)
    assert await confirmation.confirm_holders(sessions) == {"paused"}
