"""The trained weights of a network from `init --from-export` have version 0."""

from unittest.mock import Mock

import msgspec
import pytest

from tests.clinic.test_initial_personalisation import BiasTrainer, open_training


@pytest.mark.parametrize(("is_restored", "expected_bias"), [(True, [1, 1]), (msgspec.UNSET, [0, 0])])
async def test_clinic_fits_version_0_only_in_a_restored_network(is_restored, expected_bias):
    trainer = BiasTrainer()
    async with open_training(trainer) as (training, model, _):
        training._context.genesis = Mock(model=Mock(is_restored=is_restored))
        model.get_version = lambda _: 0
        if fit := model.start_personalisation():
            await fit
    assert trainer.bias.tolist() == expected_bias
