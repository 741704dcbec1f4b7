"""A holder answers its session's confirmation, but does not verify its copies within the timeout."""

import asyncio
from unittest import mock

from peermoe.coordinator import holder_confirmation
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("`revoke` can destroy a release with a damaged copy")
async def test_holder_is_unconfirmed_after_the_verification_timeout(monkeypatch):
    monkeypatch.setattr(holder_confirmation, "OPERATION_TIMEOUT_S", 0.01)
    detector, session = mock.Mock(), mock.Mock()
    detector.compute_timeout.return_value, session.lease.round_trip_s = 600.0, 0.0
    session.start_call = lambda request, **_: asyncio.Event().wait() if request.digests else asyncio.sleep(0)
    confirmation = holder_confirmation.HolderConfirmation(mock.Mock(), mock.Mock(), {"a": session}, detector)
    unconfirmed = await confirmation.confirm_holders({"a"}, {"a": {"digest"}})
    with expect_known_bug():
        assert unconfirmed == {"a"}
