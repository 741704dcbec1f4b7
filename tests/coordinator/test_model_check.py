"""The check that precedes a model replacement."""

from concurrent.futures import ThreadPoolExecutor, wait

from tests.support.cluster import COORDINATOR, LocalCluster

# Ten times the coordinator's margin for the answer to a probe.
PAUSE_S = 3.0


def test_check_waits_for_a_clinic_that_answers_no_probe(tmp_path):
    """The pause stands for the import of PyTorch, which holds the GIL."""
    arguments = "--round-interval", 3600, "--expert-size", "64KB"
    with LocalCluster(tmp_path, *arguments, clinic_count=3) as cluster, ThreadPoolExecutor() as pool:
        cluster.wait_for_round(1)
        body = {"model": cluster.get_json(COORDINATOR, "/v1/models/current")["model"]}
        cluster.pause_node(name := cluster.clinic_names[0])
        check = pool.submit(cluster.post_json, COORDINATOR, "/v1/models/checks", body)
        wait([check], PAUSE_S)
        cluster.resume_node(name)
        assert check.result() == {"ready_count": 3, "unready_clinics": {}, "absent_clinics": []}
