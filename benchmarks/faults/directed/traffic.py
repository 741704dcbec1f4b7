"""P3, counted by nftables over both coordinators, from a round's opening until long before the next."""

import json
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path

from benchmarks.faults.directed import model, register_schedule
from benchmarks.faults.directed.network import TIMEOUT_S
from peermoe.ledger.batch import count_batch_bytes
from peermoe.ledger.log import BatchLog
from peermoe.ledger.witness import DATABASE_NAME
from peermoe.testing.checker.byte_counter import run_nft
from tests.support.commands import wait_until
from tests.support.damage import fail_writes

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


def run_round(network, round_number):
    """It polls the logs, because ledger reads would use up a small network's spare tokens."""
    network.call_coordinator("POST", f"/v1/rounds?round={round_number}")
    message = f"round {round_number} closed"
    wait_until(
        lambda: any(message in network.read_log(name) for name in network.coordinator_names), TIMEOUT_S
    )


@contextmanager
def count_server_bytes(network, result, round_count=0):
    """Run `round_count` more rounds, yield the deadline of the fault, and check the last round's bytes."""
    earlier_bytes = 0
    for round_number in range(2, 2 + round_count):
        earlier_bytes = network.get_status()["server_bytes"]
        network.call_coordinator("POST", f"/v1/rounds?round={round_number}")
        wait_until(partial(network.list_records, "round_closed", round=round_number), TIMEOUT_S)
    status = network.get_status()
    with open_server_counter(network) as get_byte_count:
        yield time.monotonic() + DURATION_S
        # The meter has the round itself, which closed before the counter existed.
        byte_count = status["server_bytes"] - earlier_bytes + get_byte_count()
    result["server_share"] = share = round(byte_count / status["full_model_exchange_bytes"], 4)
    network.check_condition(
        share < 0.1, f"P3: {byte_count} server bytes are {share:.1%} of a full-model exchange"
    )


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


