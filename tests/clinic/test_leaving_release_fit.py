from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from peermoe.clinic.release_loader import ReleaseLoader
from peermoe.environment import HOST_ENVIRONMENT
from tests.clinic.test_initial_personalisation import BiasTrainer, open_training


@pytest.mark.parametrize(("is_training", "expected_bias"), [(True, [1, 1]), (False, [0, 0])])
async def test_leaving_clinic_fits_a_release_as_configured(tmp_path, is_training, expected_bias):
    context = SimpleNamespace(name="north", environment=HOST_ENVIRONMENT)
    config = SimpleNamespace(state_directory=tmp_path, expert_memory_mb=1, train=is_training)
    trainer = BiasTrainer()
    async with open_training(BiasTrainer()) as (training, _, _):
        training.ingestion = Mock(train_notes=None, prepare_notes=AsyncMock(return_value=Mock()))
        loader = ReleaseLoader(context, config, Mock(create_trainer=lambda _: trainer), training)
        loader._open_weights = Mock()
        # As `POST /v1/leave` does.
        training.is_enabled = False
        await loader.fit_manifest({})
    assert trainer.bias.tolist() == expected_bias
