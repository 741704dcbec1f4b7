"""What the mask of unloaded experts must leave unchanged, and what it misses."""

import numpy as np
import pytest

from tests.model.pytorch.test_adapter import Clinic, create_model, torch
from tests.model.pytorch.test_normalised_weights import CosineLinear, DenseNetwork, create_clinic
from tests.support.known_bugs import expect_known_bug, mark_known_bug


class MaskedLabelNetwork(DenseNetwork):
    def forward(self, numbers):
        penalty = self.experts[2].weight.new_full((2,), -torch.inf).clamp(min=-50) * torch.tensor([0, 1])
        return super().forward(numbers) + penalty


class NormalisedGainNetwork(DenseNetwork):
    def forward(self, numbers):
        gates = torch.nn.functional.one_hot(self.route_numbers(numbers), 3).float()
        return super().forward(numbers) + gates @ (self.gains / self.gains.norm(dim=1, keepdim=True))


def predict_first_expert(network_class):
    model = create_model(create_module=lambda: network_class(lambda _: CosineLinear(8, 2)))
    return Clinic(model).predict_texts(["0"])


def test_infinite_constant_with_the_dtype_of_an_unloaded_expert_is_kept():
    assert predict_first_expert(MaskedLabelNetwork)[0, 1] < 1e-9


@mark_known_bug("Normalising a stacked PyTorch tensor causes abstentions")
def test_prediction_does_not_depend_on_unrouted_rows():
    probabilities = predict_first_expert(NormalisedGainNetwork)
    with expect_known_bug():
        assert np.isfinite(probabilities).all()


@pytest.mark.parametrize(
    "epsilon",
    [1e-8, pytest.param(0, marks=mark_known_bug("Cosine layers in PyTorch experts prevent cohorts"))],
)
def test_signatures_are_finite_with_a_product_of_norms_as_divisor(epsilon):
    class NormProductLinear(torch.nn.Linear):
        def forward(self, hidden):
            divisor = hidden.norm(dim=1, keepdim=True) * self.weight.norm(dim=1)
            return super().forward(hidden) / (divisor + epsilon)

    clinic = create_clinic(lambda _: NormProductLinear(8, 2))
    signatures = clinic.trainer.compute_signatures(clinic.shared, clinic.weights.get)
    assert len(signatures) == 3
    residuals = [np.frombuffer(signature.residual, np.float16) for signature in signatures.values()]
    with expect_known_bug():
        assert np.isfinite(residuals).all()
