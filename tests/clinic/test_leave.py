"""`peermoe leave` on a clinic that is not connected when its key is revoked."""

from concurrent.futures import ThreadPoolExecutor

from tests.support.commands import run_peermoe, wait_until


def run_leave(cluster, name, **keywords):
    return run_peermoe(
        "leave", "--cluster", cluster.manifest_file, "--clinic", name, timeout_s=120, **keywords
    )


def start_leave(cluster, executor, name, **keywords):
    """Return the command's future. An unmerged contribution delays the revocation until the next round."""
    cluster.save_contribution(name, cluster.allocate_expert())
    command = executor.submit(run_leave, cluster, name, **keywords)
    wait_until(lambda: cluster.get_clinic_state(name) == "leaving")
    return command


def complete_revocation(cluster, name):
    cluster.merge_contributions()
    (record,) = wait_until(lambda: cluster.list_records("node_revoked", name=name))
    assert (record["reason"], record["retired_contributions"]) == ("left", [])


def test_leave_succeeds_on_a_clinic_that_missed_its_revocation(start_tracer_cluster):
    cluster = start_tracer_cluster()
    partitioned, restarted = cluster.outbound_names
    with ThreadPoolExecutor() as executor:
        command = start_leave(cluster, executor, partitioned)
        cluster.partition_node(partitioned)
        complete_revocation(cluster, partitioned)
        assert not command.done()
        cluster.partition_node(partitioned, "none")
        assert "has left the network" in command.result().stdout

        command = start_leave(cluster, executor, restarted, expected_code=1)
        cluster.kill_nodes(restarted)
        assert "no node answers" in command.result().stderr
        complete_revocation(cluster, restarted)
        cluster.start_node(restarted, wait=False)
        cluster.wait_for_error(restarted, "/v1/status", "is revoked")
        assert "has left the network" in run_leave(cluster, restarted).stdout
