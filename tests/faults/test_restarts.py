"""The whole network stops and starts."""

import signal

from tests.faults.promises import check_promises
from tests.support.cluster import COORDINATOR


def test_every_node_is_killed_at_once(start_tracer_cluster):
    cluster = start_tracer_cluster()
    api_expert, *trained_experts = (cluster.allocate_expert() for _ in range(3))
    cluster.commit_version(cluster.outbound_names[0], api_expert)
    check_promises(cluster, api_expert)
    tracers = [cluster.save_contribution(name, api_expert) for name in cluster.clinic_names]
    example_counts = {name: dict.fromkeys(trained_experts, 10) for name in cluster.clinic_names}
    cluster.update_script(example_counts=example_counts, trains_shared=True)

    # The first time, seven contributions are saved and unmerged. The second time, rounds are in progress.
    for is_running in (False, True):
        if is_running:
            cluster.release_rounds()
            cluster.wait_for_round(cluster.get_status()["round"] + 3)
            for name in cluster.clinic_names:
                cluster.read_weights(name, trained_experts[0])
        cluster.list_records()
        epoch, old_pids = cluster.get_status()["epoch"], set(map(cluster.get_pid, cluster.nodes))
        cluster.restart_nodes(*cluster.nodes)
        assert old_pids.isdisjoint(map(cluster.get_pid, cluster.nodes))
        assert cluster.get_status()["epoch"] > epoch
        for name in cluster.clinic_names:
            cluster.read_weights(name, api_expert)
            cluster.read_weights(name, trained_experts[0])

    version = cluster.get_head(trained_experts[0])["version"]
    cluster.run_rounds_until(lambda: cluster.get_head(trained_experts[0])["version"] > version, "training")
    cluster.update_script(example_counts={})
    cluster.run_round()
    cluster.run_round()
    for tracer in tracers:
        assert cluster.save_tracer(tracer) == 200
    for expert in (api_expert, *trained_experts):
        check_promises(cluster, expert)
    assert cluster.list_records("version_committed", expert="shared")


def test_stopped_cluster_resumes(start_tracer_cluster):
    cluster = start_tracer_cluster("--round-interval", 3600, deadline_s=60)
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    cluster.save_contribution(author, expert)
    cluster.release_rounds()
    cluster.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["phase"] == "waiting")
    check_promises(cluster, expert)
    tracer = cluster.save_contribution(author, expert)
    assert cluster.list_unmerged() == [tracer.contribution_id]

    assert cluster.stop_launcher(signal.SIGINT) == 0
    cluster.start_launcher("--round-deadline", 240)
    assert cluster.read_weights(author, expert)[0] >= 1
    assert cluster.save_tracer(tracer) == 200
    check_promises(cluster, expert)
    assert cluster.get_head(expert)["version"] == 2
    response = cluster.post_json(author, "/v1/predict", {"texts": [], "min_versions": {str(expert): 2}})
    assert response["predictions"] == []


def test_concurrent_cold_starts_form_one_network(start_cluster):
    """The launcher forks all nodes at once, so the clinics, the witnesses and the coordinator race."""
    for _ in range(2):
        cluster = start_cluster(
            *("--model", "synthetic", "--rounds", 1, "--keep-running"), clinic_count=8, inbound_count=4
        )
        cluster.wait_for_report()
        joined_names = [record["clinic"] for record in cluster.read_ledger("clinic_joined")]
        assert sorted(joined_names) == cluster.clinic_names
        assert len(cluster.read_ledger("epoch_started")) == 1
        (head,) = cluster.read_ledger("version_committed")[-1:]
        path = f"/v1/experts/{head['expert']}?min_version={head['version']}"
        assert {cluster.wait_for_json(name, path)["digest"] for name in joined_names} == {head["digest"]}

        cluster.kill_nodes(joined_names[0])
        fleet = cluster.wait_for_json(
            COORDINATOR,
            "/v1/fleet",
            lambda fleet: any(view["state"] == "disconnected" for view in fleet["clinics"]),
        )
        assert [view["name"] for view in fleet["clinics"] if view["state"] == "disconnected"] == joined_names[
            :1
        ]
        cluster.stop_launcher()


def test_author_restart_between_save_and_merge_does_not_delay_the_round(start_tracer_cluster):
    """No request tells the new process about the expert, but the round waits for it to serve the merge.

    The round opens after the restart, however long that takes. A restart within `STALL_S` in an open round
    needs the virtual clock of tests/deterministic/test_author_restart.py.
    """
    cluster = start_tracer_cluster()
    cluster.post_json(COORDINATOR, "/v1/pause", {})
    cluster.allow_round()
    cluster.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["phase"] == "paused")
    tracer = cluster.save_contribution(cluster.outbound_names[0], cluster.allocate_expert())
    cluster.restart_nodes(tracer.clinic)
    cluster.post_json(COORDINATOR, "/v1/resume", {})
    cluster.wait_for_round(2)
    assert cluster.list_unmerged() == [tracer.contribution_id]
    cluster.run_round()
    assert cluster.list_unmerged() == []
    check_author_serves_merges(cluster, tracer)


def test_author_restart_in_an_open_round_does_not_delay_the_merge(start_tracer_cluster):
    cluster = start_tracer_cluster()
    tracer = cluster.save_contribution(cluster.outbound_names[0], cluster.allocate_expert())
    cluster.restart_nodes(tracer.clinic)
    cluster.run_round()
    assert cluster.list_unmerged() == []
    # This request starts no download, and the next round stays blocked.
    cluster.wait_for_json(
        tracer.clinic, "/v1/experts", lambda page: page["experts"][tracer.expert]["version"]
    )
    check_author_serves_merges(cluster, tracer)


def check_author_serves_merges(cluster, tracer):
    assert cluster.read_weights(tracer.clinic, tracer.expert)[0] == 1
    cluster.commit_version(cluster.outbound_names[1], tracer.expert)
    cluster.wait_for_json(tracer.clinic, f"/v1/experts/{tracer.expert}", lambda head: head["version"] == 2)
    check_promises(cluster, tracer.expert)
