"""Every witness returns with an old disk, and the coordinator with none. That is beyond the fault model."""

import pytest

from tests.support.cluster import COORDINATOR, LocalCluster
from tests.support.commands import run_peermoe, wait_until

pytestmark = pytest.mark.long_fault

OPTIONS = ("--no-train", "--model", "synthetic", "--expert-size", "64KiB", "--round-interval", 1)


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, *OPTIONS, clinic_count=7) as result:
        yield result


def run_command(cluster, *arguments, **keywords):
    return run_peermoe(*arguments, "--cluster", cluster.manifest_file, **keywords)


def get_version(cluster, name):
    return cluster.wait_for_json(name, "/v1/experts/0")["version"]


def merge_delta(cluster, name):
    version = get_version(cluster, name)
    cluster.save_constant_delta(name, 0, 1e-3 / (version + 1), 10)
    return cluster.wait_for_json(name, "/v1/experts/0", lambda item: item["version"] > version)["version"]


def promote_release(cluster, name, release):
    run_command(cluster, "release", release)
    return wait_for_approved(
        cluster,
        name,
        cluster.post_json(COORDINATOR, "/v1/promotions", {"release": release, "force": True})["version"],
    )


def wait_for_approved(cluster, name, min_version):
    def find_version():
        response = cluster.send_request(
            name, "POST", "/v1/predict", {"texts": ["fever"], "channel": "approved"}
        )
        version = response.status == 200 and response.parse_json()["predictions"][0]["experts"][0]["version"]
        return version >= min_version and version

    return wait_until(find_version)


def lose_records(cluster):
    """Stop the coordinator and the witnesses. Return a clinic, its versions, and the witnesses' old disks."""
    name = next(name for name in cluster.clinic_names if name not in cluster.witness_host_names)
    merge_delta(cluster, name)
    promote_release(cluster, name, "kept")
    old_disks = {host: cluster.copy_node_state(host) for host in cluster.witness_host_names}
    version = [merge_delta(cluster, name) for _ in range(3)][-1]
    approved_version = promote_release(cluster, name, "lost")
    cluster.kill_nodes(COORDINATOR, *old_disks)
    return name, version, approved_version, old_disks


def start_stale_nodes(cluster, old_disks):
    cluster.wipe_node(COORDINATOR, wait=False)
    cluster.wait_for_response(COORDINATOR, "/metrics")
    return lambda: [cluster.roll_back_node(host, disk, wait=False) for host, disk in old_disks.items()]


def wait_for_connection(cluster, name):
    def is_connected():
        response = cluster.send_request(name, "GET", "/v1/status")
        return response.status and "waits for its witnesses" in response.body.decode()

    wait_until(is_connected)


def wait_for_refusal(cluster):
    def find_message():
        message = cluster.send_request(COORDINATOR, "GET", "/v1/status").parse_json().get("message", "")
        return "accept-loss" in message and message

    return wait_until(find_message)


def test_recovery_waits_for_consent_and_then_numbers_only_rise(cluster):
    name, version, approved_version, old_disks = lose_records(cluster)
    start_witnesses = start_stale_nodes(cluster, old_disks)
    # After a restart, only its disk has the evidence.
    cluster.restart_node(name, wait=False)
    wait_for_connection(cluster, name)
    start_witnesses()
    assert f"to {version} of expert 0" in wait_for_refusal(cluster)
    assert f"to {version} of expert 0" in run_command(cluster, "accept-loss", "--reason", "restore").stdout
    assert get_version(cluster, name) > version
    assert wait_for_approved(cluster, name, 0) > approved_version
    assert merge_delta(cluster, name) > version + 1
    assert promote_release(cluster, name, "new") > approved_version
    assert len(cluster.read_ledger("records_lost")) == 1
    (consent,) = cluster.read_ledger("loss_accepted")
    assert consent["actor"] and consent["time"] and consent["reason"] == "restore"
    run_command(cluster, "audit", "--repair-timeout", 60)


def test_a_returning_witness_ends_the_wait_without_a_loss(cluster):
    name, version, _, old_disks = lose_records(cluster)
    del old_disks[current_host := cluster.witness_host_names[0]]
    start_witnesses = start_stale_nodes(cluster, old_disks)
    cluster.restart_node(name, wait=False)
    wait_for_connection(cluster, name)
    start_witnesses()
    wait_for_refusal(cluster)
    cluster.start_node(current_host)
    assert get_version(cluster, name) == version
    assert not cluster.read_ledger("records_lost")


def test_a_late_clinic_raises_the_alarm_and_serves_no_lower_version(cluster):
    name, version, _, old_disks = lose_records(cluster)
    cluster.kill_nodes(*set(cluster.clinic_names) - set(old_disks))
    start_stale_nodes(cluster, old_disks)()
    cluster.wait_for_ready(COORDINATOR)
    cluster.start_node(name)
    assert get_version(cluster, name) > version
    assert "stale witnesses" in run_command(cluster, "status").stdout
    assert "VIOLATION: the witnesses lack" in run_command(cluster, "audit", expected_code=1).stdout
    run_command(cluster, "accept-loss")
    assert not cluster.get_json(COORDINATOR, "/v1/status")["ledger_loss"]
