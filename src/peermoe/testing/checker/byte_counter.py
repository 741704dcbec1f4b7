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
def open_byte_counter(*coordinators: Node) -> Iterator[Callable[[], int]]:
    """Yield a function that returns the bytes from and to the coordinators' addresses, except their APIs."""
    try:
        nodes = {IPv4Address(node.address): node for node in coordinators}
    except ValueError as error:
        raise InputError(f"--count-bytes needs the coordinator's IPv4 address: {error}") from error
    table = f"peermoe_check_{os.getpid()}_{int(min(nodes))}_{len(coordinators)}"
    rules = {"input": "", "output": ""}
    for address, node in nodes.items():
        api = urlsplit(node.api_url)
        api_port = api.port if api.hostname == node.address else 0  # no connection uses port 0
        # A packet between two coordinators counts once, at its receiver.
        others = "".join(f" ip daddr != {other}" for other in nodes if other != address)
        rules["input"] += f" ip daddr {address} tcp dport != {api_port} counter name server;"
        rules["output"] += f" ip saddr {address}{others} tcp sport != {api_port} counter name server;"
    # Priority 100 runs after the usual filter chains, so packets that a partition drops are not counted.
    chains = (
        f"chain {hook} {{ type filter hook {hook} priority 100;{text} }}" for hook, text in rules.items()
    )
    run_nft("-f", "-", script="\n".join([f"table ip {table} {{", "counter server {}", *chains, "}"]))

    def get_byte_count() -> int:
        objects = json.loads(run_nft("--json", "list", "counter", "ip", table, "server"))["nftables"]
        return sum(item["counter"]["bytes"] for item in objects if "counter" in item)

    try:
        yield get_byte_count
    finally:
        run_nft("delete", "table", "ip", table)
