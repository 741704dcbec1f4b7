"""P1, P2 and P4 while the coordinator changes."""

import time

from benchmarks.faults.directed import model, register_schedule
from benchmarks.faults.directed.network import TIMEOUT_S
from tests.support.commands import wait_until


def wait_for_takeover(network, name):
    started_at = time.monotonic()
    wait_until(
        lambda: network.call_node(name, "GET", "/v1/status")[0] == 200, TIMEOUT_S, f"takeover by {name}"
    )
    network.active_name = name
    return round(time.monotonic() - started_at, 1)


def expect_no_coordinator(network, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        answer = network.try_coordinator("GET", "/v1/status?confirm=false")
        assert answer is None, f"a coordinator started without a recovery quorum: {answer}"
        time.sleep(0.3)


def lose_witness_copies(network, is_one_old):
    lagging, lost, current = (network.witness_host_names[part] for part in (slice(2), slice(2, 4), 4))
    copy = network.copy_node_state(lost[0])
    network.kill_nodes(*lagging)
    network.pause_training()
    tracer = network.save_tracer(network.outbound_names[0], 17)
    network.list_records("contribution_saved")
    with network.pause_nodes(current):
        network.kill_nodes(*lost, *network.coordinator_names)
        network.replace_disks(dict.fromkeys(network.coordinator_names))
        for name in lost:
            network.replace_witness_database(name, copy if is_one_old and name == lost[0] else None)
        network.start_nodes(*lagging, *lost, *network.coordinator_names)
        expect_no_coordinator(network, 7)
    network.check_condition(
        network.resolve_tracer(tracer, network.outbound_names[1]) == 200, "the retry is not a repeat"
    )


@register_schedule()
def wipe_two_witnesses_behind_paused_one(network):
    """The only current witness is paused; two are empty, two lag, and both coordinators are empty."""
    lose_witness_copies(network, is_one_old=False)


@register_schedule()
def wipe_one_witness_and_restore_another(network):
    """The same, but one of the two has an old disk and so still votes."""
    lose_witness_copies(network, is_one_old=True)


@register_schedule()
def fail_over_with_wiped_witness(network):
    """The coordinator pauses as a witness loses its disk; it wakes after the standby has committed."""
    old_name, new_name = network.get_active_name(), network.get_standby_name()
    with network.pause_nodes(old_name):
        network.wipe_nodes(network.witness_host_names[0])
        takeover_s = wait_for_takeover(network, new_name)
        network.wait_for_rounds(3)
    time.sleep(2)
    network.wait_for_repair()
    network.wipe_nodes(new_name)
    network.wait_for_rounds(2)
    return {"takeover_s": takeover_s}


@register_schedule()
def partition_coordinator_one_way(network):
    """The active coordinator only receives, and then the next one only sends."""
    times = []
    for is_sending_cut in (True, False):
        old_name, new_name = network.get_active_name(), network.get_standby_name()
        sides = [old_name], network.clinic_names
        with network.block_packets(*(sides if is_sending_cut else reversed(sides))):
            times.append(wait_for_takeover(network, new_name))
            network.commit_version(network.outbound_names[0], 17)
        time.sleep(6)
    return {"takeover_s": times}


@register_schedule()
def read_ledger_of_replaced_coordinator(network):
    """A coordinator that reaches no witness must not report that the ledger ends before a receipt."""
    old_name, new_name = network.get_active_name(), network.get_standby_name()
    with network.block_packets(network.clinic_names, [old_name]):
        wait_for_takeover(network, new_name)
        sequence = network.save_tracer(network.outbound_names[0], 17).receipt["sequence"]
        started_at = time.monotonic()
        wait_until(
            lambda: network.call_node(old_name, "GET", f"/v1/ledger?after={sequence - 1}")[0] == 503,
            15,
            f"503 from {old_name}, which lacks record {sequence}",
        )
        return {"stale_s": round(time.monotonic() - started_at, 1)}


@register_schedule()
def split_witnesses_between_coordinators(network):
    """Each coordinator reaches another subset of the witnesses, first 3 and 4, then 2 and 5."""
    active_name, standby_name = network.get_active_name(), network.get_standby_name()
    hosts, author = network.witness_host_names, network.outbound_names[0]
    with network.block_packets([active_name], hosts[:2]), network.block_packets([standby_name], hosts[4:]):
        network.commit_version(author, 17)
        time.sleep(3)
        with network.block_packets([active_name], hosts[2:3]):
            wait_for_takeover(network, standby_name)
            network.commit_version(author, 17)


@register_schedule()
def alternate_coordinators_rapidly(network):
    """Six takeovers by pause, kill, wipe and old disk, each one right after the last."""
    copies = {name: network.copy_node_state(name) for name in network.coordinator_names}
    for action in ("pause", "old", "pause", "wipe", "old", "pause"):
        old_name, new_name = network.get_active_name(), network.get_standby_name()
        if action == "pause":
            with network.pause_nodes(old_name):
                wait_for_takeover(network, new_name)
                time.sleep(0.7)
        else:
            network.replace_disks({old_name: copies.pop(old_name, None) if action == "old" else None})
            wait_for_takeover(network, new_name)
            network.start_nodes(old_name)


@register_schedule()
def pause_witness_majority(network):
    """Without a majority nothing is called saved, and a rollback that got 503 is whole or absent."""
    tracer = network.create_tracer(17, network.get_head(17))
    round_number, name = network.get_status()["round"], network.get_active_name()
    with network.pause_nodes(*network.witness_host_names[:3]):
        assert network.submit_tracer(tracer, network.outbound_names[0], timeout_s=4) in (0, 503)
        assert network.call_node(name, "POST", "/v1/rollbacks", {"round": round_number}, 2)[0] in (0, 503)
        network.wipe_nodes(name)
    network.wait_for_rounds(2)
    rollback_count = len(network.list_records("version_rolled_back"))
    network.check_condition(
        rollback_count in (0, model.EXPERT_COUNT + 1), f"{rollback_count} lineages were rolled back"
    )


@register_schedule()
def restart_all_with_wiped_coordinators(network):
    """Coordinators without a ledger postpone early handshakes, yet need the restarted witnesses' copies."""
    network.commit_version(network.outbound_names[0], 17)
    network.kill_nodes(*network.clinic_names)
    network.wipe_nodes(*network.coordinator_names)
    network.start_nodes(*network.clinic_names)
    started_at = time.monotonic()
    network.wait_for_catch_up(*network.clinic_names)
    return {
        "recovery_s": round(time.monotonic() - started_at),
        "postponed": sum("has an empty disk" in network.read_log(name) for name in network.clinic_names),
    }
