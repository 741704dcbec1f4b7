"""Checks a cluster's input, and writes every node's credentials and configuration."""

import fcntl
import random
import secrets
import sys
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Final

import msgspec
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePublicKey

from peermoe.config import ApiConfig, ClinicConfig, CoordinatorConfig, LinkConfig, RoundConfig
from peermoe.data.links import Link
from peermoe.enrolment.authority import (
    AUTHORITY_LIFETIME_DAYS,
    COORDINATOR_NAME,
    load_authority,
    load_certificate,
    write_certificate,
)
from peermoe.enrolment.config_file import write_config
from peermoe.enrolment.genesis import ModelSettings, compute_update_layout
from peermoe.errors import InputError
from peermoe.ledger.records import NetworkCreated
from peermoe.matching import create_matcher
from peermoe.protocol.byte_limits import check_model_size
from peermoe.runtime.child import open_prefork_executor
from peermoe.storage.files import read_file
from peermoe.testing.cluster import addresses, network
from peermoe.testing.cluster.manifest import MANIFEST_NAME, Manifest, Node
from peermoe.testing.cluster.options import ClinicInput, ClusterOptions, check_clinics
from peermoe.testing.cluster.schedule import Fault, resolve_targets
from peermoe.testing.emulator.sites import Site, get_site_address
from peermoe.transport.tls import CLINIC_ROLE, COORDINATOR_ROLE

_LOCK_NAME: Final = "launcher.lock"
# The supervisor of a killed launcher holds the lock until its nodes are gone.
_LOCK_TIMEOUT_S: Final = 3.0
# Each file costs two fsyncs, which overlap well.
_WRITER_COUNT: Final = 16


@dataclass(frozen=True)
class ProvisionedCluster:
    manifest: Manifest
    genesis: NetworkCreated
    faults: list[Fault]
    seed: int
    # Empty unless the links are emulated.
    sites: list[Site]


class _NodeWriter:
    def __init__(
        self, options: ClusterOptions, files: network.NetworkFiles, stored: network.StoredNetwork
    ) -> None:
        self._options = options
        self._files = files
        self._stored = stored
        self._domains = options.map_domains()
        self._vocabulary = network.write_vocabulary_override(files, stored.settings)
        self._authority = load_authority(files.ca_file, files.ca_key_file)
        names = [COORDINATOR_NAME, *(clinic.name for clinic in options.clinics), *options.standby_names]
        self._addresses = dict(zip(names, addresses.list_addresses(stored.address_blocks), strict=False))
        if options.emulate_links:
            for index, name in enumerate(names):
                port = options.machines.first_port + index if options.machines else self._addresses[name].port
                self._addresses[name] = addresses.NodeAddress(get_site_address(index), port)
        self.sites: dict[str, Site] = {}

    def write_coordinator(self, name: str, rounds: RoundConfig, api_port: int | None = None) -> Node:
        link = Link(self._options.server_mbps, self._options.server_mbps, inbound=True)
        fields = self._create_common_fields(name, link, api_port)
        return self._write_node(name, COORDINATOR_ROLE, CoordinatorConfig(**fields, rounds=rounds))

    def write_clinic(self, clinic: ClinicInput) -> Node:
        witness = self._stored.witness_hosts.get(clinic.name)
        config = ClinicConfig(
            **self._create_common_fields(clinic.name, clinic.link),
            coordinator_addresses=[
                self._format_peer_address(name) for name in (COORDINATOR_NAME, *self._options.standby_names)
            ],
            round_interval_s=self._options.rounds.interval_s,
            round_deadline_s=self._options.rounds.deadline_s,
            source_host=None if self._options.emulate_links else self._addresses[clinic.name].host,
            data_directory=clinic.data_directory,
            notes=self._options.note_format,
            train=self._options.train,
            model_factory=self._stored.settings.factory,
            vocabulary=self._vocabulary,
            disk_limit_mb=self._options.disk_limit_mb,
            domain=clinic.link.domain,
            role=clinic.link.role,
            witness=self._files.get_credentials(witness) if witness else None,
        )
        return self._write_node(clinic.name, CLINIC_ROLE, config)

    def _format_peer_address(self, name: str) -> str:
        return f"{self._addresses[name].host}:{self._addresses[name].port}"

    def _create_common_fields(self, name: str, link: Link, api_port: int | None = None) -> dict[str, Any]:
        options, scaled = self._options, self._options.scale_link(link)
        # Both ends delay what they send, so each adds half of a round trip.
        generator = random.Random(f"latency/{self._stored.settings.seed}/{name}")
        delay_ms = generator.uniform(*options.round_trip_range_ms) / 2
        api_port, host = api_port or self._addresses[name].port, options.get_host(name)
        if options.emulate_links:
            self.sites[name] = Site(
                name=name,
                address=self._addresses[name].host,
                uplink_mbps=scaled.uplink_mbps,
                downlink_mbps=scaled.downlink_mbps,
                delay_ms=delay_ms,
                api_address=(host, api_port),
                tunnel_address=(host, options.machines.first_port) if options.machines else None,
            )
        return {
            "state_directory": options.state_directory / "nodes" / name,
            "genesis_file": self._files.genesis_file,
            "credentials": self._files.get_credentials(name),
            "api": ApiConfig(port=api_port, token_file=self._files.token_file),
            "link": LinkConfig(uplink_mbps=scaled.uplink_mbps, downlink_mbps=scaled.downlink_mbps),
            "pid_file": options.state_directory / "run" / f"{name}.pid",
            "fault_injection": True,
            "listen_address": self._format_peer_address(name) if link.inbound else None,
        }

    def _write_node(self, name: str, role: str, config: CoordinatorConfig | ClinicConfig) -> Node:
        config_file = self._options.state_directory / "config" / f"{name}.toml"
        if self._options.is_local(name):
            if not config.credentials.certificate_file.exists():
                self._authority.issue_credentials(name, role, config.credentials, AUTHORITY_LIFETIME_DAYS)
            elif role == CLINIC_ROLE:
                # All nodes start at once, with no tokens but those that the limiter gives a new certificate.
                key = load_certificate(config.credentials.certificate_file).public_key()
                assert isinstance(key, EllipticCurvePublicKey)
                certificate = self._authority.issue_certificate(name, role, key, AUTHORITY_LIFETIME_DAYS)
                write_certificate(config.credentials.certificate_file, certificate)
            write_config(config_file, config)
            config.state_directory.mkdir(exist_ok=True)
        return Node(
            name=name,
            api_url=f"http://{self._options.get_host(name)}:{config.api.port}",
            address=self._addresses[name].host,
            pid_file=str(config.pid_file),
            state_directory=str(config.state_directory),
            command=[sys.executable, "-m", "peermoe", role, "run", "--config", str(config_file)],
            config_file=str(config_file),
            log_file=str(self._options.state_directory / "logs" / f"{name}.log"),
            inbound=config.listen_address is not None,
            witness=self._stored.witness_hosts.get(name),
            domain=self._domains.get(name),
            role=config.role if isinstance(config, ClinicConfig) else COORDINATOR_ROLE,
        )


