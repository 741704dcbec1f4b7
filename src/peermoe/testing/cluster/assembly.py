"""Prepares this machine's part of a cluster: its files, its emulated links and the nodes' supervisor."""

import os
import shutil
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Final

import msgspec

from peermoe.blobs.update_codec import UpdateCodec
from peermoe.ledger.records import NetworkCreated
from peermoe.model.layout import ModelLayout
from peermoe.testing.cluster import processes
from peermoe.testing.cluster.manifest import Manifest
from peermoe.testing.cluster.options import ClusterOptions
from peermoe.testing.cluster.provision import ProvisionedCluster, lock_state_directory, provision_cluster
from peermoe.testing.cluster.report import Report, Workload
from peermoe.testing.cluster.supervisor import Program, Supervisor
from peermoe.testing.emulator.process import LinkEmulator

_CLINICS_PER_NICENESS: Final = 100
# Leaves room below 19 for the trainer's thread.
_MAX_CLINIC_NICENESS: Final = 9


@dataclass(frozen=True)
class OpenCluster:
    cluster: ProvisionedCluster
    supervisor: Supervisor
    emulator: LinkEmulator | None


def get_copy_parent(options: ClusterOptions) -> Path:
    return options.state_directory / "rollback-copies"


def create_workload(options: ClusterOptions, genesis: NetworkCreated) -> Workload:
    spec = genesis.model
    return Workload(
        links={clinic.name: options.scale_link(clinic.link) for clinic in options.clinics},
        server_mbps=options.server_mbps * options.link_scale if options.link_mode != "unshaped" else None,
        contribution_bytes=UpdateCodec(spec, genesis.encoding).typical_size,
        default_contribution_count=spec.experts_per_round if options.train else 0,
    )


def create_report(options: ClusterOptions, genesis: NetworkCreated) -> Report:
    layout = ModelLayout(genesis.model)
    return Report(
        full_model_exchange_bytes=2 * options.clinic_count * layout.model_bytes,
        clinic_count=options.clinic_count,
        encoding=genesis.encoding,
        links=options.link_mode,
        round_results=[] if options.report_details else msgspec.UNSET,
    )


def _kill_orphaned_nodes(state_directory: Path) -> None:
    """An outside tool may have restarted a node of this cluster after the previous launcher ended."""
    pids = (
        processes.find_restarted_pid(pid_file, state_directory / "config" / f"{pid_file.stem}.toml")
        for pid_file in (state_directory / "run").glob("*.pid")
    )
    processes.kill_processes(filter(None, pids))


def _list_programs(
    options: ClusterOptions, manifest: Manifest, emulator: LinkEmulator | None
) -> list[Program]:
    clinic_names = [node.name for node in manifest.clinics if options.is_local(node.name)]
    cores = sorted(os.sched_getaffinity(0))
    is_pinned = options.pin_clinics and len(clinic_names) <= len(cores)
    clinic_cores = dict(zip(clinic_names, cores, strict=False)) if is_pinned else {}
    # A deployed coordinator has its own cores. Here it would get one share among hundreds of processes.
    clinic_niceness = min(len(clinic_names) // _CLINICS_PER_NICENESS, _MAX_CLINIC_NICENESS)
    programs = []
    for node in (node for node in manifest.nodes if options.is_local(node.name)):
        command = tuple(node.command) if options.execute_commands else ()
        niceness = clinic_niceness if node.name in clinic_names else 0
        namespace = emulator.namespaces[node.name] if emulator else None
        programs.append(Program(node, command, niceness, namespace, clinic_cores.get(node.name)))
        if namespace:
            node.command[:] = namespace.wrap_command(node.command)
    return programs


@contextmanager
def open_cluster(options: ClusterOptions) -> Iterator[OpenCluster]:
    """Starts no node, and leaves none running. It forks, so it needs one thread and no event loop."""
    with ExitStack() as resources:
        lock_state_directory(options.state_directory, resources)
        _kill_orphaned_nodes(options.state_directory)
        cluster = provision_cluster(options, resources)
        resources.callback(shutil.rmtree, get_copy_parent(options), ignore_errors=True)
        emulator = None
        if options.emulate_links:
            tunnel_address = next(
                site.tunnel_address for site in cluster.sites if options.is_local(site.name)
            )
            emulator = resources.enter_context(closing(LinkEmulator(cluster.sites, tunnel_address)))
        programs = _list_programs(options, cluster.manifest, emulator)
        yield OpenCluster(cluster, resources.enter_context(closing(Supervisor(programs))), emulator)
