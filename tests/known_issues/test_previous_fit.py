"""A custom model's new versions are served at once, and their personal parts are fitted afterwards."""

from unittest.mock import Mock

import numpy as np

from peermoe.serving.versions import ServedVersion
from tests.clinic.test_initial_personalisation import BiasTrainer, open_training
from tests.support.known_bugs import expect_known_bug, mark_known_bug


class CopyingTrainer(BiasTrainer):
    def personalise_model(self, round_number, shared, load_expert):
        self.bias = shared["bias"]


def set_served_version(model, version):
    tensors = {"bias": np.full(2, version, np.float32)}
    model.get_version = Mock(return_value=version)
    model.load_version = lambda expert: ServedVersion(expert, version, str(version), bytes, tensors)


@mark_known_bug("A custom model's new weights briefly meet the previous personal fit")
async def test_personal_parts_belong_to_the_served_version():
    async with open_training(CopyingTrainer()) as (training, model, _):
        set_served_version(model, 1)
        await model.start_personalisation()
        assert (await training.export_personal())["bias"].tolist() == [1, 1]
        set_served_version(model, 3)
        personal = await training.export_personal()
        with expect_known_bug():
            assert personal["bias"].tolist() == [3, 3]
