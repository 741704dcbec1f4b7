"""A configuration may get a `sql_url` with a password, so no command makes it readable by others."""

import stat

from peermoe.config import NoteFormat
from peermoe.enrolment.config_file import append_table, write_config


def test_configuration_is_private_and_keeps_its_permissions(tmp_path):
    path = tmp_path / "clinic.toml"
    write_config(path, NoteFormat())
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    path.chmod(0o640)
    append_table(path, "notes", NoteFormat())
    assert stat.S_IMODE(path.stat().st_mode) == 0o640
