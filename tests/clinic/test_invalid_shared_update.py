FACTORY_SOURCE = """
import msgspec, numpy as np
from peermoe.model import synthetic
from peermoe.model.protocol import SharedUpdate

class Trainer(synthetic.SyntheticTrainer):
    def train_shared(self, round_number, shared, load_expert):
        return SharedUpdate({name: np.full_like(tensor, np.nan) for name, tensor in shared.items()}, 10)

class Model(synthetic.SyntheticModel):
    def create_trainer(self, clinic):
        return Trainer(self.spec, clinic)

def create_model(labels):
    return Model(msgspec.structs.replace(synthetic.create_spec(labels, 64 << 10, 0, None), name="diverging"))
"""


def test_shared_update_that_is_not_finite_is_reported_to_the_operator(start_cluster, tmp_path):
    (tmp_path / "factory.py").write_text(FACTORY_SOURCE)
    cluster = start_cluster("--model", f"{tmp_path}/factory.py:create_model", clinic_count=5, note_limit=10)
    fleet = cluster.wait_for_json(
        "coordinator", "/v1/fleet", lambda fleet: fleet["problem_counts"].get("invalid_shared_update")
    )
    assert any("not finite" in (clinic["last_problem"] or "") for clinic in fleet["clinics"])
