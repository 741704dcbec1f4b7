"""Masked shared updates on real clusters."""

import os
import pickle
from pathlib import Path

import numpy as np

from peermoe.blobs.store import compute_digest
from peermoe.ledger.records import load_genesis
from peermoe.model.aggregation import aggregate_updates, quantise_update
from peermoe.model.layout import Layout
from peermoe.model.registry import create_aggregator
from tests.faults.cluster import TracerCluster
from tests.support.cluster import LocalCluster

ROUND_COUNT = 3


def list_samples(vector):
    """Return runs of 32 bytes that would not occur by chance, from all over the vector."""
    runs = vector[: len(vector) // 8 * 8].reshape(-1, 8)
    runs = runs[(np.diff(np.sort(runs), axis=1) != 0).sum(axis=1) >= 3]
    assert len(runs) >= 10
    return [run.tobytes() for run in runs[:: len(runs) // 10]]


def test_no_frame_holds_a_clear_update_and_masks_change_no_bit_of_the_result(tmp_path, monkeypatch):
    (captures := tmp_path / "captures").mkdir()
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("update_capture")), prepend=os.pathsep)
    monkeypatch.setenv("FRAME_CAPTURE_DIRECTORY", str(captures))
    with LocalCluster(tmp_path, "--rounds", ROUND_COUNT, "--keep-running", clinic_count=8) as cluster:
        cluster.wait_for_report()
        versions = [item for item in cluster.read_ledger("version_committed") if item["expert"] == "shared"]
    frames = b"".join(path.read_bytes() for path in captures.glob("*.frames"))
    spec = load_genesis(next(cluster.state_directory.rglob("genesis.json"))).model
    aggregator = create_aggregator(spec)

    assert [version["round"] for version in versions] == list(range(1, ROUND_COUNT + 1))
    for version in versions:
        captured = [
            pickle.loads(path.read_bytes()) for path in sorted(captures.glob(f"{version['round']}.*.update"))
        ]
        base, updates = captured[0][0], [update for _, update in captured]
        assert len(updates) >= 3
        expected = Layout(spec.shared_shapes).build_file(
            aggregate_updates(aggregator, version["round"], base, updates)
        )
        assert compute_digest(expected) == version["digest"]
        # The search does find a vector that travels in clear.
        assert any(sample in frames for sample in list_samples(np.frombuffer(expected, np.float32)))
        layout = Layout(aggregator.get_update_shapes(base))
        for update in updates:
            for vector in (layout.flatten_tensors(update.tensors), quantise_update(layout, update)[1]):
                assert not any(sample in frames for sample in list_samples(vector))


def test_a_round_merges_everything_while_any_one_unmasker_is_paused(tmp_path):
    cluster = TracerCluster(tmp_path, expert_bytes=128 << 10)
    links_file = cluster.data_directory / "links.csv"
    # The three fastest uplinks are the unmaskers of every round.
    links_file.write_text(links_file.read_text().replace(",100,200,true", ",150,200,true", 3))
    expert = cluster.allocate_expert()
    cluster.update_script(example_counts={cluster.outbound_names[0]: {expert: 10}}, trains_shared=True)
    with cluster:
        for unmasker in cluster.inbound_names[:3]:
            # A round chooses among the live clinics when it opens.
            cluster.wait_for_clinics()
            cluster.run_round()
            cluster.pause_node(unmasker)
            round_number = cluster.run_round()
            versions = cluster.list_records("version_committed", round=round_number)
            assert {version["expert"] for version in versions} == {"shared", expert}
            cluster.resume_node(unmasker)
