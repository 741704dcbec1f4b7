from unittest.mock import AsyncMock, Mock

import pytest

from tests.serving.chains import Chains
from tests.support.latest import BiasTrainer, fit_release, open_clinic


@pytest.mark.parametrize("is_training", [True, False])
async def test_leaving_clinic_fits_a_release_as_configured(tmp_path, is_training):
    async with open_clinic(tmp_path, Chains(4096), is_training=is_training) as clinic:
        await clinic.join_network()
        clinic.ingestion.prepare_notes = AsyncMock(return_value=Mock())
        # As `POST /v1/leave` does.
        clinic.training.is_enabled = False
        assert (await fit_release(clinic, Mock(create_trainer=lambda _: BiasTrainer()))).load_personal()[
            "bias"
        ].any() == is_training
