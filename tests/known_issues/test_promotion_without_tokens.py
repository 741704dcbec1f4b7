from unittest import mock

from peermoe.clinic.coordinator_link import CoordinatorLink
from peermoe.clinic.release_loader import ReleaseLoader
from peermoe.errors import RefusalError
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A promotion waits for the byte allowance")
async def test_clinic_without_tokens_learns_the_contents_of_a_release(tmp_path):
    link = CoordinatorLink(mock.Mock(), [])
    link.connection = mock.Mock(call_peer=mock.AsyncMock(return_value=mock.Mock(blobs={})))
    link._limit.add_tokens(0)
    context = mock.MagicMock(link=link)
    loader = ReleaseLoader(context, mock.Mock(state_directory=tmp_path, expert_memory_mb=1), None, None)
    loader.worker = mock.AsyncMock()
    try:
        await loader.fetch_release("approved")
    except RefusalError as error:
        if "byte allowance" not in str(error):
            raise
    with expect_known_bug():
        assert link.connection.call_peer.await_count == 1
