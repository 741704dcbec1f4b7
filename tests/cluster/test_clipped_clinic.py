"""Status names a clinic whose contributions are clipped in consecutive merges."""

from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until

EXPERT = 5


def test_status_names_only_the_repeatedly_clipped_clinic(start_cluster):
    cluster = start_cluster("--no-train", "--round-interval", "3600", "--expert-size", "1MB", clinic_count=4)
    faulty, *others = cluster.clinic_names

    def list_reported_clinics():
        clinics = cluster.get_json(COORDINATOR, "/v1/fleet")["clinics"]
        return [item["name"] for item in clinics if "repeatedly_clipped" in (item["last_problem"] or "")]

    wait_until(lambda: cluster.read_ledger("round_closed"), 60, "round 1")
    for round_number in (2, 3, 4):
        assert not list_reported_clinics()
        for index, clinic in enumerate(others):
            cluster.save_constant_delta(clinic, EXPERT, 1e-3 + 1e-4 * index, 10)
        cluster.save_constant_delta(faulty, EXPERT, 0.1, 10)
        cluster.post_json(COORDINATOR, "/v1/rounds", {})
        wait_until(lambda count=round_number: len(cluster.read_ledger("round_closed")) == count, 60, "close")
        version = [item for item in cluster.read_ledger("version_committed") if item["expert"] == EXPERT][-1]
        for clinic in cluster.clinic_names:
            cluster.wait_for_response(clinic, f"/v1/experts/{EXPERT}?min_version={version['version']}")
    assert list_reported_clinics() == [faulty]
