"""State files that are removed, replaced, unreadable or from another network."""

import asyncio
import errno
import shutil
from unittest import mock

import msgspec
import pytest

from peermoe.clinic.state_owner import check_pin_owner, create_owner, record_state_owner, verify_state_owner
from peermoe.clinic.witness_store import WitnessStore
from peermoe.environment import Environment
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.batch import replay_batches
from peermoe.ledger.witness import Admit, Append, Promise
from peermoe.runtime.tasks import TaskOwner
from tests.blobs.test_store import corrupt_blob, create_entry, open_store
from tests.coordinator.test_machine import DECLARATION
from tests.ledger.test_segments import build_chain

CHAIN = build_chain(clinic_count=3, round_count=4)
GENESIS = replay_batches(CHAIN[:1]).genesis
OTHER_GENESIS = msgspec.structs.replace(GENESIS, witnesses={"witness-1": "another key"})


async def open_witness(directory, genesis=GENESIS):
    store = WitnessStore(directory, tasks := TaskOwner(), Environment())
    await asyncio.sleep(0)
    await tasks.cancel_tasks()
    store.require_owner(create_owner(genesis))
    return store


@pytest.mark.parametrize("change", ["emptied", "replaced", "overwritten"])
async def test_witness_with_changed_files_stops_acknowledging_and_catches_up(tmp_path, change):
    (state := tmp_path / "state").mkdir()
    store = await open_witness(state)
    store.on_reset = mock.Mock()
    for request in (Append(5, CHAIN[:-2], True), Admit(5)):
        await store.handle_request(request)
    shutil.copytree(state, tmp_path / "backup")
    await store.handle_request(Append(5, CHAIN[-2:-1], False))
    if change != "overwritten":
        shutil.rmtree(state)
        state.mkdir()
    if change != "emptied":
        shutil.copytree(tmp_path / "backup", state, dirs_exist_ok=True)

    with pytest.raises(RefusalError, match="removed or replaced"):
        await store.handle_request(Append(5, CHAIN[-1:], False))
    store.on_reset.assert_called_once()
    reply = await store.handle_request(Append(5, CHAIN, True))
    assert (reply.is_accepted, reply.is_voter) == (True, False)
    reply = await (await open_witness(state)).handle_request(Promise(0, ""))
    assert reply.position.last_hash == CHAIN[-1].compute_hash()


async def test_witness_refuses_the_log_of_another_network(tmp_path):
    await (await open_witness(tmp_path)).handle_request(Append(5, CHAIN, True))
    with pytest.raises(InputError, match=f"belongs to another network, '{GENESIS.network}'"):
        await open_witness(tmp_path, OTHER_GENESIS)


def test_state_directory_of_another_network_is_refused(tmp_path):
    owner = create_owner(GENESIS, "a")
    assert not verify_state_owner(tmp_path, owner)
    record_state_owner(tmp_path, owner)
    assert verify_state_owner(tmp_path, owner)
    with pytest.raises(InputError, match="belongs to another network"):
        verify_state_owner(tmp_path, create_owner(OTHER_GENESIS, "a"))


def test_state_directory_of_another_clinic_is_refused(tmp_path):
    record_state_owner(tmp_path, create_owner(GENESIS, "a"))
    with pytest.raises(InputError, match="belongs to a, not to b"):
        verify_state_owner(tmp_path, create_owner(GENESIS, "b"))


@pytest.mark.parametrize(("author", "metadata"), [("a", DECLARATION), ("b", 1.0)])
def test_pins_identify_the_clinic_of_a_directory_without_a_record(tmp_path, author, metadata):
    pins = {DECLARATION.get_pin(author): msgspec.msgpack.encode(metadata), DECLARATION.get_pin(""): b""}
    check_pin_owner(tmp_path, pins, "a")
    with pytest.raises(InputError, match="belongs to another clinic than b"):
        check_pin_owner(tmp_path, pins, "b")


async def test_emptied_store_lists_only_what_the_next_start_finds(tmp_path):
    (state := tmp_path / "state").mkdir()
    inline, large, lost = create_entry(1000), create_entry(100_000), []
    async with open_store(state) as store:
        store.on_lost = lost.extend
        await store.put_blobs([inline, large])
        state.rename(tmp_path / "removed")
        state.mkdir()
        await store.check_files()
        assert lost == [large.pin]
        await store.put_blobs([added := create_entry(100_000, 1)])
    async with open_store(state) as store:
        assert store.pins.keys() == {inline.pin, added.pin}


@pytest.mark.parametrize(("size", "reader"), [(100_000, "os.pread"), (200_000, "pathlib.Path.read_bytes")])
async def test_unreadable_blob_is_reported_lost_until_it_can_be_read(tmp_path, size, reader):
    entry, lost, readable = create_entry(size), [], []
    async with open_store(tmp_path) as store:
        store.on_lost, store.on_readable = lost.extend, readable.append
        await store.put_blobs([entry])
        with mock.patch(reader, side_effect=OSError(errno.EACCES, "Permission denied")):
            assert await store.read_blob(entry.pin.digest) is None
            with pytest.raises(RefusalError, match="denied"):
                await store.put_blobs([entry])
        assert (lost, readable) == ([entry.pin], [])
        assert await store.read_blob(entry.pin.digest) == entry.data
        assert readable == [entry.pin.digest]


async def test_listed_blob_is_verified_before_it_is_acknowledged_again(tmp_path):
    async with open_store(tmp_path) as store:
        await store.put_blobs([entry := create_entry(100_000)])
        corrupt_blob(tmp_path, entry)
        await store.put_blobs([create_entry(100_000, clinic="b")])
        assert await store.read_blob(entry.pin.digest) == entry.data
