import asyncio
from unittest import mock

from peermoe.coordinator.holder_confirmation import HolderConfirmation
from peermoe.errors import RefusalError


async def test_confirmation_waits_for_the_round_trip_of_each_holder():
    detector, sessions = mock.Mock(), {"distant": mock.Mock(), "paused": mock.Mock()}
    detector.compute_timeout.return_value = 0.01
    sessions["distant"].lease.round_trip_s, sessions["paused"].lease.round_trip_s = 600.0, 0.0
    sessions["distant"].call_within = lambda _, timeout_s: asyncio.wait_for(asyncio.sleep(0.1), timeout_s)
    sessions["paused"].call_within = lambda _, timeout_s: asyncio.wait_for(asyncio.Event().wait(), timeout_s)
    confirmation = HolderConfirmation(mock.Mock(), mock.Mock(), sessions, detector)
    assert await confirmation.confirm_holders(sessions) == {"paused"}


async def test_verification_waits_for_a_slow_disk_and_fails_on_damage():
    detector, session, verification = mock.Mock(), mock.Mock(), asyncio.Future()
    detector.compute_timeout.return_value, session.lease.round_trip_s = 0.001, 0.0
    session.call_within, session.start_call = mock.AsyncMock(), lambda *_, **__: verification
    confirmation = HolderConfirmation(mock.Mock(), mock.Mock(), {"a": session}, detector)
    task, loop = asyncio.create_task(confirmation.verify_copies("a", ("digest",))), asyncio.get_running_loop()
    await asyncio.sleep(0.01)
    with mock.patch.object(loop, "time", lambda get_time=loop.time: get_time() + 3600):
        await asyncio.sleep(0.01)
    assert not task.done()
    verification.set_exception(RefusalError("corrupt_blob", "damaged"))
    assert not await task
