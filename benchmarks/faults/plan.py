"""The bundle that every machine of a fault run gets: the plan, and the network's keys and genesis record."""

import socket
import sys
from functools import cache
from itertools import cycle
from pathlib import Path
from typing import Any, Final

import msgspec

from peermoe.config import ApiConfig, ClinicConfig, CoordinatorConfig, LinkConfig, RoundConfig
from peermoe.data.links import Link, assign_links
from peermoe.enrolment.authority import AUTHORITY_LIFETIME_DAYS, COORDINATOR_NAME, load_authority
from peermoe.enrolment.config_file import write_config
from peermoe.enrolment.genesis import ModelSettings
from peermoe.errors import InputError
from peermoe.storage.files import read_file, replace_file
from peermoe.testing.cluster.manifest import Manifest, Node
from peermoe.testing.cluster.network import NetworkFiles, create_network
from peermoe.testing.cluster.options import ClinicInput, ClusterOptions
from peermoe.transport.tls import CLINIC_ROLE, COORDINATOR_ROLE

SERVER_NAMES: Final = (COORDINATOR_NAME, "standby-1")
_PLAN_NAME: Final = "plan.json"
resolve_host = cache(socket.gethostbyname)


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    seed: int
    duration_s: float
    first_port: int
    # By node name, with the servers first.
    hosts: dict[str, str]
    links: dict[str, Link]
    # clinic name -> witness name
    witnesses: dict[str, str]


def write_bundle(
    bundle: Path, hosts: list[str], clinic_count: int, settings: ModelSettings, duration_s: float, port: int
) -> Plan:
    """`hosts` are those of the coordinator, of the standby, and of the clinics."""
    if bundle.exists():
        raise InputError(f"the bundle {bundle} exists; expected a new directory")
    if len(hosts) <= len(SERVER_NAMES):
        raise InputError(f"--hosts has {len(hosts)} names; expected at least {len(SERVER_NAMES) + 1}")
    rates = assign_links("reference", clinic_count, settings.seed)
    links = {f"clinic-{index:04d}": link for index, link in enumerate(rates)}
    files, clinics = NetworkFiles(bundle / "network"), [ClinicInput(*item) for item in links.items()]
    network = create_network(files, settings, ClusterOptions(state_directory=bundle, clinics=clinics))
    authority = load_authority(files.ca_file, files.ca_key_file)
    for name in (*SERVER_NAMES, *links):
        role = CLINIC_ROLE if name in links else COORDINATOR_ROLE
        authority.issue_credentials(name, role, files.get_credentials(name), AUTHORITY_LIFETIME_DAYS)
    # Round-robin in this order spreads the witnesses and each link tier evenly.
    ranked = sorted(links, key=lambda name: (name not in network.witness_hosts, -links[name].uplink_mbps))
    placement = dict(zip(ranked, cycle(hosts[len(SERVER_NAMES) :])))
    plan = Plan(
        seed=settings.seed,
        duration_s=duration_s,
        first_port=port,
        hosts=dict(zip(SERVER_NAMES, hosts, strict=False)) | dict(sorted(placement.items())),
        links=links,
        witnesses=network.witness_hosts,
    )
    replace_file(bundle / _PLAN_NAME, msgspec.json.encode(plan))
    return plan


def load_plan(bundle: Path) -> Plan:
    return msgspec.json.decode(read_file(bundle / _PLAN_NAME), type=Plan)


class Deployment:
    """One machine's view of the plan. Only `state_directory` has to survive a power loss."""

    def __init__(self, bundle: Path, state_directory: Path, output_directory: Path) -> None:
        self.plan = plan = load_plan(bundle)
        self.state_directory, self.output_directory = state_directory, output_directory
        self.data_directory = output_directory / "data"
        self._files = NetworkFiles(bundle / "network")
        # A node's API has this port, and its peer listener the next.
        self.api_ports = {name: plan.first_port + 2 * index for index, name in enumerate(plan.hosts)}
        self.nodes = {name: self._create_node(name) for name in plan.hosts}
        self.manifest = Manifest(
            token=read_file(self._files.token_file).decode(),
            coordinator=self.nodes[COORDINATOR_NAME],
            standbys=[self.nodes[name] for name in SERVER_NAMES[1:]],
            clinics=[self.nodes[name] for name in plan.links],
        )

    def _create_node(self, name: str) -> Node:
        address, link = resolve_host(self.plan.hosts[name]), self.plan.links.get(name)
        config_file = str(self.output_directory / "config" / f"{name}.toml")
        role = CLINIC_ROLE if link else COORDINATOR_ROLE
        return Node(
            name=name,
            api_url=f"http://{address}:{self.api_ports[name]}",
            address=address,
            pid_file=str(self.output_directory / "config" / f"{name}.pid"),
            state_directory=str(self.state_directory / name),
            command=[sys.executable, "-m", "peermoe", role, "run", "--config", config_file],
            config_file=config_file,
            log_file=str(self.output_directory / f"{name}.log"),
            inbound=link is None or link.inbound,
            witness=self.plan.witnesses.get(name),
            role=role,
        )

    def _format_peer_address(self, name: str) -> str:
        return f"{self.nodes[name].address}:{self.api_ports[name] + 1}"

    def write_node_config(self, node: Node) -> None:
        fields: dict[str, Any] = {
            "state_directory": Path(node.state_directory),
            "genesis_file": self._files.genesis_file,
            "credentials": self._files.get_credentials(node.name),
            "api": ApiConfig(port=self.api_ports[node.name], token_file=self._files.token_file),
            "fault_injection": True,
            "listen_address": self._format_peer_address(node.name) if node.inbound else None,
        }
        config: ClinicConfig | CoordinatorConfig
        if link := self.plan.links.get(node.name):
            config = ClinicConfig(
                **fields,
                link=LinkConfig(uplink_mbps=link.uplink_mbps, downlink_mbps=link.downlink_mbps),
                round_interval_s=0,
                coordinator_addresses=list(map(self._format_peer_address, SERVER_NAMES)),
                source_host=node.address,
                data_directory=self.data_directory / node.name,
                witness=self._files.get_credentials(node.witness) if node.witness else None,
            )
        else:
            rounds = RoundConfig(interval_s=0, minimum_clinics=len(self.plan.links))
            config = CoordinatorConfig(**fields, rounds=rounds)
        write_config(Path(node.config_file), config)
