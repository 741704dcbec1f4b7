import numpy as np

from benchmarks.quality.averaging import AveragingNetwork
from benchmarks.quality.datasets import generate_short_dataset
from benchmarks.quality.federated import create_network
from peermoe.blobs.merge_rule import Coefficient
from peermoe.model.registry import create_spec
from peermoe.simulation.network import Settings, SimulatedNetwork


def compute_mean_coefficients(inputs, context):
    total_count = sum(entry.example_count for entry in inputs)
    return [Coefficient(entry.example_count / total_count, 1.0) for entry in inputs]


def test_running_sums_equal_a_merge_of_float32_contributions():
    dataset = generate_short_dataset(3, 0, has_columns=False, row_count=300)
    spec = create_spec("neural", dataset.labels, 100_000)
    settings = Settings("float32", expert_momentum=0.5, merge_rule=compute_mean_coefficients)
    reference, network = (
        create_network(spec, dataset.clinics, "usage", settings, network_type)
        for network_type in (SimulatedNetwork, AveragingNetwork)
    )
    initial = network.export_experts()
    for _ in range(4):
        reference.run_round()
        network.run_round()
        # An update's bits seed its dither, so rounding alone would make the shared parts diverge.
        network.shared = reference.shared
    expected, actual = reference.export_experts(), network.export_experts()
    assert np.abs(expected[0]["hidden"] - initial[0]["hidden"]).max() > 1e-3
    for expert, tensors in expected.items():
        for name, tensor in tensors.items():
            np.testing.assert_allclose(actual[expert][name], tensor, atol=1e-4)
