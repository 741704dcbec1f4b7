"""Each of the author's jobs sends its completion event, whatever it raises."""

from unittest.mock import AsyncMock, MagicMock

import pytest

from peermoe.clinic.author import Author
from peermoe.clinic.core.author import Fsynced, Masked, Uploaded


@pytest.mark.parametrize("event_type", [Masked, Fsynced, Uploaded])
async def test_failed_job_sends_its_event(event_type, monkeypatch):
    context, submission, events = MagicMock(), MagicMock(), []
    context.worker.run_sized = AsyncMock(side_effect=MemoryError)
    for name in ("encode_own_copy", "place_blobs"):
        monkeypatch.setattr(f"peermoe.clinic.author.{name}", MagicMock(side_effect=MemoryError))
    monkeypatch.setattr("peermoe.clinic.author.get_masked_shape", MagicMock())
    author = Author(context, MagicMock())
    author.handle_event = events.append
    if event_type is Masked:
        await author._mask_blob(submission, MagicMock(), {})
    elif event_type is Fsynced:
        await author._fsync_copy(submission, MagicMock())
    else:
        await author._upload_blob(submission, MagicMock(), None)
    assert list(map(type, events)) == [event_type]
