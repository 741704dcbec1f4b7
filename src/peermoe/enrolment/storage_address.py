"""Keeps storage peers off the coordinators' machines, which must never carry an expert's bytes."""

import ipaddress
import socket

from peermoe.config import ClinicConfig, split_address
from peermoe.errors import InputError


def _resolve_host(address: str) -> set[str]:
    """Return the host's name and IP addresses. A standby's name may not resolve yet."""
    host = split_address(address)[0].casefold().rstrip(".")
    try:
        entries = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError):
        return {host}
    addresses = (ipaddress.ip_address(entry[4][0]) for entry in entries)
    return {host, *(str(getattr(item, "ipv4_mapped", None) or item) for item in addresses)}


def check_storage_peer(config: ClinicConfig) -> None:
    """Raise InputError if `config` is a storage peer's, and has notes or no address of its own."""
    if config.role != "storage":
        return
    if config.data_directory:
        raise InputError(f"a storage peer reads no notes; omit --data, which is {config.data_directory}")
    if not config.listen_address:
        raise InputError("a storage peer must accept connections; give its HOST:PORT in --address")
    for own in {config.listen_address, config.advertised_address or config.listen_address}:
        for other in config.coordinator_addresses:
            if _resolve_host(own) & _resolve_host(other):
                raise InputError(
                    f"the storage peer's address {own} is on the host of the coordinator at {other}, which "
                    "must never carry expert bytes; use another machine"
                )
