import errno
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

from peermoe.migrations.enrolment_files import migrate_enrolment_files


def test_founding_key_that_cannot_be_deleted_raises_no_error(tmp_path):
    (tmp_path / "witnesses").mkdir()
    for name in ("ca.key", "witnesses/witness-1.key"):
        (tmp_path / name).touch()
    enrolment = SimpleNamespace(ca_key_file=tmp_path / "ca.key")
    config = SimpleNamespace(enrolment=enrolment, state_directory=tmp_path / "state")
    with mock.patch.object(Path, "unlink", side_effect=OSError(errno.EROFS, "read-only")) as unlink:
        migrate_enrolment_files(config, None)
    unlink.assert_called_once()
