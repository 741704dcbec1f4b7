"""A shared running variance passes through 16-bit sums, whatever the scales of its features."""

import numpy as np

from peermoe.model.protocol import SHARED
from tests.model.pytorch.test_adapter import Clinic, Network, create_model, torch


class RawFeatureNetwork(Network):
    def __init__(self):
        super().__init__()
        self.norm = torch.nn.BatchNorm1d(2)

    def forward(self, numbers):
        hidden = self.norm(torch.stack([1000.0 * (numbers % 3), 0.1 * (numbers // 3)], dim=1))
        return hidden * self.gains[self.route_numbers(numbers)] + self.offset


def test_small_variance_converges_beside_a_large_one():
    clinic = Clinic(create_model(create_module=RawFeatureNetwork))
    clinic.run_rounds(40)
    np.testing.assert_allclose(clinic.weights[SHARED]["norm.running_var"], [2e6 / 3, 0.02 / 3], rtol=0.5)
