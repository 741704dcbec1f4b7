"""The transformer's exact fit replaces the provisional one under the same version numbers."""

import numpy as np

from tests.model.transformer.test_training import TEXTS, encoder_directory, fit_distinct_notes, network
from tests.support.known_bugs import expect_known_bug, mark_known_bug

__all__ = ["encoder_directory", "network"]


@mark_known_bug("The transformer's probabilities change within one version")
def test_precomputation_does_not_change_the_answers_of_a_version(network):
    previous, name = network.export_experts()[0], "layers.2.output.LayerNorm.bias"
    general = {**previous, name: previous[name] + np.linspace(-1, 1, 32, dtype=np.float32)}
    trainer, _ = fit_distinct_notes(network, previous, general)
    experts = network.export_experts() | {0: general}

    def predict_probabilities():
        return trainer.predict_batch(trainer.route_texts(TEXTS, network.shared), network.shared, experts)

    first_answer = predict_probabilities()
    list(trainer.precompute_round(trainer._notes, 2, network.shared, experts.get))
    trainer.personalise_model(1, network.shared, experts.get)
    second_answer = predict_probabilities()
    with expect_known_bug():
        assert np.array_equal(first_answer, second_answer)
