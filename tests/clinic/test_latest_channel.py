"""An answer's personal parts are fitted to the versions that it reads, and no answer waits for a fit."""

import asyncio
import gc
import threading
import tracemalloc
from unittest.mock import Mock

import msgspec
import pytest

from peermoe.clinic.export import export_model
from peermoe.clinic.ingestion import LoadedNotes
from peermoe.errors import RefusalError
from peermoe.model.personalisation import create_predictor
from peermoe.model.protocol import SHARED
from peermoe.serving.stored_bundle import read_stored_bundle
from peermoe.serving.version_bounds import BOUNDS_DIRECTORY_NAME, read_bounds
from peermoe.storage.cache import CacheDirectory
from tests.serving.chains import Chains
from tests.support.latest import BiasTrainer, commit_shared_version, open_clinic


@pytest.fixture
def chains():
    chains = Chains(4096)
    chains.commit_version(0)
    return chains


@pytest.fixture
async def clinic(tmp_path, chains):
    async with open_clinic(tmp_path, chains) as clinic:
        await clinic.join_network()
        await clinic.latest.refresh_bundle()
        yield clinic


async def install_unfitted_version(clinic):
    clinic.trainer.block_fits()
    await clinic.install_heads(clinic.chains.commit_version(0))
    await clinic.wait_until(clinic.trainer.is_fitting.is_set)


def read_stored_versions(directory):
    stored = read_stored_bundle(CacheDirectory(directory / BOUNDS_DIRECTORY_NAME), "test")
    return stored and {expert: item.version for expert, item in stored.versions.items()}


async def test_previous_bundle_answers_every_request_while_the_fit_is_blocked(clinic):
    await install_unfitted_version(clinic)
    assert await clinic.predict_weight() == (1, True)
    assert (await clinic.latest.read_version(0, 0)).version == clinic.latest.versions[0].version == 1
    clinic.trainer.is_released.set()
    assert (await clinic.latest.read_version(0, 2)).version == 2
    assert await clinic.predict_weight() == (2, True)


async def test_previous_bundle_answers_while_the_trainer_is_busy(clinic):
    is_released = threading.Event()
    job = asyncio.ensure_future(clinic.training.run_trainer(is_released.wait))
    try:
        await clinic.install_heads(clinic.chains.commit_version(0))
        assert await clinic.predict_weight() == (1, True)
    finally:
        is_released.set()
    await job
    assert await clinic.predict_weight({0: 2}) == (2, True)


async def test_min_version_that_is_installed_but_not_fitted_is_refused(clinic):
    await install_unfitted_version(clinic)
    with pytest.raises(RefusalError, match="not fitted to version 2 of expert 0"):
        await clinic.predict_weight({0: 2})


async def test_round_is_reported_once_its_bundle_is_served(clinic, tmp_path):
    clinic.link.reset_mock()
    clinic.model.set_priorities([0])
    await install_unfitted_version(clinic)
    clinic.model.report_when_current(7)
    assert (clinic.list_reports(), clinic.latest.current_round, clinic.model.current_round) == ([], 0, 7)
    seen = []
    clinic.link.send_message.side_effect = lambda *_: seen.append(
        (clinic.latest.bundle.get_version(0), read_bounds(tmp_path).max_versions[0])
    )
    clinic.trainer.is_released.set()
    await clinic.wait_until(lambda: clinic.latest.current_round == 7)
    assert (set(seen), clinic.list_reports()[-1].versions[0]) == ({(2, 2)}, 2)


async def test_failed_fit_keeps_the_bundle_and_does_not_hold_the_round(clinic):
    clinic.model.on_failure, clinic.trainer.error = Mock(), ValueError("the fit diverged")
    clinic.model.set_priorities([0])
    await clinic.install_heads(clinic.chains.commit_version(0))
    await clinic.latest.refresh_bundle()
    assert (await clinic.predict_weight(), clinic.list_problem_codes()[0]) == ((1, True), "trainer_failed")
    clinic.model.on_failure.assert_called_with(0)
    clinic.trainer.error = None
    await clinic.wait_until(lambda: clinic.latest.versions[0].version == 2)
    assert await clinic.predict_weight() == (2, True)


async def test_only_weights_that_the_fit_has_read_and_new_notes_cause_another(clinic):
    async def count_fits():
        await clinic.latest.refresh_bundle()
        return clinic.trainer.fit_count

    await clinic.install_heads(clinic.chains.commit_version(1))
    assert (await count_fits(), clinic.latest.bundle.get_version(1)) == (1, 1)
    await clinic.install_heads(commit_shared_version(clinic.chains))
    assert await count_fits() == 2
    await clinic.training.adopt_notes(LoadedNotes(Mock(), None))
    assert await count_fits() == 3


