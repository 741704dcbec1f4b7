"""A PyTorch model's answers depend on its weights and notes, and not on what the process did before."""

import numpy as np
import pytest

pytest.importorskip("torch")

from tests.model.pytorch.test_adapter import LABEL_INDICES, TEXTS, Clinic, Network, create_model, torch


class LoraLayer(torch.nn.Module):
    def __init__(self, folds_in_eval):
        super().__init__()
        self.base = torch.nn.Parameter(torch.randn(2, 8), requires_grad=False)
        self.down = torch.nn.Parameter(0.3 * torch.randn(4, 8))
        self.up = torch.nn.Parameter(0.3 * torch.randn(2, 4))
        self.folds_in_eval, self.is_folded = folds_in_eval, False

    def train(self, mode=True):
        if self.folds_in_eval and self.is_folded == mode:
            self.base.data += (-1 if mode else 1) * (self.up @ self.down).detach()
            self.is_folded = not mode
        return super().train(mode)

    def forward(self, inputs):
        return inputs @ (self.base if self.is_folded else self.base + self.up @ self.down).T


def create_lora_clinic(folds_in_eval, **changes):
    def create_module():
        module = Network()
        module.experts = torch.nn.ModuleList(LoraLayer(folds_in_eval) for _ in range(3))
        return module

    return Clinic(create_model(create_module=create_module, **changes))


@pytest.mark.parametrize("route_inputs", [Network.route_numbers, None])
def test_layer_that_folds_in_eval_answers_exactly_as_one_that_does_not(route_inputs):
    folding, plain = (create_lora_clinic(folds, route_inputs=route_inputs) for folds in (True, False))
    np.testing.assert_equal(folding.frozen, plain.frozen)
    for _ in range(4):
        folding.run_rounds(1)
        plain.weights = folding.weights
        plain.trainer.import_personal(folding.trainer.export_personal())
        for text in TEXTS[:9]:
            np.testing.assert_array_equal(folding.predict_texts([text]), plain.predict_texts([text]))
    assert folding.predict_texts(TEXTS[:9]).argmax(axis=1).tolist() == LABEL_INDICES[:9]


def test_personal_tensors_do_not_depend_on_earlier_fits():
    running, restarted = Clinic(create_model(), TEXTS, [0] * len(TEXTS)), Clinic(create_model())
    running.run_rounds(2)
    running.trainer.set_notes(TEXTS, LABEL_INDICES)
    for round_number, clinic in enumerate((running, restarted)):
        clinic.trainer.personalise_model(round_number, running.shared, running.weights.get)
    assert restarted.trainer.export_personal()["offset"].any()
    np.testing.assert_equal(running.trainer.export_personal(), restarted.trainer.export_personal())
