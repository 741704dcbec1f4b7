"""Counts the coordinator's IP bytes with nftables, in a private table that drops nothing."""

import json
import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from ipaddress import IPv4Address
from urllib.parse import urlsplit

from peermoe.errors import InputError
from peermoe.testing.checker.client import Node

_HOOKS = ("input", "output")
# Returns the bytes of one coordinator, and those of all.
ByteCounter = Callable[[Node], tuple[int, int]]


def run_nft(*arguments: str, script: str | None = None) -> str:
    try:
        result = subprocess.run(
            ["nft", *arguments], input=script, capture_output=True, text=True, check=False
        )
    except FileNotFoundError as error:
        raise InputError("--count-bytes needs the nft command, from the package nftables") from error
    if result.returncode:
        raise InputError(f"--count-bytes needs root; nft failed: {result.stderr.strip()}")
    return result.stdout


@contextmanager
def open_byte_counter(*coordinators: Node) -> Iterator[ByteCounter]:
    """The counter has the bytes from and to the coordinators' addresses, except their APIs."""
    try:
        addresses = [IPv4Address(node.address) for node in coordinators]
    except ValueError as error:
        raise InputError(f"--count-bytes needs the coordinator's IPv4 address: {error}") from error
    table = f"peermoe_check_{os.getpid()}_{int(min(addresses))}"
    lines = [f"add table ip {table}", f"add counter ip {table} total"]
    # Priority 100 runs after the usual filter chains, so packets that a partition drops are not counted.
    lines += [f"add chain ip {table} {hook} {{ type filter hook {hook} priority 100; }}" for hook in _HOOKS]
    for index, node in enumerate(coordinators):
        api = urlsplit(node.api_url)
        api_port = api.port if api.hostname == node.address else 0  # no connection uses port 0
        # In the total, a packet between two coordinators counts once, at its receiver.
        others = "".join(f" ip daddr != {other}" for other in addresses if other != addresses[index])
        own = f"!= {api_port} counter name server{index}"
        lines += [
            f"add counter ip {table} server{index}",
            f"add rule ip {table} input ip daddr {node.address} tcp dport {own} counter name total",
            f"add rule ip {table} output ip saddr {node.address} tcp sport {own}{others} counter name total",
        ]
    run_nft("-f", "-", script="\n".join(lines))

    def count_bytes(node: Node) -> tuple[int, int]:
        objects = json.loads(run_nft("--json", "list", "counters", "table", "ip", table))["nftables"]
        counts = {item["counter"]["name"]: item["counter"]["bytes"] for item in objects if "counter" in item}
        return counts[f"server{coordinators.index(node)}"], counts["total"]

    try:
        yield count_bytes
    finally:
        run_nft("delete", "table", "ip", table)
