"""Writes a bundle: the launcher's credentials and configurations, readdressed to the hosts."""

import shutil
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from itertools import cycle
from pathlib import Path

import msgspec
from msgspec.structs import replace

from benchmarks.multi_machine.plan import PLAN_NAME, Placement, Plan
from peermoe.blobs.codec import get_encoding
from peermoe.config import ClinicConfig, CoordinatorConfig, load_config
from peermoe.enrolment.authority import COORDINATOR_NAME
from peermoe.enrolment.config_file import write_config
from peermoe.model.layout import ModelLayout
from peermoe.storage.files import replace_file
from peermoe.testing.checker import client
from peermoe.testing.cluster.manifest import MANIFEST_NAME
from peermoe.testing.cluster.options import ClinicInput, ClusterOptions
from peermoe.testing.cluster.provision import lock_state_directory, provision_cluster
from peermoe.testing.cluster.report import Workload


def place_nodes(
    clinics: Sequence[ClinicInput], coordinator_host: str, clinic_hosts: Sequence[str], first_port: int
) -> dict[str, Placement]:
    """Round-robin in order of link rate, which spreads every tier, and so the witnesses, evenly."""
    ranked = sorted(clinics, key=lambda clinic: (-clinic.link.uplink_mbps, not clinic.link.inbound))
    hosts = {COORDINATOR_NAME: coordinator_host}
    hosts.update(zip((clinic.name for clinic in ranked), cycle(clinic_hosts)))
    return {name: Placement(host, first_port + 3 * index) for index, (name, host) in enumerate(hosts.items())}


def load_node_config(path: Path) -> CoordinatorConfig | ClinicConfig:
    if path.stem == COORDINATOR_NAME:
        return load_config(path, CoordinatorConfig)
    return load_config(path, ClinicConfig)


def _readdress_config(path: Path, placements: Mapping[str, Placement]) -> CoordinatorConfig | ClinicConfig:
    config, placement = load_node_config(path), placements[path.stem]
    config = replace(
        config,
        api=replace(config.api, port=placement.api_port),
        listen_address=config.listen_address and placement.peer_address,
    )
    if isinstance(config, CoordinatorConfig):
        return config
    return replace(
        config, source_host=None, coordinator_addresses=[placements[COORDINATOR_NAME].peer_address]
    )


def _write_checker_cluster(path: Path, plan: Plan, minimum_uplink_mbps: float) -> None:
    nodes = {name: client.Node(name, item.forwarded_url) for name, item in plan.placements.items()}
    clinics = [
        nodes[name] for name, link in plan.workload.links.items() if link.uplink_mbps >= minimum_uplink_mbps
    ]
    replace_file(path, msgspec.json.encode(client.Cluster(plan.token, nodes[COORDINATOR_NAME], clinics)))


def write_bundle(
    options: ClusterOptions, placements: dict[str, Placement], checked_uplink_mbps: float
) -> None:
    """The bundle is `options.state_directory`. All paths in it are relative, so it can be copied."""
    directory = options.state_directory
    with ExitStack() as resources:
        lock_state_directory(directory, resources)
        cluster = provision_cluster(options, resources)
    for node in cluster.manifest.nodes:
        write_config(directory / f"{node.name}.toml", _readdress_config(Path(node.config_file), placements))
    for name in ("config", "nodes", "run", "logs"):
        shutil.rmtree(directory / name)

    spec, layout = cluster.genesis.model, ModelLayout(cluster.genesis.model)
    plan = Plan(
        token=cluster.manifest.token,
        placements=placements,
        paused_fraction=options.paused_fraction,
        seed=cluster.seed,
        workload=Workload(
            links={clinic.name: options.scale_link(clinic.link) for clinic in options.clinics},
            server_mbps=options.server_mbps * options.link_scale if options.shape_links else None,
            contribution_bytes=get_encoding(cluster.genesis.encoding).get_size(layout.expert.element_count),
            default_contribution_count=spec.experts_per_round,
        ),
        full_model_exchange_bytes=2 * len(options.clinics) * layout.model_bytes,
        encoding=cluster.genesis.encoding,
    )
    replace_file(directory / PLAN_NAME, msgspec.json.encode(plan))
    _write_checker_cluster(directory / MANIFEST_NAME, plan, checked_uplink_mbps)
