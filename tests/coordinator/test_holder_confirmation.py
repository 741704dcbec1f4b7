import asyncio
from unittest import mock

from peermoe.coordinator.holder_confirmation import HolderConfirmation
from peermoe.errors import RefusalError


async def test_confirmation_waits_for_the_round_trip_of_each_holder():
    detector, sessions = mock.Mock(), {"distant": mock.Mock(), "paused": mock.Mock()}
    detector.compute_timeout.return_value = 0.01
    sessions["distant"].lease.round_trip_s, sessions["paused"].lease.round_trip_s = 600.0, 0.0
    sessions["distant"].start_call = lambda *_, **__: asyncio.sleep(0.1)
    sessions["paused"].start_call = lambda *_, **__: asyncio.Event().wait()
    confirmation = HolderConfirmation(mock.Mock(), mock.Mock(), sessions, detector)
    assert await confirmation.confirm_holders(sessions) == {"paused"}


async def test_verification_waits_for_a_slow_disk_and_fails_on_damage():
    detector, session, verification = mock.Mock(), mock.Mock(), asyncio.Future()
    detector.compute_timeout.return_value, session.lease.round_trip_s = 0.001, 0.0
    (answer := asyncio.Future()).set_result(b"")
    session.start_call = lambda request, **_: verification if request.digests else answer
    confirmation = HolderConfirmation(mock.Mock(), mock.Mock(), {"a": session}, detector)
    task, loop = asyncio.create_task(confirmation.verify_copies("a", ("digest",))), asyncio.get_running_loop()
    await asyncio.sleep(0.01)
    with mock.patch.object(loop, "time", lambda get_time=loop.time: get_time() + 3600):
        await asyncio.sleep(0.01)
    assert not task.done()
    verification.set_exception(RefusalError("corrupt_blob", "damaged"))
    assert not await task