def lock_state_directory(state_directory: Path, resources: ExitStack) -> None:
    """Create the directory if needed, and exclude other launchers until `resources` closes."""
    try:
        state_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock_file = resources.enter_context((state_directory / _LOCK_NAME).open("w"))
        for name in ("nodes", "run", "logs"):
            (state_directory / name).mkdir(exist_ok=True)
    except OSError as error:
        raise InputError(f"cannot use {state_directory} as the state directory: {error.strerror}") from error
    deadline = time.monotonic() + _LOCK_TIMEOUT_S
    while True:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            break
        except BlockingIOError:
            if time.monotonic() > deadline:
                raise InputError(f"another `cluster up` is running on {state_directory}") from None
            time.sleep(0.05)
    (state_directory / MANIFEST_NAME).unlink(missing_ok=True)


def provision_cluster(options: ClusterOptions, resources: ExitStack) -> ProvisionedCluster:
    """A refused start changes neither an existing network nor its nodes' state."""
    files = network.NetworkFiles(options.state_directory / "network")
    stored = network.load_network(files)
    settings = msgspec.structs.replace(
        stored.settings if stored else ModelSettings(), **options.model_overrides
    )
    if stored:
        network.check_resumption(files, stored, settings, options)
    elif options.text_columns or options.declarations:
        settings = msgspec.structs.replace(settings, columns=network.declare_cluster_columns(options))
    spec = network.load_newest_genesis(files).model if stored else settings.create_spec()
    if options.rounds.matching is not None:
        create_matcher(options.rounds.matching, spec)
    check_clinics(options, spec)
    names = [clinic.name for clinic in options.clinics]
    faults = resolve_targets(
        options.faults, names, settings.seed, options.standby_names, options.map_domains()
    )
    if (port := options.coordinator_api_port) and not addresses.is_port_free(port):
        raise InputError(f"cannot listen on --api-port {port}: the port is in use or not permitted")

    is_new_network = stored is None
    stored = stored or network.create_network(files, settings, options)
    genesis = network.load_newest_genesis(files)
    rounds = msgspec.structs.replace(
        options.rounds, run=secrets.token_hex(4), minimum_clinics=options.clinic_count
    )
    if is_new_network:
        check_model_size(genesis, options.clinic_count, rounds, compute_update_layout(genesis.model))
    stored.settings = settings
    stored.address_blocks = addresses.reserve_blocks(
        len(options.clinics) + 1 + options.standby_count, stored.address_blocks, resources
    )
    network.store_network(files, stored)

    writer = _NodeWriter(options, files, stored)
    with open_prefork_executor(_WRITER_COUNT) as executor:
        clinics = list(executor.map(writer.write_clinic, options.clinics))
    token = read_file(files.token_file).decode()
    manifest = Manifest(
        token=token,
        coordinator=writer.write_coordinator(COORDINATOR_NAME, rounds, options.coordinator_api_port),
        standbys=[writer.write_coordinator(name, rounds) for name in options.standby_names],
        clinics=clinics,
    )
    return ProvisionedCluster(manifest, genesis, faults, settings.seed, list(writer.sites.values()))
