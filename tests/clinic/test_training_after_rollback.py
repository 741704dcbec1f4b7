"""A trainer's work is tied to the model that it was computed with."""

from types import SimpleNamespace
from unittest import mock

from peermoe.clinic.core.round import Selection, TrainExperts
from peermoe.clinic.rounds import RoundDriver
from peermoe.clinic.training import Training
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.runtime.tasks import TaskOwner
from peermoe.serving.versions import ServedVersion
from tests.coordinator.test_machine import DECLARATION


async def test_trainer_waits_for_the_restored_versions_of_all_used_experts(tmp_path):
    genesis = SimpleNamespace(model=SimpleNamespace(labels="12345"))
    context = SimpleNamespace(
        tasks=TaskOwner(), link=mock.Mock(), environment=HOST_ENVIRONMENT, genesis=genesis
    )
    model = mock.AsyncMock(experts=[0, 1], has_all_experts=True, is_rolling_back=True)
    training = Training(
        context, model, None, None, None, mock.Mock(data_directory=None, state_directory=tmp_path), None
    )
    await training.wait_for_inputs([0], lambda *_: False)
    model.wait_until_current.assert_awaited_once_with([0, 1])


async def test_declaration_names_the_shared_version_of_the_selection(monkeypatch):
    monkeypatch.setattr("peermoe.clinic.rounds.SharedUpdates", mock.Mock())

    async def train_experts(round_number, shared, experts, on_updates):
        on_updates([(DECLARATION, b"delta")])

    training, author = mock.AsyncMock(train_experts=train_experts), mock.Mock()
    training.watchdog.run_job, author.core.untrained_experts = lambda job: job, {0}
    selection = Selection(shared=ServedVersion(-1, 7, "digest", bytes, {}))
    await RoundDriver(mock.Mock(), mock.Mock(), mock.Mock(), training, author)._train_experts(
        TrainExperts(1, selection, [0])
    )
    assert author.submit_contribution.call_args.args[0].shared_version == 7


async def test_trainer_learns_of_each_rollback_once_before_it_trains(tmp_path):
    context = mock.Mock(tasks=TaskOwner(), environment=HOST_ENVIRONMENT)
    context.genesis.model.labels = "12345"
    trainer, model = mock.Mock(has_short_training=True, **{"train_experts.return_value": ()}), mock.Mock()
    training = Training(
        context, model, trainer, None, None, mock.Mock(data_directory=None, state_directory=tmp_path), None
    )
    trainer.reset_mock()
    for rollback_version in (0, 5, 5):
        model.heads = {0: SimpleNamespace(rollback_version=rollback_version)}
        await training.train_experts(1, {}, [0], None)
    expected = ["train_experts", "handle_rollback", "train_experts", "train_experts"]
    assert [call[0] for call in trainer.method_calls if call[0] in expected] == expected
