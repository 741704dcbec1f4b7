"""What the mask of unloaded experts must leave unchanged, and what it must follow."""

import numpy as np
import pytest

from tests.model.pytorch.test_adapter import Clinic, create_model, torch
from tests.model.pytorch.test_normalised_weights import CosineLinear, DenseNetwork, create_clinic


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


def test_prediction_does_not_depend_on_unrouted_rows():
    probabilities = predict_first_expert(NormalisedGainNetwork)
    assert np.isfinite(probabilities).all()


@pytest.mark.parametrize(
    "epsilon",
    [1e-8, 0],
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
    assert np.isfinite(residuals).all()


def check_mask(create_module):
    """Unloaded experts change no prediction, and a routed expert's own 0/0 still reaches it."""
    clinic = Clinic(create_model(create_module=create_module))
    probabilities = clinic.predict_texts(["0", "3", "6"])
    assert np.isfinite(probabilities).all()
    weights = clinic.weights[0]
    clinic.store_weights(0, {name: np.zeros_like(tensor) for name, tensor in weights.items()})
    assert np.isnan(clinic.predict_texts(["0", "3", "6"])).all()
    clinic.store_weights(0, weights)
    clinic.predict_texts(["1", "2"])
    assert np.array_equal(clinic.predict_texts(["0", "3", "6"]), probabilities)


@pytest.mark.parametrize(
    "normalise_rows",
    [
        lambda rows: rows / rows.norm(dim=1, keepdim=True),
        lambda rows: rows / torch.linalg.norm(rows, dim=1)[:, None],
        lambda rows: rows / (rows**2).sum(dim=1).sqrt().unsqueeze(1),
        lambda rows: rows * (rows * rows).mean(dim=1, keepdim=True).rsqrt(),
        lambda rows: (rows.t() / rows.norm(dim=1)).t(),
        lambda rows: torch.stack([row / row.norm() for row in rows]),
    ],
)
def test_only_unloaded_rows_are_masked(normalise_rows):
    class NormalisedNetwork(DenseNetwork):
        def forward(self, numbers):
            gates = torch.nn.functional.one_hot(self.route_numbers(numbers), 3).float()
            return gates @ normalise_rows(self.gains) * self.embedding(numbers // 3)[:, :2]

    check_mask(lambda: NormalisedNetwork(lambda layer: layer))


@pytest.mark.parametrize(
    "compute_divisor",
    [
        lambda hidden, weight: hidden.norm(dim=1, keepdim=True) * weight.norm(dim=1),
        lambda hidden, weight: torch.outer(hidden.norm(dim=1), weight.norm(dim=1)),
        lambda hidden, weight: hidden.norm(dim=1, keepdim=True) @ weight.norm(dim=1)[None],
        lambda hidden, weight: (hidden.square().sum(1, keepdim=True) * weight.square().sum(1)).sqrt(),
        lambda hidden, weight: weight.norm(dim=1).expand(torch.vmap(weight.matmul)(hidden).shape),
        lambda hidden, weight: (weight * torch.ones_like(weight)).norm(dim=1),
        lambda hidden, weight: hidden.norm(dim=1, keepdim=True) * weight.norm(dim=1, keepdim=True).T,
    ],
)
def test_product_with_an_unloaded_expert_is_masked(compute_divisor):
    class DividingLinear(torch.nn.Linear):
        def forward(self, hidden):
            return super().forward(hidden) / compute_divisor(hidden, self.weight)

    check_mask(lambda: DenseNetwork(lambda _: DividingLinear(8, 2)))
