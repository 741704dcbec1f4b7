"""Roots, holders and the coordinator fail in the middle of low-rank merges."""

import time

from benchmarks.faults.directed import register_schedule
from benchmarks.faults.directed.disks import WITNESS_GAP_S
from benchmarks.faults.directed.network import TIMEOUT_S
from tests.support.commands import wait_until


def crash_at_point(network, name, point):
    network.arm_crash(name, point)
    network.wait_for_exit(name, TIMEOUT_S)


@register_schedule()
def crash_roots_and_holders(network):
    """A holder of the head dies at each step, and stays down for a round."""
    for point in (
        "root.before_fsync",
        "root.after_fsync",
        "root.after_report",
        "holder.after_report",
        "receiver.after_apply",
    ):
        name = network.get_head(0)["holders"][0]
        crash_at_point(network, name, point)
        network.wait_for_rounds(1)
        network.start_nodes(name)
        network.wait_for_catch_up(name)


@register_schedule()
def wipe_root_after_its_report(network):
    """A root reports a merge and loses its disk. After the repair, so does the other root."""
    for _ in range(2):
        name = network.get_head(0)["holders"][0]
        crash_at_point(network, name, "root.after_report")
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
            wait_until(
                lambda head=head: network.get_head(0)["version"] >= head["version"] + 3,
                TIMEOUT_S,
                "three merges",
            )
        durations_s.append(round(time.monotonic() - started_at))
        network.wait_for_rounds(2)
    return {"three_merges_s": durations_s}


@register_schedule(inbound_count=18)
def fail_roots_of_batched_merges(network):
    """Roots and the coordinator fail in a cohort of 19, whose first 16 contributions are summed early."""
    for point in ("holder.after_report", "root.before_fsync", "root.after_report"):
        name = network.get_head(1)["holders"][0]
        crash_at_point(network, name, point)
        network.start_nodes(name)
        network.wait_for_rounds(1)
    name = network.get_active_name()
    crash_at_point(network, name, "coordinator.after_plan")
    network.start_nodes(name)
    network.wait_for_rounds(2)
    with network.pause_nodes(network.get_head(1)["holders"][1]):
        network.wait_for_rounds(2)
