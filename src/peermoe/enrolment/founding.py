"""Creates a network offline: its authority, genesis record and coordinator configuration."""

import secrets
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Final

import msgspec

from peermoe.config import (
    ApiConfig,
    CoordinatorConfig,
    Credentials,
    EnrolmentConfig,
    LinkConfig,
    RoundConfig,
    format_address,
)
from peermoe.enrolment.authority import COORDINATOR_NAME, create_authority
from peermoe.enrolment.config_file import check_config, write_config
from peermoe.enrolment.genesis import ModelSettings, create_genesis, list_witness_names, write_genesis
from peermoe.enrolment.restoration import create_restored_genesis
from peermoe.errors import InputError
from peermoe.ledger.records import PLACEHOLDER_PREFIX, NetworkCreated
from peermoe.storage.files import replace_file
from peermoe.transport.tls import COORDINATOR_ROLE

COORDINATOR_CONFIG_NAME: Final = "coordinator.toml"


def create_credentials(directory: Path, stem: str) -> Credentials:
    return Credentials(
        ca_file=directory / "ca.crt",
        certificate_file=directory / f"{stem}.crt",
        key_file=directory / f"{stem}.key",
    )


def write_api_token(path: Path) -> None:
    replace_file(path, secrets.token_hex(24).encode())


@dataclass(frozen=True, kw_only=True)
class NetworkOptions:
    name: str
    # The coordinator, then its standbys, as clinics dial them.
    hosts: Sequence[str]
    listen_host: str
    port: int
    enrolment_port: int
    api_port: int
    witness_count: int
    certificate_lifetime_days: float
    server_mbps: float
    rounds: RoundConfig
    settings: ModelSettings
    # An exported model that becomes version 0.
    export_file: Path | None = None


def _create_config(directory: Path, options: NetworkOptions) -> CoordinatorConfig:
    return CoordinatorConfig(
        state_directory=directory / "state",
        genesis_file=directory / "genesis.json",
        credentials=create_credentials(directory, COORDINATOR_NAME),
        api=ApiConfig(port=options.api_port, token_file=directory / "api.token"),
        link=LinkConfig(uplink_mbps=options.server_mbps, downlink_mbps=options.server_mbps),
        listen_address=format_address(options.listen_host, options.port),
        rounds=options.rounds,
        enrolment=EnrolmentConfig(
            listen_address=format_address(options.listen_host, options.enrolment_port),
            ca_key_file=directory / "ca.key",
            certificate_lifetime_days=options.certificate_lifetime_days,
            coordinator_addresses=[format_address(host, options.port) for host in options.hosts],
            enrolment_addresses=[format_address(host, options.enrolment_port) for host in options.hosts],
        ),
    )


def initialise_network(
    directory: Path, options: NetworkOptions, check_genesis: Callable[[NetworkCreated], None]
) -> Path:
    """Return the coordinator's configuration file, which is written last."""
    config_file = directory / COORDINATOR_CONFIG_NAME
    config = _create_config(directory, options)
    check_config(config)
    assert config.enrolment
    for path in (config_file, config.enrolment.ca_key_file, config.credentials.ca_file):
        if path.exists():
            raise InputError(f"{path} exists, and `init` never replaces a network; name a new --directory")
    # Everything that can refuse the settings runs before the first file is written.
    network = f"{options.name}-{secrets.token_hex(4)}"
    if options.export_file:
        genesis = create_restored_genesis(network, options.export_file, options.settings)
    else:
        genesis = create_genesis(network, options.settings, {})
    check_genesis(genesis)

    authority = create_authority(config.credentials.ca_file, config.enrolment.ca_key_file)
    lifetime_days = options.certificate_lifetime_days
    authority.issue_credentials(COORDINATOR_NAME, COORDINATOR_ROLE, config.credentials, lifetime_days)
    # Each witness makes its key on site, and the ledger enrols it.
    witnesses = {
        name: PLACEHOLDER_PREFIX + secrets.token_hex(16) for name in list_witness_names(options.witness_count)
    }
    write_genesis(config.genesis_file, msgspec.structs.replace(genesis, witnesses=witnesses))
    write_api_token(config.api.token_file)
    # Otherwise an early `invite` as root would create it for root alone.
    config.state_directory.mkdir(mode=0o700, exist_ok=True)
    write_config(config_file, config)
    return config_file
