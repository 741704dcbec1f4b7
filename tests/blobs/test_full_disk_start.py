"""A node starts although no byte can be written."""

import os
import shutil
import sqlite3
from contextlib import ExitStack, closing, nullcontext
from unittest import mock

import pytest

from peermoe.cli.node_api import load_node_config
from peermoe.coordinator.enrolment import EnrolmentListener
from peermoe.enrolment import authority
from peermoe.errors import InputError
from peermoe.ledger.records import load_genesis
from peermoe.runtime import process
from peermoe.storage.database import open_database
from tests.blobs.test_store import create_entry, for_each_file_size, open_store
from tests.enrolment.test_wrong_clock import issue_as_release_0_1
from tests.support.cluster import COORDINATOR
from tests.support.damage import fail_writes
from tests.support.deployment import SMALL_MODEL, Deployment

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


@for_each_file_size
async def test_store_opens_on_a_full_disk_with_a_pin_whose_file_is_deleted(tmp_path, size):
    deleted, kept, added = (create_entry(size, index) for index in range(3))
    async with open_store(tmp_path) as store:
        await store.put_blobs([deleted])
    (deleted_file,) = (tmp_path / "blobs").iterdir()
    # A reopened store starts a new pack.
    async with open_store(tmp_path) as store:
        await store.put_blobs([kept])
    deleted_file.unlink()
    with ExitStack() as full_disk:
        full_disk.enter_context(fail_writes(os.getpid()))
        async with open_store(tmp_path) as store:
            assert set(store.pins) == {kept.pin}
            assert await store.read_blob(kept.pin.digest) == kept.data
            full_disk.close()
            await store.put_blobs([added])
    async with open_store(tmp_path) as store:
        assert set(store.pins) == {kept.pin, added.pin}


def test_pid_file_is_overwritten_on_a_full_disk(tmp_path):
    (pid_file := tmp_path / "node.pid").write_text("1234567890\n")
    pid_file.with_suffix(".new").symlink_to("/dev/full")
    os.close(process._lock_state_directory(mock.Mock(state_directory=tmp_path, pid_file=pid_file)))
    assert pid_file.read_text() == f"{os.getpid()}\n"


@pytest.mark.parametrize(("age_days", "has_expired"), [(60, False), (100, True)])
def test_failed_renewal_prevents_a_start_only_after_the_expiry(tmp_path, age_days, has_expired):
    with Deployment(tmp_path, *SMALL_MODEL, clinic_count=3) as deployment:
        config = load_node_config(deployment.get_config_file(COORDINATOR))
    issuer = authority.load_authority(config.credentials.ca_file, config.enrolment.ca_key_file)
    path = config.credentials.certificate_file
    authority.write_certificate(
        path, issue_as_release_0_1(issuer, authority.load_certificate(path), -age_days)
    )
    service = mock.Mock(config=config, genesis=load_genesis(config.genesis_file))
    expectation = pytest.raises(InputError, match="cannot write") if has_expired else nullcontext()
    with fail_writes(os.getpid()), expectation:
        EnrolmentListener(service)