async def test_version_that_nobody_awaits_is_fitted_once_the_downloads_end(clinic, monkeypatch):
    monkeypatch.setattr("peermoe.clinic.latest.POLL_S", 1000.0)
    await clinic.install_heads(clinic.chains.commit_version(0))
    await clinic.wait_until(lambda: clinic.latest.versions[0].version == 2)
    assert await clinic.predict_weight() == (2, True)


async def test_own_merges_share_one_fit_unless_a_request_needs_one(clinic, monkeypatch):
    monkeypatch.setattr("peermoe.clinic.latest.POLL_S", 1000.0)
    clinic.model.set_priorities([0])
    clinic.latest.set_merges_pending(True)
    await clinic.install_heads(clinic.chains.commit_version(0))
    await asyncio.sleep(0.05)
    clinic.latest.handle_heads([clinic.chains.commit_version(0)])
    clinic.latest.set_merges_pending(False)
    await clinic.wait_until(lambda: clinic.latest.versions[0].version == 3)
    assert clinic.trainer.fit_count == 2
    clinic.latest.set_merges_pending(True)
    await clinic.install_heads(clinic.chains.commit_version(0))
    assert await clinic.predict_weight({0: 4}) == (4, True)


async def test_slow_fit_waits_for_further_versions_unless_a_request_needs_it(clinic):
    clinic.latest._parts.fit_duration_s = 1000.0
    clinic.model.set_priorities([0])
    for _ in range(3):
        await clinic.install_heads(clinic.chains.commit_version(0))
    assert (await clinic.predict_weight({0: 4}), clinic.trainer.fit_count) == ((4, True), 2)


def test_predictor_of_a_wrapped_trainer_keeps_the_wrapper():
    class Wrapper:
        def __getattr__(self, name):
            return getattr(Mock(), name)

    assert isinstance(create_predictor(Wrapper(), Wrapper, BiasTrainer().export_personal()), Wrapper)


async def test_personal_export_has_the_fit_of_its_weights(clinic, monkeypatch):
    monkeypatch.setattr("peermoe.clinic.export.stream_dense_model", lambda *arguments: arguments[2:])
    clinic.link.call_coordinator.side_effect = OSError
    node = Mock(model=clinic.model, latest=clinic.latest, context=clinic.context)
    await install_unfitted_version(clinic)
    export = asyncio.ensure_future(export_model(node, is_personal=True))
    await clinic.wait_until(lambda: clinic.link.call_coordinator.called)
    clinic.trainer.is_released.set()
    versions, personal = (await export).content
    assert (versions[0].version, personal["bias"][0]) == (2, versions[0].tensors["weight"][0])


@pytest.mark.parametrize(
    "fields", [{"step_digest": None}, {}, {"lineage": 70}], ids=["restored", "merged since", "moved since"]
)
async def test_rollback_holds_readers_until_its_versions_are_fitted(clinic, fields):
    clinic.trainer.block_fits()
    head = msgspec.structs.replace(clinic.chains.commit_version(0), rollback_version=2, **fields)
    clinic.latest.handle_heads([head])
    with pytest.raises(RefusalError, match="rollback"):
        clinic.latest.get_bundle()
    prediction = asyncio.ensure_future(clinic.predict_weight())
    await clinic.wait_until(clinic.trainer.is_fitting.is_set)
    assert not prediction.done()
    clinic.trainer.is_released.set()
    assert await prediction == (2, True)


async def test_rollback_to_a_head_that_is_known_but_not_installed_withdraws_its_parent(clinic):
    clinic.latest.handle_heads([known := clinic.chains.commit_version(0)])
    head = msgspec.structs.replace(clinic.chains.repeat_version(known), rollback_version=3)
    clinic.latest.handle_heads([head])
    with pytest.raises(RefusalError, match="rollback"):
        clinic.latest.get_bundle()
    await clinic.wait_until(lambda: clinic.latest.bundle)
    assert await clinic.predict_weight() == (3, True)


