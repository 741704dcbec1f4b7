"""`serve` records its versions after a disk loss too, in directories that the clinic can use."""

import os
from unittest.mock import Mock

import pytest

from peermoe.serving.version_bounds import read_replacement_bounds, record_replacement


@pytest.mark.parametrize("existing_path", ["state/served", "state", "."])
def test_second_serve_refuses_a_lower_version(tmp_path, existing_path):
    (tmp_path / existing_path).mkdir(parents=True, exist_ok=True)
    record_replacement(tmp_path / "state", tmp_path / "clinic.key", {0: 8}, None)
    assert read_replacement_bounds(tmp_path / "state").describe_regression({0: 3}, None)


@pytest.fixture
def key_file(tmp_path, monkeypatch):
    """User 1001 owns the key. Root owns everything else, and runs `serve`."""
    (path := tmp_path / "clinic.key").touch()

    def get_status(item, **_):
        status, owner = os.stat(item), 1001 if item == path else 0
        return os.stat_result((*status[:4], owner, owner, *status[6:]))

    monkeypatch.setattr("pathlib.Path.stat", get_status)
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    monkeypatch.setattr(os, "chown", Mock())
    return path


def test_new_directories_are_private_to_the_clinics_user(tmp_path, key_file):
    record_replacement(state := tmp_path / "state", key_file, {0: 8}, None)
    assert [call.args for call in os.chown.mock_calls] == [
        (state, 1001, 1001),
        (state / "served", 1001, 1001),
    ]
    assert state.stat().st_mode & 0o777 == 0o700


def test_directory_is_removed_if_its_owner_cannot_be_changed(tmp_path, key_file, caplog):
    os.chown.side_effect = PermissionError
    record_replacement(tmp_path / "state", key_file, {0: 8}, None)
    assert not (tmp_path / "state").exists()
    assert "cannot be recorded" in caplog.text
