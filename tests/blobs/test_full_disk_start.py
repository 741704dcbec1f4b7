"""A database opens although no byte can be written."""

import os
import shutil
import sqlite3
from contextlib import closing

import pytest

from peermoe.storage.database import open_database
from tests.support.damage import fail_writes

SCHEMA = "CREATE TABLE example (value)"


def insert_value(database, value):
    with database:
        database.execute("INSERT INTO example VALUES (?)", (value,))


@pytest.mark.parametrize("was_killed", [False, True])
def test_database_opens_on_a_full_disk_and_is_writable_once_space_is_freed(tmp_path, was_killed):
    original_file, path = (tmp_path / name / "example.sqlite" for name in ("original", "copy ?#%20"))
    original_file.parent.mkdir()
    with closing(open_database(original_file, SCHEMA, is_durable=True)) as database:
        insert_value(database, 1)
        if not was_killed:
            database.close()
        shutil.copytree(original_file.parent, path.parent)
    with fail_writes(os.getpid()):
        writer, reader = (open_database(path, SCHEMA, is_durable=True) for _ in range(2))
        assert reader.execute("SELECT * FROM example").fetchall() == [(1,)]
        with pytest.raises(sqlite3.OperationalError):
            insert_value(writer, 2)
    with closing(writer), closing(reader):
        insert_value(writer, 3)
        assert reader.execute("SELECT * FROM example").fetchall() == [(1,), (3,)]
        shutil.copytree(path.parent, tmp_path / "crashed")
    with closing(open_database(tmp_path / "crashed" / path.name, SCHEMA, is_durable=True)) as database:
        assert database.execute("SELECT * FROM example").fetchall() == [(1,), (3,)]
