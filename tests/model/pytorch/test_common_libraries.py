"""Models as they are built with PEFT, bitsandbytes and PyTorch's other optimisers."""

import functools
import re
from pathlib import Path

import numpy as np
import pytest

from peermoe.errors import InputError
from peermoe.model.protocol import FROZEN, SHARED
from tests.model.pytorch.test_adapter import LABEL_INDICES, TEXTS, Clinic, create_model

torch = pytest.importorskip("torch")
nn = torch.nn


def create_unrouted_model(create_module, **changes):
    fields = {"route_inputs": None, "personal": [], "experts": [], "stacked_experts": [], "shared": ["*"]}
    return create_model(create_module=create_module, **fields | changes)


def check_training(model, round_count=6):
    clinic = Clinic(model)
    clinic.run_rounds(round_count)
    assert clinic.predict_texts(TEXTS[:9]).argmax(axis=1).tolist() == LABEL_INDICES[:9]
    return clinic


def create_perceptron(hidden_layer=None, is_sparse=False):
    layers = [nn.Embedding(9, 64, sparse=is_sparse), hidden_layer or nn.Identity(), nn.Linear(64, 2)]
    return nn.Sequential(*layers)


def test_model_without_experts_trains_as_one():
    model = create_unrouted_model(lambda: create_perceptron(nn.Linear(64, 64).requires_grad_(False)))
    assert (model.spec.expert_count, model.spec.shared_shapes) == (1, {})
    assert set(model.spec.expert_shapes) == {"0.weight", "2.weight", "2.bias"}
    check_training(model)


def test_pattern_without_an_index_declares_the_only_expert():
    model = create_unrouted_model(create_perceptron, experts=["0.*"])
    assert (model.spec.expert_count, set(model.spec.shared_shapes)) == (1, {"2.weight", "2.bias"})


@pytest.mark.parametrize("is_sparse", [True, False])
@pytest.mark.parametrize("optimizer_class", [torch.optim.SparseAdam, torch.optim.Adam])
def test_optimiser_gets_the_gradient_layout_that_it_accepts(optimizer_class, is_sparse):
    create_optimizer = functools.partial(optimizer_class, lr=0.03)
    check_training(
        create_unrouted_model(lambda: create_perceptron(None, is_sparse), create_optimizer=create_optimizer)
    )


def test_optimisers_are_chosen_by_name_and_round():
    round_numbers = []

    def create_optimizers(tensors):
        round_numbers.append(tensors.round_number)
        named = dict(zip(tensors.names, tensors, strict=True))
        return [
            torch.optim.SparseAdam([named.pop("0.weight")], 0.03),
            torch.optim.AdamW(named.values(), 0.03),
        ]

    check_training(
        create_unrouted_model(lambda: create_perceptron(None, True), create_optimizer=create_optimizers)
    )
    assert round_numbers == list(range(6))


def test_each_expert_owns_its_part_of_fused_lora_factors():
    peft = pytest.importorskip("peft")

    class FusedExperts(nn.Module):
        def __init__(self):
            super().__init__()
            self.weight = nn.Parameter(torch.randn(3, 2, 16))

        def forward(self, hidden, experts):
            return torch.einsum("noi,ni->no", self.weight[experts], hidden)

    class Mixture(nn.Module):
        def __init__(self):
            super().__init__()
            self.embedding, self.experts = nn.Embedding(3, 16), FusedExperts()

        def forward(self, numbers):
            return self.experts(self.embedding(numbers // 3), numbers % 3)

    config = peft.LoraConfig(r=4, target_modules=[], target_parameters=["experts.weight"])
    # Only the routed expert is loaded, so a wrong part of a factor gives a wrong label.
    model = create_unrouted_model(
        lambda: peft.get_peft_model(Mixture(), config),
        stacked_experts=["*.experts.*"],
        route_inputs=lambda module, numbers: numbers % 3,
    )
    clinic = check_training(model, 10)
    for text, label_index in zip(TEXTS[:9], LABEL_INDICES, strict=False):
        isolated = Clinic(model)
        isolated.weights = clinic.weights
        assert isolated.predict_texts([text]).argmax() == label_index


def create_quantised_perceptron(has_nested_scales):
    bitsandbytes = pytest.importorskip("bitsandbytes")
    layer = bitsandbytes.nn.Linear4bit(64, 64, True, torch.float32, has_nested_scales, "nf4")
    return create_perceptron(layer.to("cpu").requires_grad_(False))


@pytest.mark.parametrize("has_nested_scales", [False, True])
def test_quantised_backbone_trains(has_nested_scales):
    check_training(create_unrouted_model(functools.partial(create_quantised_perceptron, has_nested_scales)))


def test_quantised_backbone_of_a_peer_replaces_the_local_one():
    create_module = functools.partial(create_quantised_perceptron, False)
    clinic, other = (Clinic(create_unrouted_model(create_module, seed=seed)) for seed in (0, 1))
    other.predict_texts(TEXTS[:9])
    other.weights = clinic.weights
    np.testing.assert_array_equal(other.predict_texts(TEXTS[:9]), clinic.predict_texts(TEXTS[:9]))


def test_other_derived_quantisation_state_is_refused():
    clinic = Clinic(create_unrouted_model(functools.partial(create_quantised_perceptron, True)))
    name = next(name for name in clinic.shared if "quant_state" in name)
    clinic.weights[SHARED] = clinic.shared | {name: clinic.shared[name] + 1}
    with pytest.raises(InputError, match="state_dict computes it"):
        clinic.predict_texts(["1"])


def test_initial_weights_take_no_anonymous_memory():
    def measure_anonymous_bytes():
        return 1024 * int(re.search(r"RssAnon:\s+(\d+)", Path("/proc/self/status").read_text())[1])

    def create_module():
        return nn.ModuleList(nn.Linear(1024, 2048) for _ in range(16))

    model = create_unrouted_model(create_module, experts=["{expert}.*"], shared=[])
    before = measure_anonymous_bytes()
    assert model.create_initial_weights(SHARED) == model.create_initial_weights(FROZEN) == {}
    assert model.create_initial_weights(15)["weight"].any()
    assert measure_anonymous_bytes() - before < 16 * 4 * 1024 * 2048 / 2
