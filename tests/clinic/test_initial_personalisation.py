"""After a start, predictions wait for a fit to the heads: a new one, or the last process's."""

import asyncio
from unittest.mock import Mock

import msgspec
import pytest

from peermoe.clinic.ingestion import LoadedNotes
from peermoe.errors import RefusalError
from tests.serving.chains import Chains
from tests.support.latest import BiasTrainer, open_clinic


@pytest.fixture
def chains():
    chains = Chains(4096)
    chains.commit_version(0)
    return chains


@pytest.fixture(params=["fails", "hangs"])
def broken_trainer(request):
    trainer = BiasTrainer()
    if request.param == "hangs":
        trainer.block_fits()
    else:
        trainer.error = ValueError("the fit diverged")
    return trainer


async def store_bundle(directory, chains, trainer=None):
    async with open_clinic(directory, chains, trainer) as clinic:
        await clinic.join_network()
        return await clinic.latest.refresh_bundle()


async def test_stored_fit_answers_for_its_weights_while_a_new_one_fails_or_hangs(
    tmp_path, chains, broken_trainer
):
    await store_bundle(tmp_path, chains)
    async with open_clinic(tmp_path, chains, broken_trainer) as clinic:
        await clinic.join_network()
        await clinic.wait_until(broken_trainer.is_fitting.is_set)
        assert await clinic.predict_weight() == (1, True)


async def test_stored_fit_answers_while_another_job_is_overdue(tmp_path, chains):
    await store_bundle(tmp_path, chains)
    async with open_clinic(tmp_path, chains) as clinic:
        clinic.trainer.block_fits()
        clinic.training.watchdog.start_round(1, deadline_s=0.05)
        job = asyncio.ensure_future(clinic.training.run_trainer(clinic.trainer.is_released.wait))
        await clinic.join_network()
        await clinic.wait_until(lambda: clinic.latest.bundle and clinic.training.watchdog.is_overdue)
        assert (await clinic.predict_weight(), job.done()) == ((1, True), False)


@pytest.mark.parametrize("stored_fit", ["absent", "outdated", "withdrawn"])
async def test_predictions_are_refused_until_the_heads_are_fitted(
    tmp_path, chains, broken_trainer, stored_fit
):
    if stored_fit != "absent":
        await store_bundle(tmp_path, chains)
    rollback_version = 2 * (stored_fit == "withdrawn")
    chains.heads[0] = msgspec.structs.replace(chains.commit_version(0), rollback_version=rollback_version)
    async with open_clinic(tmp_path, chains, broken_trainer) as clinic:
        await clinic.join_network()
        await clinic.wait_until(broken_trainer.is_fitting.is_set)
        with pytest.raises(RefusalError, match="not fitted"):
            await clinic.predict_weight()
        assert bool(broken_trainer.error) == ("trainer_failed" in clinic.list_problem_codes())
        broken_trainer.error = None
        broken_trainer.is_released.set()
        await clinic.wait_until(lambda: clinic.latest.bundle)
        assert await clinic.predict_weight() == (2, True)


class CountingTrainer(BiasTrainer):
    """Each pass adds 1."""

    has_stateless_fit = False

    def personalise_model(self, round_number, shared, load_expert):
        load_expert(0)
        self.bias = self.bias + 1


@pytest.mark.parametrize(("event", "expected_bias"), [("restart", 8), ("merge", 9), ("rollback", 8)])
async def test_stateful_fit_advances_only_with_a_merge(tmp_path, chains, event, expected_bias):
    assert (await store_bundle(tmp_path, chains, CountingTrainer())).personal["bias"] == 8
    if event != "restart":
        rollback_version = 2 * (event == "rollback")
        chains.heads[0] = msgspec.structs.replace(chains.commit_version(0), rollback_version=rollback_version)
    assert (await store_bundle(tmp_path, chains, CountingTrainer())).personal["bias"] == expected_bias


@pytest.mark.parametrize("is_restored", [True, msgspec.UNSET])
async def test_version_0_is_fitted_only_in_a_network_from_an_export(tmp_path, is_restored):
    chains = Chains(4096)
    spec = msgspec.structs.replace(chains.genesis.model, is_restored=is_restored)
    chains.genesis = msgspec.structs.replace(chains.genesis, model=spec)
    assert (await store_bundle(tmp_path, chains)).personal["bias"].any() == bool(is_restored)


async def test_notes_are_adopted_again_after_a_trainer_error(tmp_path, chains):
    async with open_clinic(tmp_path, chains) as clinic:
        notes = LoadedNotes(Mock(adopt_notes=Mock(side_effect=[MemoryError, None])), None)
        with pytest.raises(RefusalError, match="MemoryError"):
            await clinic.training.adopt_notes(notes)
        await clinic.training.adopt_notes(notes)
        assert notes.train.adopt_notes.call_count == 2
