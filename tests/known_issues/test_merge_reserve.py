from contextlib import suppress
from unittest import mock

from peermoe.blobs.store import DiskLimitError
from peermoe.clinic.holder import Holder
from tests.blobs.test_store import create_entry, open_store
from tests.support.known_bugs import expect_known_bug, mark_known_bug


async def count_admitted_contributions(directory, limit_bytes):
    """Offer 8 contributions of 100 bytes to an inbound clinic whose merge reserve is 800 bytes."""
    context = mock.Mock()
    context.layout.max_file_size = context.layout.expert.file_size = 500
    context.codec.typical_size = context.codec.typical_sum_size = 100
    directory.mkdir()
    async with open_store(directory, limit_bytes) as context.store:
        holder = Holder(context, is_inbound=True)
        for index in range(8):
            with suppress(DiskLimitError):
                await holder.hold_blobs([create_entry(100, index)])
        return len(context.store.pins)


@mark_known_bug("A higher disk limit can admit fewer contributions")
async def test_higher_limit_admits_at_least_as_many_contributions(tmp_path):
    low_limit_count = await count_admitted_contributions(tmp_path / "low", 700)
    high_limit_count = await count_admitted_contributions(tmp_path / "high", 950)
    assert high_limit_count > 0
    with expect_known_bug():
        assert high_limit_count >= low_limit_count
