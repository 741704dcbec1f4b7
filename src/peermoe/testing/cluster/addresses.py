"""Loopback addresses and ports that no other cluster on this machine uses."""

import random
import socket
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Final, NamedTuple

from peermoe.errors import InputError

_BLOCK_LENGTH: Final = 64
_LOWEST_PORT: Final = 10240
_EPHEMERAL_RANGE_FILE: Final = Path("/proc/sys/net/ipv4/ip_local_port_range")


class NodeAddress(NamedTuple):
    """The node's API listens on 127.0.0.1:`port`, and its peer listener on `host`:`port`."""

    host: str
    port: int


def is_port_free(port: int) -> bool:
    with suppress(OSError), socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        probe.bind(("127.0.0.1", port))
        return True
    return False


def list_addresses(blocks: Sequence[int]) -> list[NodeAddress]:
    """Each block is one 127.x.y network and one range of ports."""
    return [
        NodeAddress(f"127.{64 + block // 256}.{block % 256}.{offset + 1}", block * _BLOCK_LENGTH + offset)
        for block in blocks
        for offset in range(_BLOCK_LENGTH)
    ]


def _reserve_block(block: int, reservations: ExitStack) -> bool:
    """A free port may belong to another cluster's node that is down, so the launchers also lock blocks.

    The lock is the name of an abstract socket: it has the scope of the ports, and ends with its process.
    """
    with ExitStack() as resources, suppress(OSError):
        resources.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0peermoe-address-block-{block}")
        if all(is_port_free(address.port) for address in list_addresses([block])):
            reservations.push(resources.pop_all())
            return True
    return False


def reserve_blocks(node_count: int, preferred_blocks: Sequence[int], reservations: ExitStack) -> list[int]:
    """Return enough blocks for `node_count` nodes, locked until `reservations` closes."""
    # An outgoing connection could take an ephemeral port while its node restarts.
    first_ephemeral, last_ephemeral = map(int, _EPHEMERAL_RANGE_FILE.read_text().split())
    candidates = [
        *range(_LOWEST_PORT // _BLOCK_LENGTH, first_ephemeral // _BLOCK_LENGTH),
        *range(last_ephemeral // _BLOCK_LENGTH + 1, 65536 // _BLOCK_LENGTH),
    ]
    random.shuffle(candidates)
    blocks = []
    for block in (*preferred_blocks, *candidates):
        if _reserve_block(block, reservations):
            blocks.append(block)
            if len(blocks) * _BLOCK_LENGTH >= node_count:
                return blocks
    raise InputError(
        f"{node_count} nodes need one port each, but only {len(blocks) * _BLOCK_LENGTH} are free from "
        f"{_LOWEST_PORT} upwards outside the ephemeral range {first_ephemeral}-{last_ephemeral}"
    )
