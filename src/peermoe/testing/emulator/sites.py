"""What the emulator is asked to build."""

from dataclasses import dataclass
from ipaddress import IPv4Address
from typing import Final

# These addresses exist only inside the emulator's namespaces, which have no route to any other network.
_FIRST_ADDRESS: Final = IPv4Address("10.128.0.1")

SocketAddress = tuple[str, int]


@dataclass(frozen=True, kw_only=True)
class Site:
    """One network namespace and its access link."""

    name: str
    address: str
    uplink_mbps: float
    downlink_mbps: float
    # Added to every packet that the site sends, so a round trip takes the sum of two sites' delays.
    delay_ms: float
    # Connections to this address outside reach the same port of 127.0.0.1 inside, without using the link.
    api_address: SocketAddress | None = None
    # The UDP address of the emulator that runs this site, if the network spans several machines.
    tunnel_address: SocketAddress | None = None


def get_site_address(index: int) -> str:
    return str(_FIRST_ADDRESS + index)
