import zlib
from collections import Counter

import numpy as np
import pytest
from blake3 import blake3

from peermoe.blobs.codec import get_encoding
from peermoe.errors import InputError
from peermoe.model.protocol import SHARED
from peermoe.model.synthetic import SyntheticModel, compute_clinic_experts, create_spec

LABELS = tuple("12345")
CLINICS = [f"clinic-{index:04d}" for index in range(1000)]


def test_clinics_use_24_experts_and_contribute_to_8_of_skewed_popularity():
    workloads = [compute_clinic_experts(create_spec(LABELS), clinic) for clinic in CLINICS]
    for workload in workloads:
        assert (len(workload.used), len(workload.contributed)) == (24, 8)
        assert workload.contributed.items() <= workload.used.items()
    counts = Counter(expert for workload in workloads for expert in workload.contributed)
    assert 660 <= counts[0] <= 740
    assert 20 <= counts[63] <= 70


def test_hot_clinics_use_only_expert_0():
    spec = create_spec(LABELS, options={"hot_clinic_fraction": 1})
    assert {tuple(compute_clinic_experts(spec, clinic).used) for clinic in CLINICS[:50]} == {(0,)}


def test_deltas_are_dense_distinct_and_as_incompressible_as_gaussian_noise():
    model = SyntheticModel(create_spec(LABELS, 1_000_000, options={"experts_per_round": 2}))
    deltas = []
    for clinic, round_number in [("a", 1), ("a", 2), ("b", 1)]:
        trainer = model.create_trainer(clinic)
        counts, loaded = trainer.select_experts(round_number, {}), []
        updates = list(trainer.train_experts(round_number, {}, sorted(counts), loaded.append))
        assert loaded == sorted(counts)
        assert {update.expert: update.example_count for update in updates} == counts
        deltas += [update.delta["weight"] for update in updates]
    assert all(delta.nbytes == 1_000_000 and np.count_nonzero(delta) > 0.999 * delta.size for delta in deltas)
    assert np.abs(np.corrcoef(deltas) - np.eye(6)).max() < 0.05
    gaussian = np.random.default_rng(0).standard_normal(250_000, np.float32)
    sizes = [
        len(zlib.compress(get_encoding("int4").encode_vector(vector))) for vector in (deltas[0], gaussian)
    ]
    assert sizes[0] > 0.98 * sizes[1]


def test_initial_weights_have_a_fixed_digest():
    model = SyntheticModel(create_spec(LABELS, 40_000, seed=3))
    assert blake3(model.create_initial_weights(5)["weight"].tobytes()).hexdigest(8) == "24d567812981497f"
    assert model.create_initial_weights(SHARED)["weight"].nbytes == 1024
    assert create_spec(LABELS, 20_000_000).shared_shapes == {"weight": (78_125,)}


def test_prediction_reads_the_routed_expert():
    trainer = SyntheticModel(create_spec(LABELS)).create_trainer("a")
    batch = trainer.route_texts(["cough"], {})
    weights = {"weight": np.log(np.array([1, 1, 2, 2, 4], np.float32))}
    probabilities = trainer.predict_batch(batch, {}, {batch.experts[0][0]: weights})
    np.testing.assert_allclose(probabilities, [[0.1, 0.1, 0.2, 0.2, 0.4]], rtol=1e-6)


def test_invalid_size_and_option_are_named():
    with pytest.raises(InputError, match="1001 bytes"):
        create_spec(LABELS, 1001)
    with pytest.raises(InputError, match="unknown field `colour`"):
        create_spec(LABELS, options={"colour": 1})
