"""A fit never meets other weights. Deleted notes yield no fit, and unavailable ones delay new versions."""

import contextlib
import shutil
from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest

from peermoe.clinic import offline_export
from peermoe.config import NoteFormat
from peermoe.data.exports import ExportDirectory, ExportSnapshot
from peermoe.data.notes import Notes
from peermoe.model.protocol import SHARED
from tests.model.builtin.test_measurements import create_notes, train_network
from tests.serving.chains import Chains
from tests.support.latest import fit_release, open_clinic

# The network's values are 18 times as high, and none has these labels.
NOTES = Notes(create_notes("marker", [36, 37, 39, 40] * 25), [4] * 100)
NO_NOTES = Notes([], [])
UNIT_NAME = "column.\nmarker"


@pytest.fixture(scope="module")
def trained_network():
    return train_network("marker", [lambda value: round(value * 18)] * 4, 5)


@pytest.fixture
def network(trained_network):
    chains = Chains(model="builtin", definition=trained_network.model)
    chains.definition, chains.general_expert = trained_network.model, trained_network.export_experts()[0]
    chains.commit_weights(0, chains.general_expert)
    chains.commit_weights(SHARED, trained_network.shared)
    return chains


async def load_notes(clinic, notes, errors=(), inode=1):
    await load_snapshot(clinic, ExportSnapshot(notes, None, list(errors), directory_inode=inode))


async def load_snapshot(clinic, snapshot):
    clinic.ingestion._handle_snapshot(snapshot)
    await clinic.ingestion.load_initial_notes()
    await clinic.training.adopt_notes(clinic.ingestion.loaded)


async def has_fit(clinic):
    await clinic.training.adopt_notes(clinic.ingestion.loaded)
    return (await clinic.latest.refresh_bundle()).personal["offsets"].any()


async def has_fit_after_merge(clinic):
    """The new version is served unless the notes are unavailable."""
    chains, notes = clinic.chains, clinic.ingestion.loaded
    clinic.ingestion._confirm_deletion()
    scale = 1 + chains.heads[0].version / 1000
    head = chains.commit_weights(0, {name: scale * tensor for name, tensor in chains.general_expert.items()})
    await clinic.training.adopt_notes(clinic.ingestion.loaded)
    await clinic.install_heads(head)
    is_held = notes.is_empty and not notes.is_deleted
    await clinic.wait_until(
        lambda: clinic.latest._error if is_held else clinic.latest.versions[0].digest == head.digest
    )
    assert (clinic.latest.versions[0].digest != head.digest) == is_held
    if is_held:
        assert "bad_export" in clinic.list_problem_codes()
        # A restart then finds the heads that the bundle has.
        await clinic.install_heads(chains.commit_weights(0, clinic.latest.versions[0].tensors))
    return await has_fit(clinic)


@contextlib.asynccontextmanager
async def start_clinic(network, directory, notes, is_training=True, errors=(), inode=1):
    async with open_clinic(directory, network, None, None, is_training, network.definition, 1000) as clinic:
        await load_notes(clinic, notes, errors, inode)
        await clinic.join_network()
        await clinic.latest.refresh_bundle()
        yield clinic


async def test_deleted_notes_do_not_personalise_new_weights(network, tmp_path):
    async with start_clinic(network, tmp_path, NOTES) as clinic:
        await load_notes(clinic, NO_NOTES)
        assert await has_fit(clinic)
        assert not await has_fit_after_merge(clinic)


@pytest.mark.parametrize("errors", [(), ("cannot read the export directory",)])
async def test_stored_fit_expires_after_a_deletion_but_not_after_an_error(
    network, tmp_path, monkeypatch, errors
):
    monkeypatch.setattr("peermoe.clinic.ingestion._DELETION_TIMEOUT_S", 0)
    async with start_clinic(network, tmp_path, NOTES):
        pass
    async with start_clinic(network, tmp_path, NO_NOTES, errors=errors) as clinic:
        assert await has_fit(clinic)
        clinic.ingestion._confirm_deletion()
        assert await has_fit(clinic) == bool(errors)


async def test_clinic_that_does_not_train_serves_its_incompatible_columns(network, tmp_path):
    async with start_clinic(network, tmp_path, NOTES, is_training=False) as clinic:
        assert clinic.latest.bundle.personal[UNIT_NAME] == 0


@pytest.mark.parametrize("unit", ["", "u/l"])
@pytest.mark.parametrize("is_compatible", [True, False])
async def test_empty_disk_reproduces_a_fit_with_an_earlier_unit_check(network, tmp_path, unit, is_compatible):
    digests = set()
    for name, earlier in (("lost", {f"column.{unit}\nmarker": np.float32([is_compatible])}), ("empty", {})):
        async with start_clinic(network, tmp_path / name, Notes(NOTES.texts[:3], [4] * 3)) as clinic:
            clinic.trainer.import_personal(earlier)
            digests.add((await fit_release(clinic, network.definition)).compute_digest())
    assert len(digests) == 1


async def test_restart_without_notes_never_joins_the_stored_fit_with_newer_weights(network, tmp_path):
    async with start_clinic(network, tmp_path, NOTES):
        pass
    network.commit_weights(0, {name: -tensor for name, tensor in network.general_expert.items()})
    async with start_clinic(network, tmp_path, NO_NOTES, errors=["unmounted"]) as clinic:
        assert not await has_fit(clinic)
        await load_notes(clinic, NOTES)
        assert await has_fit(clinic)


