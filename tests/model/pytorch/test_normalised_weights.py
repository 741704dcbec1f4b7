"""Experts that divide by the norm of their weights, which is zero while they are not loaded."""

import numpy as np
import pytest

from tests.model.pytorch.test_adapter import Clinic, Network, create_model, torch


class CosineLinear(torch.nn.Linear):
    def forward(self, hidden):
        return super().forward(hidden) / self.weight.norm(dim=1)


class DenseNetwork(Network):
    def __init__(self, normalise_layer):
        super().__init__()
        self.experts = torch.nn.ModuleList(map(normalise_layer, self.experts))

    def forward(self, numbers):
        hidden = self.embedding(numbers // 3)
        outputs = torch.stack([expert(hidden) for expert in self.experts], dim=1) * self.gains
        gates = torch.nn.functional.one_hot(self.route_numbers(numbers), 3)
        return (outputs * gates[..., None]).sum(dim=1) + self.offset


def create_clinic(normalise_layer):
    return Clinic(create_model(create_module=lambda: DenseNetwork(normalise_layer)))


pytestmark = [
    pytest.mark.filterwarnings("ignore:.*weight_norm.*:FutureWarning"),
    pytest.mark.parametrize(
        "normalise_layer",
        [
            torch.nn.utils.parametrizations.weight_norm,
            torch.nn.utils.parametrizations.spectral_norm,
            torch.nn.utils.weight_norm,
            torch.nn.utils.spectral_norm,
            lambda _: CosineLinear(8, 2),
        ],
    ),
]


def test_signatures_equal_those_of_plain_layers(normalise_layer):
    actual, expected = (
        clinic.trainer.compute_signatures(clinic.shared, clinic.weights.get)
        for clinic in map(create_clinic, (normalise_layer, lambda layer: layer))
    )
    assert len(actual) == 3
    assert actual == expected


def test_prediction_does_not_depend_on_unrouted_experts(normalise_layer):
    clinic = create_clinic(normalise_layer)
    clinic.run_rounds(1)
    probabilities = clinic.predict_texts(["0"])
    assert np.isfinite(probabilities).all()
    clinic.predict_texts(["1", "2"])
    assert np.array_equal(clinic.predict_texts(["0"]), probabilities)


def test_invalid_output_of_a_routed_expert_is_not_masked(normalise_layer):
    clinic = create_clinic(normalise_layer)
    clinic.store_weights(0, {name: np.zeros_like(tensor) for name, tensor in clinic.weights[0].items()})
    assert np.isnan(clinic.predict_texts(["0"])).all()
