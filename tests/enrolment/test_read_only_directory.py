import errno
from pathlib import Path
from unittest import mock

from peermoe.enrolment.claims import ClaimStore
from tests.enrolment.test_registrar import Network


def test_founding_key_that_cannot_be_deleted_raises_no_error(tmp_path):
    network = Network(tmp_path)
    with mock.patch.object(Path, "unlink", side_effect=OSError(errno.EROFS, "read-only")) as unlink:
        ClaimStore(network.config).remove_founding_key("witness-1")
    unlink.assert_called_once()