@pytest.mark.parametrize("is_training", [True, False])
async def test_offline_export_without_notes_has_the_served_parts(network, tmp_path, is_training):
    async with start_clinic(network, tmp_path, NOTES, is_training) as clinic:
        expected = clinic.latest.bundle.personal
    storage = Mock(
        genesis=network.genesis, open_weights=lambda _: network.open_store(tmp_path / "checkpoints")
    )
    personal = offline_export.open_stored_model(clinic.config, storage, None, 0).personal
    assert expected["offsets"].any() == is_training
    assert {name: item.tolist() for name, item in personal.items()} == {
        name: item.tolist() for name, item in expected.items()
    }


async def test_fit_outlasts_an_empty_mount_point_but_not_a_deletion(network, tmp_path, monkeypatch):
    monkeypatch.setattr("peermoe.clinic.ingestion._DELETION_TIMEOUT_S", 0)
    (directory := tmp_path / "exports").mkdir()
    exports = open_exports(directory)
    async with start_clinic(network, tmp_path, NOTES, inode=exports.poll_notes().directory_inode) as clinic:
        unmounted = directory.rename(tmp_path / "unmounted")
        directory.mkdir()
        mount_point_inode = exports.poll_notes().directory_inode
        await load_notes(clinic, NO_NOTES, inode=mount_point_inode)
        assert await has_fit_after_merge(clinic)
    async with start_clinic(network, tmp_path, NO_NOTES, inode=mount_point_inode) as clinic:
        assert await has_fit_after_merge(clinic)
        unmounted.rename(directory)
        await load_notes(clinic, NO_NOTES, inode=exports.poll_notes().directory_inode)
        assert not await has_fit_after_merge(clinic)


@pytest.fixture
def share(tmp_path, monkeypatch):
    """A directory with a training file, to which `exports/train.csv` links."""
    monkeypatch.setattr("peermoe.clinic.ingestion._DELETION_TIMEOUT_S", 0)
    for name in ("share", "exports"):
        (tmp_path / name).mkdir()
    (tmp_path / "share/train.csv").write_text("text,label\nfever,1\n")
    (tmp_path / "exports/train.csv").symlink_to("../share/train.csv")
    return tmp_path / "share"


def open_exports(directory):
    return ExportDirectory(directory, ["1", "2"], NoteFormat())


async def has_fit_after_poll(clinic, exports):
    snapshot = exports.poll_notes()
    await load_snapshot(clinic, replace(snapshot, train=NOTES) if snapshot.train.texts else snapshot)
    return await has_fit_after_merge(clinic)


@pytest.mark.parametrize("has_mount_point", [False, True])
@pytest.mark.parametrize("has_test_file", [False, True])
async def test_fit_outlasts_a_link_into_an_absent_share(
    network, tmp_path, share, has_mount_point, has_test_file
):
    if has_test_file:
        (tmp_path / "exports/test.csv").write_text("text,label\ncough,1\n")
    async with start_clinic(network, tmp_path, NOTES) as clinic:
        assert await has_fit_after_poll(clinic, exports := open_exports(tmp_path / "exports"))
        unmounted = share.rename(tmp_path / "unmounted")
        if has_mount_point:
            share.mkdir()
        assert await has_fit_after_poll(clinic, exports)
    async with start_clinic(network, tmp_path, NO_NOTES) as clinic:
        assert await has_fit_after_poll(clinic, exports := open_exports(tmp_path / "exports"))
        (unmounted / "train.csv").unlink()
        unmounted.rename(share)
        assert not await has_fit_after_poll(clinic, exports)


@pytest.mark.parametrize("path", ["share/train.csv", "exports/train.csv"])
async def test_deleted_link_or_target_discards_the_fit(network, tmp_path, share, path):
    async with start_clinic(network, tmp_path, NOTES) as clinic:
        assert await has_fit_after_poll(clinic, exports := open_exports(tmp_path / "exports"))
        (tmp_path / path).unlink()
        assert not await has_fit_after_poll(clinic, exports)


async def test_link_into_a_deleted_directory_keeps_the_bundle_until_the_link_is_deleted(
    network, tmp_path, share
):
    """The deletion cannot be distinguished from an unmount."""
    async with start_clinic(network, tmp_path, NOTES) as clinic:
        assert await has_fit_after_poll(clinic, exports := open_exports(tmp_path / "exports"))
        shutil.rmtree(share)
        assert await has_fit_after_poll(clinic, exports)
        (tmp_path / "exports/train.csv").unlink()
        assert not await has_fit_after_poll(clinic, exports)


async def test_directory_that_returns_empty_discards_the_fit(network, tmp_path, share):
    async with start_clinic(network, tmp_path, NOTES) as clinic:
        assert await has_fit_after_poll(clinic, exports := open_exports(share))
        unmounted = share.rename(tmp_path / "unmounted")
        assert await has_fit_after_poll(clinic, exports)
        (unmounted / "train.csv").unlink()
        unmounted.rename(share)
        assert not await has_fit_after_poll(clinic, exports)
