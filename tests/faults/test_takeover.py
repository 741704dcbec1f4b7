"""A standby takes over from a paused coordinator, which then wakes."""

from pathlib import Path

import msgspec

from peermoe.config import CoordinatorConfig, load_config, split_address
from peermoe.enrolment.config_file import write_config
from tests.faults.cluster import TIMEOUT_S
from tests.faults.promises import check_promises
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until

STANDBY = "standby"
# The launcher reserves 64 addresses and ports from the coordinator's on, and this cluster uses the first 8.
ADDRESS_OFFSET = 32


def add_standby(cluster):
    node = cluster.nodes[COORDINATOR]
    config = load_config(Path(node.config_file), CoordinatorConfig)
    host, port = split_address(config.listen_address)
    host, port = f"{host.rpartition('.')[0]}.{1 + ADDRESS_OFFSET}", port + ADDRESS_OFFSET
    standby_config = msgspec.structs.replace(
        config,
        listen_address=f"{host}:{port}",
        api=msgspec.structs.replace(config.api, port=port),
        state_directory=cluster.directory / STANDBY,
        pid_file=cluster.directory / "standby.pid",
    )
    config_file = cluster.directory / "standby.toml"
    write_config(config_file, standby_config)
    cluster.nodes[STANDBY] = msgspec.structs.replace(
        node,
        api_url=f"http://127.0.0.1:{port}",
        command=[*node.command[:-1], str(config_file)],
        pid_file=str(standby_config.pid_file),
        log_file=str(cluster.directory / "standby.log"),
    )
    addresses = [config.listen_address, standby_config.listen_address]
    cluster.reconfigure_clinics(cluster.clinic_names, coordinator_addresses=addresses)


def test_paused_coordinator_wakes_after_a_takeover(start_tracer_cluster):
    cluster = start_tracer_cluster(outbound_count=1)
    add_standby(cluster)
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    cluster.commit_version(author, expert)
    tracer = cluster.save_contribution(author, expert)
    old_epoch = cluster.get_status()["epoch"]
    round_number = cluster.get_status()["round"]

    # The clinics' intents wait in the old process's sockets, so on waking it plans a merge of its own.
    cluster.pause_node(COORDINATOR)
    cluster.update_script(last_allowed_round=round_number)
    cluster.start_node(STANDBY)
    cluster.coordinator = STANDBY
    cluster.wait_for_clinics()
    assert cluster.get_status()["epoch"] > old_epoch
    assert cluster.save_tracer(tracer) == 200
    cluster.merge_contributions()
    cluster.commit_version(author, expert)
    check_promises(cluster, expert)
    records = cluster.list_records()

    cluster.resume_node(COORDINATOR)

    def has_stepped_down():
        assert {cluster.read_weights(name, expert)[0] for name in cluster.clinic_names} == {3}
        response = cluster.send_request(COORDINATOR, "GET", "/v1/status")
        return response.status == 503 and response.parse_json()["error"] == "standby"

    wait_until(has_stepped_down, TIMEOUT_S, "the step-down of the fenced process")
    assert cluster.list_records() == records
    tracer = cluster.save_contribution(author, expert)

    # The old coordinator takes over again. Its ledger now comes from the standby and the witnesses, so a
    # record that either process had slipped in would show.
    cluster.kill_nodes(STANDBY)
    cluster.coordinator = COORDINATOR
    cluster.wait_for_clinics()
    assert cluster.save_tracer(tracer) == 200
    check_promises(cluster, expert)
    assert cluster.get_head(expert)["version"] == 4
