"""The bundle that every machine of a run gets: the plan, and the network's keys and genesis record."""

import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from dataclasses import replace
from itertools import cycle
from pathlib import Path
from typing import Final

import msgspec

from benchmarks.speed.presets import Preset
from benchmarks.speed.real_notes import copy_rows, load_rows
from peermoe.cli.options import parse_model_overrides
from peermoe.config import RoundConfig
from peermoe.data.links import Link, assign_links
from peermoe.errors import InputError
from peermoe.storage.files import read_file, replace_file
from peermoe.testing.cluster.options import ClinicInput, ClusterOptions, Machines
from peermoe.testing.cluster.provision import lock_state_directory, provision_cluster

LOCAL_HOST: Final = "127.0.0.1"
RELEASE_NAME: Final = "release"
_DOMAINS: Final = ("north", "south", "west")
_PLAN_NAME: Final = "plan.json"
# Runs under the old release, whose initial weights and record format may differ from the working tree's.
_RELEASE_GENESIS_SCRIPT: Final = """
import json, pathlib, sys
from peermoe.enrolment.genesis import ModelSettings, create_genesis, write_genesis
current = json.loads(pathlib.Path(sys.argv[1]).read_text())
genesis = create_genesis(current["network"], ModelSettings(**json.loads(sys.argv[2])), current["witnesses"])
write_genesis(pathlib.Path("genesis.json"), genesis)
"""


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    preset: Preset
    seed: int
    # The origin of the pause schedule, in Unix time.
    created_at: float
    # The coordinator's host, then the clinics' hosts. Empty for a run on one machine.
    hosts: list[str]
    first_port: int
    # False for a release without `peermoe round open`, whose rounds follow `preset.release_interval_s`.
    has_round_command: bool = True

    @property
    def server_host(self) -> str:
        return self.hosts[0] if self.hosts else LOCAL_HOST

    def list_links(self) -> dict[str, Link]:
        links = assign_links(self.preset.link_profile, self.preset.clinic_count, self.seed)
        # Each domain has a third of each tier. An earlier release has no domains.
        ranked = sorted(
            range(len(links)), key=lambda index: (-links[index].uplink_mbps, not links[index].inbound)
        )
        domains = {} if self.preset.release else dict(zip(ranked, cycle(_DOMAINS)))
        return {
            f"clinic-{index:04d}": replace(
                link, inbound=link.inbound and not self.preset.storage_peer_count, domain=domains.get(index)
            )
            for index, link in enumerate(links)
        }

    def list_storage_links(self) -> dict[str, Link]:
        numbered = zip(range(self.preset.storage_peer_count), cycle(_DOMAINS))
        return {f"storage-{index}": Link(1000, 1000, True, domain, "storage") for index, domain in numbered}

    def place_clinics(self) -> dict[str, str]:
        """Round-robin in order of link rate, which spreads every tier, and so the witnesses, evenly."""
        links = self.list_links() | self.list_storage_links()
        ranked = sorted(links, key=lambda name: (-links[name].uplink_mbps, not links[name].inbound))
        return dict(zip(ranked, cycle(self.hosts[1:] or [LOCAL_HOST])))

    def find_large_hospital(self) -> str:
        links = self.list_links()
        return max(reversed(links), key=lambda name: links[name].uplink_mbps)

    def find_bulk_clinic(self) -> str:
        """Return the clinic of the `bulk-notes` fault. It is inbound, so that others depend on it."""
        links = self.list_links()
        return max(links, key=lambda name: links[name].inbound)

    def create_options(self, host: str | None, state_directory: Path) -> ClusterOptions:
        """`host` is None to describe the cluster without running any of it."""
        preset, placement = self.preset, self.place_clinics()
        is_emulated = preset.link_scale is not None
        machines = Machines(
            server_host=self.server_host, clinic_hosts=placement, local_host=host, first_port=self.first_port
        )
        return ClusterOptions(
            state_directory=state_directory,
            clinics=[
                ClinicInput(name, link, state_directory / "data" / name if placement[name] == host else None)
                for name, link in self.list_links().items()
            ]
            + [ClinicInput(name, link) for name, link in self.list_storage_links().items()],
            model_overrides=parse_model_overrides(
                preset.model,
                preset.model_options,
                preset.labels,
                preset.expert_size,
                preset.encoding,
                self.seed,
            ),
            rounds=RoundConfig()
            if self.has_round_command
            else RoundConfig(interval_s=preset.release_interval_s),
            standby_count=1 if preset.role_faults else 0,
            emulate_links=is_emulated,
            link_scale=preset.link_scale or 1,
            round_trip_range_ms=(20, 80) if is_emulated else (0, 0),
            machines=machines if self.hosts or host is None else None,
            execute_commands=is_emulated or bool(preset.release),
            pin_clinics=bool(self.hosts),
        )


def _extract_release(plan: Plan, options: ClusterOptions) -> None:
    directory = options.state_directory / RELEASE_NAME
    if Path(release := str(plan.preset.release)).is_dir():
        shutil.copytree(Path(release, "src"), directory)
    else:
        directory.mkdir()
        archive = subprocess.check_output(["git", "archive", f"{release}:src"])
        subprocess.run(["tar", "-x"], input=archive, cwd=directory, check=True)
    arguments = [
        options.state_directory / "network" / "genesis.json",
        msgspec.json.encode(options.model_overrides),
    ]
    subprocess.run([sys.executable, "-c", _RELEASE_GENESIS_SCRIPT, *arguments], cwd=directory, check=True)


def write_bundle(
    directory: Path,
    name: str,
    preset: Preset,
    seed: int,
    hosts: list[str],
    first_port: int,
    notes: Path | None,
) -> Plan:
    if directory.exists():
        raise InputError(f"the bundle {directory} exists; expected a new directory")
    if hosts and (len(hosts) < 2 or len(hosts) > preset.clinic_count + 1 or preset.link_scale is None):
        raise InputError(
            "--hosts needs emulated links, the coordinator's host, and at most one host per clinic"
        )
    if notes:
        directory.mkdir(mode=0o700, parents=True)
        copy_rows(notes, directory)
        labels = sorted({label for _, label in load_rows(directory)})
        preset = msgspec.structs.replace(preset, labels=",".join(labels))
    plan = Plan(
        name=name, preset=preset, seed=seed, created_at=time.time(), hosts=hosts, first_port=first_port
    )
    options = plan.create_options(None, directory)
    with ExitStack() as resources:
        lock_state_directory(directory, resources)
        provision_cluster(options, resources)
    if preset.release:
        _extract_release(plan, options)
        command = [sys.executable, "-m", "peermoe", "round", "open", "--help"]
        result = subprocess.run(command, cwd=directory / RELEASE_NAME, capture_output=True, check=False)
        plan = msgspec.structs.replace(plan, has_round_command=result.returncode == 0)
        if not plan.has_round_command and (preset.idle_gap_s or preset.role_faults):
            raise InputError(f"faults and --idle-gap need `peermoe round open`, which {preset.release} lacks")
    replace_file(directory / _PLAN_NAME, msgspec.json.encode(plan))
    return plan


def load_plan(bundle_directory: Path) -> Plan:
    return msgspec.json.decode(read_file(bundle_directory / _PLAN_NAME), type=Plan)
