"""Roots, holders and the coordinator fail in the middle of low-rank merges."""

import signal
import statistics
import time
from contextlib import suppress

from benchmarks.faults.directed import register_schedule
from benchmarks.faults.directed.disks import WITNESS_GAP_S, wipe_in_turn
from benchmarks.faults.directed.network import TIMEOUT_S
from peermoe.testing.cluster import processes

# A former holder that has not reached its crash point after this many merges has lost its role.
_REPLACEMENT_MERGE_COUNT = 4


def arm_crash_point(network, name, point):
    # A clinic that has just been restarted can still be listed as a holder before its API listens.
    network.wait_for_ready(name)
    # The node can reach the point before it has sent its answer.
    with suppress(ConnectionResetError):
        network.arm_crash(name, point)


def crash_at_point(network, name, point):
    arm_crash_point(network, name, point)
    with network.open_rounds():
        network.wait_for_exit(name, TIMEOUT_S)


def crash_head_holder(network, expert, point):
    """Return the holder that has crashed at `point`. Placement can replace the first choice in any round."""
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        name = network.get_head(expert)["holders"][0]
        arm_crash_point(network, name, point)
        version_limit = network.get_head(expert)["version"] + _REPLACEMENT_MERGE_COUNT
        with network.open_rounds():
            while processes.wait_for_exit([network.get_pid(name)], 1):
                head = network.get_head(expert)
                assert time.monotonic() < deadline, f"{name} has not reached {point}; the head is {head}"
                if name not in head["holders"] and head["version"] >= version_limit:
                    break
            else:
                return name
        # Only a restart disarms the point.
        network.restart_node(name)
        network.wait_for_catch_up(name)


@register_schedule()
def crash_roots_and_holders(network):
    """A holder of the head crashes at each step, and stays down for a round."""
    for point in (
        "root.before_fsync",
        "root.after_fsync",
        "root.after_report",
        "holder.after_report",
        "receiver.after_apply",
    ):
        name = crash_head_holder(network, 0, point)
        network.wait_for_rounds(1)
        network.start_nodes(name)
        network.wait_for_catch_up(name)


@register_schedule()
def wipe_root_after_its_report(network):
    """A root reports a merge and loses its disk. After the repair, so does the other root."""
    for _ in range(2):
        name = crash_head_holder(network, 0, "root.after_report")
        network.wipe_nodes(name)
        network.wait_for_catch_up(name)
        network.wait_for_repair()
        time.sleep(WITNESS_GAP_S)


@register_schedule()
def crash_coordinator_in_merges(network):
    """The standby continues a merge whose plan or commit the coordinator had sent."""
    for point in ("after_plan", "before_version_commit", "after_version_commit", "after_round_opened"):
        name = network.get_active_name()
        crash_at_point(network, name, f"coordinator.{point}")
        network.wipe_nodes(name)
        network.wait_for_rounds(2)


@register_schedule()
def pause_roots_across_rounds(network):
    """A root wakes with a plan that is rounds old; then both holders of the head pause together."""
    for delay_s in (0.05, 0.15, 0.3):
        name = network.get_head(0)["holders"][0]
        network.wait_for_rounds(1)
        time.sleep(delay_s)
        with network.pause_nodes(name):
            network.wait_for_rounds(2)
    with network.pause_nodes(*network.get_head(0)["holders"]):
        network.wait_for_rounds(2)


@register_schedule()
def isolate_root_from_peers(network):
    """A root that answers the coordinator but reaches no peer must not stop the lineage."""
    durations_s = []
    for verdict in ("drop", "reject with tcp reset"):
        head = network.get_head(0)
        name, started_at = head["holders"][0], time.monotonic()
        with network.block_packets(network.clinic_names, [name], verdict):
            network.run_rounds_until(
                lambda head=head: network.get_head(0)["version"] >= head["version"] + 3,
                "three merges",
            )
        durations_s.append(round(time.monotonic() - started_at))
        network.wait_for_rounds(2)
    return {"three_merges_s": durations_s}


@register_schedule(inbound_count=18)
def fail_roots_of_batched_merges(network):
    """Roots and the coordinator fail in a cohort of 19, whose contributions are summed in batches."""
    for point in ("holder.after_report", "root.before_fsync", "root.after_report"):
        name = crash_head_holder(network, 1, point)
        network.start_nodes(name)
        network.wait_for_rounds(1)
    name = network.get_active_name()
    crash_at_point(network, name, "coordinator.after_plan")
    network.start_nodes(name)
    network.wait_for_rounds(2)
    with network.pause_nodes(network.get_head(1)["holders"][1]):
        network.wait_for_rounds(2)


@register_schedule()
def crash_coordinator_between_plan_and_commit(network):
    """Roots have merged saves that never commit. The successor plans the same version, also without them."""
    for paused_names in ([], network.outbound_names, network.inbound_names[:1]):
        name, standby_name = network.get_active_name(), network.get_standby_name()
        command = network.nodes[standby_name].command
        network.kill_nodes(name, standby_name)
        command[2] = f"{__package__}.stalled_commit"
        network.start_nodes(standby_name)
        command[2], process = "peermoe", network.processes[standby_name]
        assert network.run_rounds_until(process.poll, "the crash") == -signal.SIGKILL
        with network.pause_nodes(*paused_names):
            network.start_nodes(name, standby_name)
            network.wait_for_rounds(1)
        network.wait_for_rounds(2)


@register_schedule(is_flat=True, inbound_count=18, row_count=768)
def fail_roots_of_flat_merges(network):
    """A vector that is its own coordinates mixes with API contributions, and each counts once."""
    fail_roots_of_batched_merges(network)
    wipe_in_turn(network, network.get_head(1)["holders"])
    step_sizes = [record["step_size"] for record in network.list_records("version_committed", expert=1)]
    # The coordinates have 2.03 bytes for each element. A dense API part would add over half a byte.
    assert statistics.median(step_sizes) < 2.1 * network.expert_shape[0], step_sizes


@register_schedule()
def crash_authors_before_shared_download(network):
    """An author crashes between its save and the download of its masked update. The masks still cancel."""
    for name in (*network.outbound_names, *network.inbound_names[:3]):
        crash_at_point(network, name, "author.after_receipt")
        version = network.read_base(network.inbound_names[-1], "shared")["version"]
        with network.open_rounds():
            network.read_base(network.inbound_names[-1], "shared", version + 1)
        network.start_nodes(name)
        network.wait_for_catch_up(name)
