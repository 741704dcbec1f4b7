"""A whole failure domain loses its disks under load, on real processes."""

from dataclasses import replace

import pytest

from peermoe.data.links import read_links, write_links
from tests.support.cluster import COORDINATOR, write_test_data
from tests.support.commands import run_peermoe, wait_until

DOMAINS = ("north", "south", "west")


@pytest.mark.long_fault
def test_history_passes_the_checker_while_a_domain_is_wiped(start_cluster, tmp_path):
    write_test_data(tmp_path, 9)
    links = read_links(tmp_path / "links.csv")
    domains = {name: DOMAINS[index % 3] for index, name in enumerate(links)}
    write_links(
        {name: replace(link, domain=domains[name]) for name, link in links.items()}, tmp_path / "links.csv"
    )
    faults = [{"at_s": 12, "action": "wipe", "target": "domain:North", "duration_s": 8}]
    cluster = start_cluster(
        "--round-interval", 1, "--encoding", "float32", data_directory=tmp_path, faults=faults
    )
    assert {node.name: node.domain for node in cluster.manifest.clinics} == domains
    run_peermoe("check", "--cluster", cluster.manifest_file, "--duration", 30, "--disposable", "--seed", 0)

    joins = [record["clinic"] for record in cluster.read_ledger("clinic_joined")]
    assert {name for name in domains if joins.count(name) > 1} == {
        name for name in domains if domains[name] == "north"
    }
    for record in cluster.read_ledger("contribution_saved"):
        assert len({domains[name] for name in record["holders"]}) == 2, record
    wait_until(lambda: not cluster.get_json(COORDINATOR, "/v1/fleet")["under_replicated"])
    assert cluster.get_json(COORDINATOR, "/v1/fleet")["lost"] == []
