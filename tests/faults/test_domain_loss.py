"""Whole failure domains are destroyed under load, on real processes."""

import json
import shutil
import signal
import subprocess

import pytest

from peermoe.cli.node_api import create_api, load_node_config
from tests.faults.test_storage_peers import DOMAINS, write_firewalled_data
from tests.support.cluster import COORDINATOR
from tests.support.commands import PEERMOE, run_peermoe, wait_until
from tests.support.deployment import STANDBY, Deployment


class RegionalDeployment(Deployment):
    """The layout of docs/deployment.md: each region has a storage peer and two outbound-only clinics."""

    def __init__(self, directory):
        options = ("--round-interval", 1, "--expert-size", "256kB", *(f"--domain={name}" for name in DOMAINS))
        super().__init__(directory, *options, clinic_count=6)
        names = [*(f"store-{domain}" for domain in DOMAINS), *self.clinic_names]
        self.domains = {name: DOMAINS[index % 3] for index, name in enumerate(names)}
        self._witnesses = {name: f"--witness=witness-{number}={name}" for number, name in enumerate(names, 1)}
        self._api_ports = {name: self.allocate_port() for name in names}

    def start_regions(self):
        self.start_coordinator()
        tokens = self.invite_clinics(*self._witnesses.values())
        for name, token in tokens.items():
            self._join_node(name, token)
        for name in tokens:
            self.start_node(name)
        self.create_standby()
        self.start_coordinator(STANDBY)

    def write_cluster_file(self):
        def describe_node(name):
            url = create_api(load_node_config(self.get_config_file(name))).url
            return {
                "name": name,
                "api_url": url,
                "role": "clinic" if name in self.clinic_names else "storage",
            }

        cluster = {
            "token": (self.directory / COORDINATOR / "api.token").read_text(),
            "coordinator": describe_node(COORDINATOR),
            "standbys": [describe_node(STANDBY)],
            "clinics": list(map(describe_node, self.domains)),
        }
        (path := self.directory / "cluster.json").write_text(json.dumps(cluster))
        return path

    def destroy_region(self, domain, server):
        """A server keeps only what its backup has."""
        names = [name for name, own in self.domains.items() if own == domain]
        self.kill_nodes(*filter(None, (server, *names)))
        for name in filter(None, (server, *names)):
            self.kill_node(name)
            shutil.rmtree(self.directory / name / ("state" if name == server else ""))
        return names

    def replace_node(self, name, active):
        tokens = self.invite_clinics(name, "--replace", self._witnesses[name], coordinator=active)
        self._join_node(name, tokens[name])
        self.start_node(name)

    def wait_for_rounds(self):
        """Return the active coordinator, once it has closed a whole round with a merge."""
        active = self.wait_for_active_coordinator()
        number = self.wait_for_json(active, "/v1/status?confirm=false", lambda status: "round" in status)[
            "round"
        ]
        self.wait_for_json(
            active,
            f"/v1/rounds?after={number}",
            lambda answer: any(
                item["merged_count"] for result in answer["rounds"] for item in result["lineages"]
            ),
        )
        return active

    def wait_for_tolerance(self, active):
        self.wait_for_json(active, "/v1/status", lambda status: len(status["connected_witnesses"]) == 9)
        self.wait_for_json(
            active, "/v1/fleet", lambda fleet: not (fleet["under_replicated"] or fleet["warnings"])
        )

    def _join_node(self, name, token):
        is_storage = name not in self.clinic_names
        options = ("--domain", self.domains[name], "--api-port", self._api_ports[name])
        self.join_clinic(
            name, token, *options, "--role", "storage" if is_storage else "clinic", inbound=is_storage
        )
        # The checker keeps its token while a node is replaced.
        shutil.copyfile(self.directory / COORDINATOR / "api.token", self.directory / name / "api.token")


@pytest.mark.long_fault
def test_history_passes_the_checker_while_each_region_is_destroyed_and_replaced(tmp_path):
    with RegionalDeployment(tmp_path) as deployment:
        deployment.start_regions()
        deployment.wait_for_tolerance(active := deployment.wait_for_rounds())
        command = ("check", "--cluster", deployment.write_cluster_file(), "--duration", 3600, "--disposable")
        options = ("--seed", 0, "--report", tmp_path / "report.json")
        deployment.processes["checker"] = checker = subprocess.Popen([*PEERMOE, *map(str, command + options)])
        wait_until(
            lambda: any(record["is_external"] for record in deployment.read_ledger("contribution_saved"))
        )

        for domain, server in zip(DOMAINS, (COORDINATOR, STANDBY, None), strict=True):
            assert server in (active, None)
            names = deployment.destroy_region(domain, server)
            active = deployment.wait_for_rounds()
            assert deployment.get_json(active, "/v1/fleet?confirm=false")["lost"] == []
            for name in names:
                deployment.replace_node(name, active)
            if server:
                deployment.start_coordinator(server)
            deployment.wait_for_tolerance(active)
            assert deployment.wait_for_rounds() == active

        checker.send_signal(signal.SIGUSR1)
        assert checker.wait(600) == 0, (tmp_path / "report.json").read_text()
        for record in deployment.read_ledger("contribution_saved", coordinator=active):
            assert len({deployment.domains[name] for name in record["holders"]}) == 2, record
        deployment.run_command(active, "audit")


def test_rounds_go_on_while_the_coordinators_domain_is_wiped(start_cluster, tmp_path):
    write_firewalled_data(tmp_path, 6, 3)
    faults = [{"at_s": 4, "action": "wipe", "target": "domain:North", "duration_s": 3600}]
    cluster = start_cluster("--standbys", 1, "--round-interval", 1, data_directory=tmp_path, faults=faults)
    domains = {node.name: node.domain for node in cluster.manifest.nodes}
    assert (domains[COORDINATOR], domains["standby-1"], len(cluster.witness_host_names)) == (
        "north",
        "south",
        9,
    )

    def has_merged_without_north():
        rounds = cluster.send_request("standby-1", "GET", "/v1/rounds").parse_json().get("rounds", [])
        return any(
            sum(item["included_count"] > 0 for item in result["clinics"].values()) == 4
            for result in rounds[1:]
        )

    wait_until(has_merged_without_north, 120)
    fleet = cluster.wait_for_json("standby-1", "/v1/fleet", lambda fleet: not fleet["under_replicated"])
    assert {item["domain"] for item in fleet["clinics"] if item["state"] != "live"} == {"north"}
    assert fleet["lost"] == []
    assert (
        "No node of the domain north can hold"
        in run_peermoe("status", "--cluster", cluster.manifest_file).stdout
    )
