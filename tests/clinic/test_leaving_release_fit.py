from unittest.mock import AsyncMock, Mock

import pytest

from peermoe.clinic.release_loader import ReleaseLoader
from tests.serving.chains import Chains
from tests.support.latest import BiasTrainer, open_clinic


@pytest.mark.parametrize("is_training", [True, False])
async def test_leaving_clinic_fits_a_release_as_configured(tmp_path, is_training):
    async with open_clinic(tmp_path, Chains(4096), is_training=is_training) as clinic:
        await clinic.join_network()
        storage = Mock(definition=Mock(create_trainer=lambda _: BiasTrainer()))
        storage.open_versions = lambda *_: clinic.store.list_versions()
        clinic.ingestion.prepare_notes = AsyncMock(return_value=Mock())
        storage.open_model.return_value, storage.genesis = storage, clinic.context.genesis
        loader = ReleaseLoader(clinic.context, clinic.config, storage, clinic.training)
        # As `POST /v1/leave` does.
        clinic.training.is_enabled = False
        assert (await loader.fit_manifest("", {})).load_personal()["bias"].any() == is_training
