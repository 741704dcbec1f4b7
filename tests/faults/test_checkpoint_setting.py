"""A standby's outdated `checkpoint_days` deletes no checkpoint."""

from pathlib import Path

import msgspec
import pytest

from peermoe.config import CoordinatorConfig, load_config
from peermoe.enrolment.config_file import write_config
from tests.support.cluster import COORDINATOR

STANDBY = "standby-1"


def restart_without_checkpoints(cluster, name):
    path = Path(cluster.nodes[name].config_file)
    config = load_config(path, CoordinatorConfig)
    rounds = msgspec.structs.replace(config.rounds, checkpoint_days=0)
    write_config(path, msgspec.structs.replace(config, rounds=rounds))
    cluster.start_node(name, wait=False)
    cluster.coordinator = name
    cluster.wait_for_clinics()
    cluster.run_round()


@pytest.mark.long_fault
def test_only_the_first_coordinators_lower_setting_deletes_checkpoints(start_tracer_cluster):
    cluster = start_tracer_cluster("--standbys", 1, outbound_count=1)
    cluster.commit_version(cluster.outbound_names[0], cluster.allocate_expert())
    assert cluster.list_records("release_created")

    cluster.kill_nodes(STANDBY, COORDINATOR)
    restart_without_checkpoints(cluster, STANDBY)
    assert not cluster.list_records("release_deleted")

    cluster.kill_nodes(STANDBY)
    restart_without_checkpoints(cluster, COORDINATOR)
    assert cluster.list_records("release_deleted")
