import json

import pytest

from peermoe.errors import InputError
from peermoe.testing.cluster.schedule import load_faults, resolve_targets

NAMES = [f"clinic-{index}" for index in range(100)]


def resolve_fault(tmp_path, seed=0, **fields):
    fault = {"at_s": 1, "action": "kill", "target": "server", **fields}
    (tmp_path / "faults.json").write_text(json.dumps([fault]), encoding="utf-8-sig")
    return [fault.target for fault in resolve_targets(load_faults(tmp_path / "faults.json"), NAMES, seed)]


def test_targets_resolve_to_node_names(tmp_path):
    assert resolve_fault(tmp_path) == ["coordinator"]
    assert resolve_fault(tmp_path, target="clinic-7") == ["clinic-7"]
    assert len(resolve_fault(tmp_path, target="random:0.001")) == 1
    first, repeated, other = (resolve_fault(tmp_path, seed, target="random:0.05") for seed in (0, 0, 1))
    assert len(set(first)) == 5
    assert first == repeated != other


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"action": "explode"}, "'explode'"),
        ({"action": "pause"}, "needs a duration_s"),
        ({"at_s": -1}, "at_s"),
        ({"duration": 3}, "unknown field `duration`"),
        ({"target": "clinic-100"}, "'clinic-100'"),
        ({"target": "random:5"}, "'random:5'"),
        ({"target": "random:nan"}, "'random:nan'"),
    ],
)
def test_an_invalid_fault_is_refused_by_name(tmp_path, fields, expected):
    with pytest.raises(InputError, match=expected):
        resolve_fault(tmp_path, **fields)
