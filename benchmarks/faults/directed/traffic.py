"""P3, counted by nftables over both coordinators, from a round's opening until long before the next."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from benchmarks.faults.directed import register_schedule
from benchmarks.faults.directed.network import TIMEOUT_S
from peermoe.testing.checker.byte_counter import run_nft
from tests.support.commands import wait_until

DURATION_S = 50
# Small experts make the allowance small, so that DURATION_S is enough to exhaust it.
LONG_ROUND = {"interval_s": 3600, "row_count": 16}


@contextmanager
def open_server_counter(network):
    """Yield a function that returns the coordinators' IP bytes. A packet between the two counts once."""
    addresses = ", ".join(network.nodes[name].address for name in network.coordinator_names)
    rules = [f"ip {side} {{ {addresses} }} counter name server accept" for side in ("saddr", "daddr")]
    chain = ["chain input {", "type filter hook input priority 100", *rules, "}"]
    run_nft("-f", "-", script="\n".join(["table ip count {", "counter server {}", *chain, "}"]))

    def get_byte_count():
        objects = json.loads(run_nft("--json", "list", "counter", "ip", "count", "server"))["nftables"]
        return objects[-1]["counter"]["bytes"]

    yield get_byte_count
    run_nft("delete", "table", "ip", "count")


@contextmanager
def count_server_bytes(network, result):
    """Yield the deadline of the fault, and check the allowance after it."""
    status = network.get_status()
    with open_server_counter(network) as get_byte_count:
        yield time.monotonic() + DURATION_S
        # The meter has the round itself, which closed before the counter existed.
        byte_count = status["server_bytes"] + get_byte_count()
    result["server_share"] = share = round(byte_count / status["full_model_exchange_bytes"], 4)
    network.expect(share < 0.1, f"P3: {byte_count} server bytes are {share:.1%} of a full-model exchange")


@register_schedule(**LONG_ROUND)
def reset_peers_under_retries(network):
    """Peers answer with TCP resets, while clients retry reads that need a download, and saves."""
    result, readers = {}, [*network.outbound_names, network.inbound_names[-1]]

    def retry_requests(clinic, deadline):
        tracer = network.create_tracer(17, network.get_head(17))
        while time.monotonic() < deadline:
            network.call_node(clinic, "GET", "/v1/experts/0?min_version=1", timeout_s=0.3)
            network.call_node(clinic, "GET", "/v1/experts/1?min_version=99", timeout_s=0.3)
            network.submit_tracer(tracer, clinic, 0.3)

    with (
        count_server_bytes(network, result) as deadline,
        network.block_packets(network.clinic_names, network.inbound_names, "reject with tcp reset"),
        ThreadPoolExecutor(16) as pool,
    ):
        network.wipe_nodes(*readers)
        list(pool.map(retry_requests, 2 * network.clinic_names, [deadline] * 16))
    return result


@register_schedule(**LONG_ROUND)
def reset_coordinator_connections(network):
    """A middlebox resets the coordinators' connections after their first kilobytes."""
    result = {}
    verdict = "ct bytes > 4000 reject with tcp reset"
    with (
        count_server_bytes(network, result) as deadline,
        network.block_packets(network.clinic_names, network.coordinator_names, verdict),
    ):
        time.sleep(deadline - time.monotonic())
    return result


def restart_in_loop(network, list_victims, restart_nodes):
    result = {"restart_count": 0}
    with count_server_bytes(network, result) as deadline:
        while time.monotonic() < deadline:
            restart_nodes(*(victims := list_victims(result["restart_count"])))
            wait_until(
                lambda victims=victims: network.call_node(victims[-1], "GET", "/v1/status")[0], TIMEOUT_S
            )
            time.sleep(1)
            result["restart_count"] += 1
    return result


@register_schedule(**LONG_ROUND)
def wipe_coordinators_in_loop(network):
    """The two coordinators lose their disks alternately, so each takeover copies the ledger."""
    return restart_in_loop(network, lambda index: [network.coordinator_names[index % 2]], network.wipe_nodes)


@register_schedule(**LONG_ROUND)
def wipe_standby_in_loop(network):
    """The standby has no state at any start, and follows the active coordinator each time."""
    name = network.get_standby_name()
    return restart_in_loop(network, lambda _: [name], network.wipe_nodes)


@register_schedule(**LONG_ROUND)
def measure_empty_starts(network):
    """An empty disk has no dial debt, so nothing bounds these starts. This only measures their cost."""
    names, repeat_count = [*network.outbound_names, network.witness_host_names[0]], 6
    with open_server_counter(network) as get_byte_count:
        for _ in range(repeat_count):
            network.wipe_nodes(*names)
            network.wait_for_catch_up(*names)
        return {"bytes_per_start": get_byte_count() // (repeat_count * len(names))}


@register_schedule(**LONG_ROUND)
def restart_clinics_in_loop(network):
    """Every clinic and witness restarts in a loop, and keeps its disk."""

    def restart_nodes(*names):
        network.kill_nodes(*names)
        network.start_nodes(*names)

    return restart_in_loop(network, lambda _: network.clinic_names, restart_nodes)
