import asyncio
from unittest import mock

from peermoe.clinic import author as author_module
from peermoe.clinic.core.author import Finish
from peermoe.protocol.control import Receipt


async def test_receipt_that_overtakes_the_holders_replies_skips_no_crash_point(monkeypatch):
    monkeypatch.setattr(author_module, "reach_crash_point", (points := []).append)
    author, submission = author_module.Author(mock.Mock(), mock.Mock()), mock.Mock(outcome=mock.Mock(Receipt))
    upload = asyncio.get_running_loop().create_future()
    author._blobs[submission] = mock.Mock(upload=upload)
    monkeypatch.setattr(author.core, "step", lambda *_: [Finish(submission)])
    author.handle_event(submission.outcome)
    assert points == ["author.after_upload", "author.after_receipt"]
    assert upload.cancelled()