async def test_bundle_whose_fit_overlaps_a_rollback_is_never_served(clinic):
    await install_unfitted_version(clinic)
    head = msgspec.structs.replace(clinic.chains.commit_version(0), rollback_version=3)
    clinic.latest.handle_heads([head])
    clinic.trainer.is_released.set()
    while not clinic.trainer.fit_count > 1 or clinic.training.watchdog.is_busy:
        await asyncio.sleep(0.002)
    prediction = asyncio.ensure_future(clinic.predict_weight())
    await clinic.wait_until(prediction.done)
    assert await prediction == (3, True)


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_rollback_deletes_the_stored_bundle_until_the_restored_one_is_fitted(
    tmp_path, chains, is_restarted
):
    async with open_clinic(tmp_path, chains) as clinic:
        await clinic.join_network()
        await clinic.latest.refresh_bundle()
    async with open_clinic(tmp_path, chains) as clinic:
        if not is_restarted:
            await clinic.join_network()
        assert read_stored_versions(tmp_path)[0] == 1
        clinic.trainer.block_fits()
        chains.heads[0] = msgspec.structs.replace(chains.commit_version(0), rollback_version=2)
        await clinic.join_network()
        await clinic.wait_until(lambda: not read_stored_versions(tmp_path))
        clinic.trainer.is_released.set()
        await clinic.wait_until(lambda: read_stored_versions(tmp_path))
        assert read_stored_versions(tmp_path)[0] == 2


async def test_bundle_is_stored_while_versions_keep_changing(tmp_path, chains, monkeypatch):
    monkeypatch.setattr("peermoe.clinic.latest.DEFERRAL_S", 0.02)
    async with open_clinic(tmp_path, chains) as clinic:
        await clinic.join_network()
        while (read_stored_versions(tmp_path) or {0: 0})[0] < 3:
            await clinic.install_heads(chains.commit_version(0))
            await clinic.latest.refresh_bundle()


@pytest.mark.parametrize("resident_count", [1, 100])
async def test_stored_bundle_has_the_served_weights_and_not_the_installed_ones(
    tmp_path, chains, resident_count
):
    async with open_clinic(tmp_path, chains, resident_count=resident_count) as clinic:
        await clinic.join_network()
        await clinic.latest.refresh_bundle()
        head, clinic.trainer.error = chains.heads[0], ValueError()
        for _ in range(20):
            await clinic.install_heads(chains.commit_version(0))
    store = chains.open_store(tmp_path / "checkpoints", resident_count)
    store.restore_versions(
        read_stored_bundle(CacheDirectory(tmp_path / BOUNDS_DIRECTORY_NAME), "test").versions
    )
    assert store.get_served(0).weights == chains.blobs[head.digest]


async def test_single_experts_are_read_before_the_model_is_complete(tmp_path, chains):
    async with open_clinic(tmp_path, chains) as clinic:
        clinic.model.handle_welcome({expert: head.version for expert, head in chains.heads.items()})
        clinic.latest.handle_heads(chains.heads.values())
        assert (await clinic.latest.read_version(SHARED, 0)).version == 0
        with pytest.raises(RefusalError, match=r"still fetching the experts \[0\]"):
            await clinic.predict_weight()


@pytest.mark.parametrize("encoding", ["int2", "float32"])
async def test_bundle_that_is_behind_keeps_no_weights_beyond_the_memory_limit(tmp_path, encoding):
    """The packages of `int2` are compact, so the installed ones stay in memory."""
    chains = Chains(1 << 20, encoding)
    experts, file_size = range(chains.genesis.model.expert_count), chains.layout.expert.file_size
    generations = [list(map(chains.commit_version, experts)) for _ in range(4)]
    chains.heads.update({head.expert: head for head in generations[0]})
    tracemalloc.start()
    try:
        async with open_clinic(tmp_path, chains, resident_count=2) as clinic:
            await clinic.join_network()
            bundle, clinic.trainer.error = await clinic.latest.refresh_bundle(), ValueError()
            for heads in generations[1:]:
                await clinic.install_heads(*heads)
            for head in generations[0]:
                assert bundle.versions[head.expert].weights == chains.blobs[head.digest]
            gc.collect()
            assert tracemalloc.get_traced_memory()[0] < 2.5 * file_size
    finally:
        tracemalloc.stop()


async def test_only_a_provisional_fit_is_repeated_after_the_precomputation(clinic):
    fit_counts = []
    clinic.trainer.has_provisional_fit = True
    await clinic.install_heads(clinic.chains.commit_version(0))
    for _ in range(3):
        await clinic.latest.refresh_bundle()
        fit_counts.append(clinic.trainer.fit_count)
        clinic.trainer.has_provisional_fit = False
        clinic.latest.expire_provisional_fit()
    assert fit_counts == [2, 3, 3]