def restart_in_loop(network, list_fault_targets, restart_nodes, round_count=0):
    result = {"restart_count": 0}
    with count_server_bytes(network, result, round_count) as deadline:
        while time.monotonic() < deadline:
            restart_nodes(*(targets := list_fault_targets(result["restart_count"])))
            wait_until(
                lambda targets=targets: network.call_node(targets[-1], "GET", "/v1/status")[0], TIMEOUT_S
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
def wipe_clinics_in_loop(network):
    """Outbound clinics and one witness host restart with empty disks."""
    names = [*network.outbound_names, network.witness_host_names[0]]
    return restart_in_loop(network, lambda _: names, partial(wipe_clinics, network))


def restart_with_disks(network, *names):
    network.kill_nodes(*names)
    network.start_nodes(*names)


def wipe_clinics(network, *names):
    network.replace_disks(dict.fromkeys(names))
    network.start_nodes(*names)


@register_schedule(**LONG_ROUND)
def restart_clinics_in_loop(network):
    """Every clinic and witness restarts in a loop, and keeps its disk."""
    return restart_in_loop(network, lambda _: network.clinic_names, partial(restart_with_disks, network))


@register_schedule(**LONG_ROUND)
def restart_all_nodes_in_loop(network):
    """Both coordinators restart together with the clinics, so no process remembers the reconnections."""
    names = [*network.coordinator_names, *network.clinic_names]
    return restart_in_loop(network, lambda _: names, partial(restart_with_disks, network))


@register_schedule(**LONG_ROUND)
def wipe_witness_host_in_loop(network):
    """One witness needs the batches of 12 rounds at each start."""
    return restart_in_loop(
        network, lambda _: network.witness_host_names[:1], partial(wipe_clinics, network), 12
    )


@register_schedule(interval_s=3600)
def rejoin_after_witness_host_loop(network):
    """Another clinic can still rejoin. With LONG_ROUND's experts, its own handshake would take minutes."""
    result = wipe_witness_host_in_loop(network)
    restart_with_disks(network, network.outbound_names[0])
    network.wait_for_catch_up(network.outbound_names[0])
    return result


@register_schedule(**LONG_ROUND)
def fail_witness_writes(network):
    """One witness cannot store the batches of 24 rounds, while the network waits for the next round."""
    result = {}
    with (
        fail_writes(network.get_pid(network.witness_host_names[0])),
        count_server_bytes(network, result, 24) as deadline,
    ):
        time.sleep(deadline - time.monotonic())
    return result


def submit_to_further_experts(network):
    """Their versions enlarge the ledger's snapshot and the holders' reports."""
    experts = range(len(model.TRAINED_EXPERTS), model.EXPERT_COUNT)
    for name in network.inbound_names:
        expert = experts[len(network.tracers) % len(experts)]
        network.submit_tracer(network.create_tracer(expert, network.get_head(expert)), name)


def count_recovery_bytes(network):
    path = Path(network.nodes[network.witness_host_names[0]].state_directory, DATABASE_NAME)
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as database:
        log = BatchLog(database)
        return count_batch_bytes(log.read_batches(log.get_position().snapshot_index, 1 << 30))


@register_schedule(interval_s=60, row_count=10)
def grow_ledger_of_a_small_model(network):
    """Rounds wait for tokens once the ledger's snapshots are large, and still train every expert."""
    allowance_bytes, result = network.get_status()["allowance_bytes"], {}
    for round_number in range(2, 40):
        submit_to_further_experts(network)
        started_at = time.monotonic()
        with open_server_counter(network) as get_byte_count:
            run_round(network, round_number)
            result["server_bytes"] = byte_count = get_byte_count()
        assert byte_count < allowance_bytes * max((time.monotonic() - started_at) / 60, 1), (
            f"P3: {byte_count}"
        )
    records = wait_until(partial(network.list_records, "version_committed", round=round_number), TIMEOUT_S)
    assert {record["expert"] for record in records} >= set(model.TRAINED_EXPERTS)
    return result


@register_schedule(interval_s=60, row_count=32, arguments=("--round-deadline", 10))
def wipe_coordinator_until_recovery_waits(network):
    """Repeated long recoveries wait for tokens, and the ledger is then complete."""
    name, period_s = network.get_active_name(), 60

    def is_active():
        return network.call_node(name, "GET", "/v1/status?confirm=false", timeout_s=2)[0] == 200

    network.stop_load()
    while count_recovery_bytes(network) < 11_000 * len(network.clinic_names):
        submit_to_further_experts(network)
        run_round(network, network.get_status()["round"] + 1)
    network.pause_training()
    expected, wipe_count = network.list_records("version_committed"), 0
    last_round = network.get_status()["round"]
    network.kill_nodes(network.get_standby_name())
    started_at, delay_s, wait_count = time.monotonic(), 0.0, 0
    with open_server_counter(network) as get_byte_count:
        # Two waits show that a recovery also completes without any stored tokens.
        while wipe_count < 10 and wait_count < 2:
            network.wipe_nodes(name)
            wipe_count, wiped_at = wipe_count + 1, time.monotonic()
            wait_until(is_active, period_s + TIMEOUT_S, "the recovery")
            delay_s = max(delay_s, time.monotonic() - wiped_at)
            wait_count += time.monotonic() - wiped_at > 10
            assert wipe_count > 1 or not wait_count, "the first recovery waited"
        assert wait_count, f"none of {wipe_count} recoveries waited"
        byte_count, period_count = get_byte_count(), max((time.monotonic() - started_at) / period_s, 1)
    assert byte_count < period_count * network.get_status()["allowance_bytes"], (
        f"P3: {byte_count} server bytes"
    )
    # The history's copy can take the tokens of several rounds.
    network.resume_training()
    for round_number in range(last_round + 1, last_round + 5):
        run_round(network, round_number)
    network.records = []
    versions = network.list_records("version_committed")
    assert [version for version in versions if version["round"] <= last_round] == expected
    merged_ids = [
        entry["contribution_id"]
        for version in versions
        if version["expert"] != "shared"
        for entry in version["contributions"]
    ]
    assert len(merged_ids) == len(set(merged_ids)), "a contribution was merged twice"
    return {"wipe_count": wipe_count, "delay_s": delay_s}
