from types import SimpleNamespace

import pytest

from peermoe.clinic.training import Training
from peermoe.environment import Environment
from peermoe.runtime.tasks import TaskOwner


@pytest.mark.parametrize(
    ("typical_training_s", "allowed_s", "refused_s"), [(0, 1e9, None), (0.1, 0.75, 0.8), (40, 50, 51)]
)
async def test_trainer_gets_a_budget_above_the_median_time(
    tmp_path, typical_training_s, allowed_s, refused_s
):
    budgets, environment = [], Environment()
    environment.get_precise_time = lambda: 0.0
    context = SimpleNamespace(
        tasks=TaskOwner(),
        link=SimpleNamespace(report_problem=None),
        environment=environment,
        genesis=SimpleNamespace(model=SimpleNamespace(labels="12345")),
    )
    trainer = SimpleNamespace(limit_training_time=budgets.append, train_experts=lambda *_: ())
    model = SimpleNamespace(experts=[], heads={}, load_version=None)
    config = SimpleNamespace(train=True, data_directory=None, state_directory=tmp_path)
    training = Training(context, model, trainer, None, None, config, None)
    training.set_budget(typical_training_s)
    await training.train_experts(1, {}, [0], None)
    (budget,) = budgets
    assert budget.allows_step(allowed_s)
    assert refused_s is None or not budget.allows_step(refused_s)
