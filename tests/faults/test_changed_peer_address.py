import re
import time
from pathlib import Path

import pytest

from benchmarks.control_plane import find_free_port
from peermoe.data.links import Link, write_links
from tests.support.cluster import LocalCluster
from tests.support.rounds import run_round

# All clinics train one expert. Otherwise none has enough authors for a masked batch.
MODEL_OPTIONS = "expert_count=16", "used_expert_count=4", "experts_per_round=1", "hot_clinic_fraction=1"


@pytest.mark.long_fault
def test_isolated_clinic_becomes_a_holder_at_its_new_address(tmp_path):
    arguments = ["--round-interval", 3600, "--model", "synthetic", "--expert-size", "256KB"]
    arguments += [f"--model-option={option}" for option in MODEL_OPTIONS]
    cluster = LocalCluster(tmp_path, *arguments, clinic_count=12)
    *other_names, isolated_name = (f"clinic-{index:04}" for index in range(12))
    # The fastest uplink makes `isolated_name` the preferred holder.
    links = dict.fromkeys(other_names, Link(100, 2000, True)) | {isolated_name: Link(1000, 1000, True)}
    write_links(links, cluster.data_directory / "links.csv")
    with cluster:
        cluster.wait_for_round(1)
        run_round(cluster, 2)
        cluster.wait_for_ready(isolated_name)
        assert any(isolated_name in record.get("holders", ()) for record in cluster.read_ledger())
        cluster.partition_node(isolated_name, "peers")
        run_round(cluster, 3)
        time.sleep(20)
        run_round(cluster, 4)
        cluster.kill_nodes(isolated_name)
        config_file = Path(cluster.nodes[isolated_name].config_file)
        config_text, match_count = re.subn(
            r'(?m)^(listen_address = "[\d.]+):\d+',
            rf"\1:{find_free_port()}",
            config_file.read_text(),
            count=1,
        )
        assert match_count == 1
        config_file.write_text(config_text)
        cluster.start_node(isolated_name)
        # Peers redial at least every 30 s.
        for number in range(5, 12):
            time.sleep(10)
            run_round(cluster, number)
        sequence = len(cluster.read_ledger())
        for number in range(12, 17):
            run_round(cluster, number)
        records = cluster.read_ledger(after=sequence)
    assert any(isolated_name in record.get("holders", ()) for record in records)
