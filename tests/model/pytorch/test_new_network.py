"""A network is not created from a declaration that its clinics would silently change."""

import pytest

from peermoe.enrolment.genesis import compute_initial_digests
from peermoe.errors import InputError
from tests.model.pytorch.test_adapter import Network, create_model, safetensors_torch, torch


@pytest.fixture
def create_digests(monkeypatch):
    def create_digests(**changes):
        model = create_model(**changes)
        monkeypatch.setattr("peermoe.model.registry._create_model", lambda *_: model)
        return compute_initial_digests(model.spec, "factory")

    return create_digests


def test_checkpoint_with_trained_personal_tensors_is_refused_unless_it_omits_them(create_digests, tmp_path):
    tensors, path = Network().state_dict(), tmp_path / "checkpoint.safetensors"
    safetensors_torch.save_file(tensors, path)
    expected = create_digests(checkpoint=path)
    safetensors_torch.save_file(tensors | {"offset": torch.ones(2)}, path)
    with pytest.raises(InputError, match=r"personal tensors \['offset'\]"):
        create_digests(checkpoint=path)
    # A network that exists already still starts.
    assert create_model(checkpoint=path).create_initial_weights(0)
    del tensors["offset"]
    safetensors_torch.save_file(tensors, path)
    assert create_digests(checkpoint=path) == expected


class AliasedExpert(torch.nn.Module):
    def __init__(self, alias):
        super().__init__()
        self.first, self.second = torch.nn.Linear(8, 8), torch.nn.Linear(8, 8)
        if alias == "parameter":
            self.second.weight.data = self.first.weight.data.t()
        # The probe keeps its values.
        self.register_buffer("mask", torch.ones(8, dtype=torch.bool))
        self.view = self.first.weight.detach() if alias == "attribute" else torch.eye(8)

    def forward(self, hidden):
        return (self.second(self.first(hidden * self.mask)) @ self.view)[:, :2]


@pytest.mark.parametrize("alias", ["parameter", "attribute", None])
def test_expert_whose_tensors_share_a_storage_is_refused(create_digests, alias):
    def create_module():
        network = Network()
        network.experts = torch.nn.ModuleList(AliasedExpert(alias) for _ in range(3))
        return network

    arguments = {"create_module": create_module, "encode_texts": lambda texts: torch.arange(len(texts))}
    if alias:
        with pytest.raises(InputError, match="shares its storage"):
            create_digests(**arguments)
    else:
        assert create_digests(**arguments)
