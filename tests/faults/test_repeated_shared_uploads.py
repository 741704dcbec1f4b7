import pytest

from tests.support.cluster import COORDINATOR, LocalCluster
from tests.support.rounds import run_round

# A new network can have only slightly larger shared parts.
CLINIC_COUNT, EXPERT_BYTES, SHARED_BYTES = 5, 256 << 10, 1_500_000
MODEL_SOURCE = f"""
import msgspec
from peermoe.model import synthetic

def create_model(labels):
    spec = synthetic.create_spec(labels, {EXPERT_BYTES}, options={{"experts_per_round": 1}})
    shapes = {{"weight": ({SHARED_BYTES // 4},)}}
    return synthetic.SyntheticModel(msgspec.structs.replace(spec, name="large-shared", shared_shapes=shapes))
"""


@pytest.mark.long_fault
def test_refused_shared_uploads_stay_within_the_allowance(tmp_path):
    (model_file := tmp_path / "large_shared.py").write_text(MODEL_SOURCE)
    # The disk limit is below SHARED_BYTES, so every holder refuses the upload.
    arguments = "--model", f"{model_file}:create_model", "--disk-limit-mb", 1.4, "--round-interval", 3600
    with LocalCluster(tmp_path, *arguments, clinic_count=CLINIC_COUNT) as cluster:
        cluster.wait_for_round(1)
        for number in range(1, 4):
            run_round(cluster, number)
        rounds = cluster.get_json(COORDINATOR, "/v1/rounds")["rounds"]
    full_exchange_bytes = 2 * CLINIC_COUNT * (64 * EXPERT_BYTES + SHARED_BYTES)
    assert max(item["server_bytes"] for item in rounds) / full_exchange_bytes < 0.1
