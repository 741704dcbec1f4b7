"""Thirty clinics learn as fast under masks as release 0.2.2 did without. The notes are synthetic."""

import pytest

from benchmarks.quality.datasets import generate_dataset
from benchmarks.quality.federated import create_network, score_network
from peermoe.model import registry
from peermoe.simulation.network import Settings

# In percent, as docs/performance.md lists it for this scenario.
RELEASE_0_2_2_ACCURACY = 73.5


@pytest.mark.exhaustive
def test_thirty_clinics_reach_the_accuracy_of_release_0_2_2_in_ten_rounds():
    clinics = generate_dataset("first", "skew", 30, 0).clinics
    network = create_network(registry.create_spec("builtin", tuple("12345")), clinics, "usage", Settings())
    for round_number in range(1, 11):
        network.run_round(fits_personal_parts=round_number == 10)
    assert score_network(network, clinics)["accuracy"] > RELEASE_0_2_2_ACCURACY - 1
