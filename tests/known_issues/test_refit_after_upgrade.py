"""A release's personal parts exist only at its clinic, and another software release may fit other ones."""

import shutil

import pytest

from tests.support.cluster import COORDINATOR, LocalCluster
from tests.support.commands import run_peermoe, wait_until
from tests.support.known_bugs import expect_known_bug, mark_known_bug
from tests.support.tiny_encoder import write_tiny_encoder
from tests.upgrade.conftest import extract_commit

__all__ = ["extract_commit"]

RELEASE_0_3_0 = "95447e04"


@pytest.mark.exhaustive
@mark_known_bug("After an upgrade, a lost disk can stop `approved`")
def test_clinic_repeats_the_fit_of_a_promotion_from_before_its_upgrade(extract_commit, tmp_path, monkeypatch):
    model = "--model", "transformer", "--model-option", f"encoder={write_tiny_encoder(tmp_path / 'encoder')}"
    cluster = LocalCluster(tmp_path, "--rounds", 2, "--keep-running", *model, clinic_count=4, note_limit=60)

    def find_outcome():
        body = {"texts": ["chest pain"], "channel": "approved"}
        response = cluster.send_request(cluster.clinic_names[0], "POST", "/v1/predict", body)
        return (response.status == 200 or b"approval_lost" in response.body) and response.status

    with monkeypatch.context() as released:
        released.setenv("PYTHONPATH", str(extract_commit(RELEASE_0_3_0) / "src"))
        with cluster:
            cluster.wait_for_report()
            cluster.post_json(COORDINATOR, "/v1/releases", {"name": "v1"})
            run_peermoe("promote", "v1", "--cluster", cluster.manifest_file)
            assert wait_until(find_outcome) == 200
    shutil.rmtree(cluster.nodes[cluster.clinic_names[0]].state_directory)
    with cluster:
        status = wait_until(find_outcome)
    with expect_known_bug():
        assert status == 200
