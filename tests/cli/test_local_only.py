import json

import pytest

from peermoe.cli.local_comparison import compute_sign_test
from tests.support.commands import run_peermoe


def test_network_is_compared_with_training_on_one_clinic(start_cluster):
    cluster = start_cluster("--rounds", 8, "--keep-running")
    cluster.wait_for_report()
    name = max(
        cluster.clinic_names, key=lambda name: (cluster.data_directory / name / "train.csv").stat().st_size
    )
    arguments = [
        "evaluate",
        "--cluster",
        cluster.manifest_file,
        "--clinic",
        name,
        "--local-only",
    ]
    result = json.loads(run_peermoe(*arguments, "--local-rounds", 12, "--json").stdout)
    local = result["local_only"]
    commonest_count = max(map(sum, result["confusion_matrix"]))
    assert local["evaluation"]["accuracy"] * result["note_count"] > commonest_count
    assert 0 < local["constant_accuracy"] < local["evaluation"]["accuracy"]
    assert local["round"] in (5, 10, 12)
    gain = (result["accuracy"] - local["evaluation"]["accuracy"]) * result["note_count"]
    assert local["only_network_count"] - local["only_local_count"] == pytest.approx(gain)
    assert "at its best round (1)" in run_peermoe(*arguments, "--local-rounds", 1).stdout


@pytest.mark.parametrize(
    ("counts", "expected"), [((0, 0), 1), ((5, 0), 1 / 16), ((1, 9), 22 / 1024), ((900, 900), 1)]
)
def test_sign_test_matches_the_binomial_distribution(counts, expected):
    assert compute_sign_test(*counts) == pytest.approx(expected)
