"""The trained weights of a network from `init --from-export` have version 0."""

from tests.clinic.test_initial_personalisation import BiasTrainer, open_training
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A network from an export answers unfitted before its first round")
async def test_clinic_fits_restored_weights_before_it_answers():
    trainer = BiasTrainer()
    async with open_training(trainer) as (_, model, _):
        model.get_version = lambda _: 0
        if fit := model.start_personalisation():
            await fit
    with expect_known_bug():
        assert trainer.bias.tolist() == [1, 1]
