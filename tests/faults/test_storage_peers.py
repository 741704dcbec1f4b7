"""A fleet without an inbound clinic trains through storage peers, on real processes."""

from peermoe.data.links import Link, read_links, write_links
from tests.support.cluster import COORDINATOR, write_test_data
from tests.support.commands import run_peermoe

DOMAINS = ("north", "south", "west")


def write_firewalled_data(directory, clinic_count, storage_count):
    """Return the storage peers' names. Each kind of node is spread over the three domains."""
    write_test_data(directory, clinic_count, inbound_count=0)
    links = {
        name: Link(20, 100, False, DOMAINS[index % 3])
        for index, name in enumerate(read_links(directory / "links.csv"))
    }
    peers = {
        f"store-{index}": Link(1000, 1000, True, DOMAINS[index % 3], "storage")
        for index in range(storage_count)
    }
    write_links(links | peers, directory / "links.csv")
    return set(peers)


def test_outbound_only_clinics_train_through_storage_peers(start_cluster, tmp_path):
    peers = write_firewalled_data(tmp_path, 5, 3)
    # A round that awaited a storage peer would last until this deadline.
    cluster = start_cluster("--rounds", 3, "--keep-running", "--round-deadline", 600, data_directory=tmp_path)
    report = cluster.wait_for_report()
    assert report["rounds"][-1]["inclusion_rate"] == 1
    assert report["rounds"][-1]["measured_clinic_count"] == 5
    merges = [record for record in cluster.read_ledger("version_committed") if record["contributions"]]
    # A record names the first two roots to agree, so the slowest peer may be in none.
    assert {len(peers.intersection(record["holders"])) for record in merges} == {2}
    assert {
        node.name for node in cluster.manifest.clinics if node.role == "storage" and node.witness
    } == peers

    status = cluster.get_json(COORDINATOR, "/v1/status")
    assert status["full_model_exchange_bytes"] == report["full_model_exchange_bytes"]
    assert (status["storage_peer_count"], report["clinic_count"]) == (3, 5)
    for name in peers:
        assert cluster.get_json(name, "/v1/blobs")["blobs"]
        assert cluster.get_json(name, "/v1/status")["served_expert_count"] == 0
        answer = cluster.send_request(name, "POST", "/v1/predict", {"texts": ["chest pain"]})
        assert (answer.status, answer.parse_json()["error"]) == (409, "storage_peer")

    target = ("--cluster", cluster.manifest_file)
    run_peermoe("release", "first", *target)
    run_peermoe("promote", "first", *target)
    run_peermoe("audit", *target)
    assert "ok    model" in run_peermoe("doctor", *target, "--clinic", "store-0").stdout
    # Without a standby, the coordinator's domain is a single point of failure.
    assert "FAIL  failure domains" in run_peermoe("doctor", *target, expected_code=1).stdout
    fleet = cluster.get_json(COORDINATOR, "/v1/fleet")
    assert {item["name"] for item in fleet["clinics"] if not item["promoted_release"]} == peers
    assert not any(item["last_problem"] for item in fleet["clinics"] if item["role"] == "storage")
