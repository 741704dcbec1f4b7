"""P1 and P2 under empty and old disks."""

import shutil
import time
from contextlib import suppress
from pathlib import Path

from benchmarks.faults.directed import register_schedule
from benchmarks.faults.directed.network import TIMEOUT_S
from tests.support.commands import wait_until

# The fault model's time between the disk losses of two witnesses.
WITNESS_GAP_S = 10


def wipe_blobs(network, *names):
    """Restart `names` together, with only their witnesses' databases."""
    network.kill_nodes(*names)
    for name in names:
        for path in Path(network.nodes[name].state_directory).iterdir():
            if not path.name.startswith("witness"):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
    network.start_nodes(*names)


def wipe_in_turn(network, names):
    """Lose each disk as soon as the fault model allows it. The witnesses' databases survive."""
    for name in names:
        wipe_blobs(network, name)
        network.wait_for_repair()


@register_schedule()
def wipe_holders_after_zero_count(network):
    """A head, its remainder and a pending contribution outlive every inbound disk and the author's."""
    author = network.outbound_names[0]
    network.commit_version(author, 17)
    network.commit_version(author, 17)
    network.pause_training()
    holders = network.save_tracer(author, 17).receipt["holders"]
    wipe_in_turn(network, [author, *holders, *network.inbound_names, network.outbound_names[1]])


@register_schedule()
def count_with_silent_holder(network):
    """The count is not 0 while a holder of record is paused, or is back with an old disk but cut off."""
    author = network.outbound_names[0]
    copies = {name: network.copy_node_state(name) for name in network.inbound_names}
    network.pause_training()
    tracer = network.save_tracer(author, 17)
    (saved,) = network.list_records("contribution_saved", expert=17)
    first, second = saved["holders"]
    network.wait_for_repair()
    with network.pause_nodes(first):
        network.wait_for_repair()
        changes = network.list_records("holders_changed", contribution_id=tracer.receipt["contribution_id"])
        network.check_condition(
            changes and first not in changes[-1]["holders"], f"the count is 0 with {first} paused"
        )
    network.replace_disks({second: copies[second], network.get_active_name(): None})
    network.wipe_nodes(author)
    with network.block_packets([second], network.inbound_names):
        network.start_nodes(second, network.active_name)
        time.sleep(3)
    network.wait_for_repair()
    holders = [
        name
        for name in network.inbound_names
        if saved["digest"] in network.get_json(name, "/v1/blobs")["blobs"]
    ]
    network.check_condition(len(holders) >= 2, f"the count is 0, but only {holders} hold the contribution")


@register_schedule()
def wipe_whole_witness_hosts_in_turn(network):
    """Three witness hosts lose everything, each together with the active coordinator, while rounds run."""
    for name in network.witness_host_names[:3]:
        network.wipe_nodes(name, network.get_active_name())
        network.wait_for_catch_up(name)
        network.wait_for_repair()
        time.sleep(WITNESS_GAP_S)


@register_schedule()
def restart_with_old_model_files(network):
    """Old checkpoints never lower a version: restarted normally, cut off, or with lazily applied steps."""
    isolated, lazy, plain = *network.outbound_names, network.inbound_names[-1]
    network.wait_for_rounds(2)
    copies = {name: network.copy_node_state(name) for name in (lazy, isolated, plain)}
    network.wait_for_rounds(3)
    network.call_coordinator("POST", "/v1/rollbacks", {"round": network.get_status()["round"] - 2})
    network.wait_for_rounds(2)
    network.replace_disks(copies)
    with (
        network.block_packets([isolated], network.coordinator_names),
        network.block_packets([lazy], network.inbound_names),
    ):
        network.start_nodes(*copies)
        wait_until(lambda: network.call_node(isolated, "GET", "/v1/status")[0], TIMEOUT_S, isolated)
        network.wait_for_rounds(5)
        status, answer = network.call_node(isolated, "GET", "/v1/experts/0")
        network.check_condition(status == 503, f"a clinic that restarted while cut off answered {answer}")
    network.wait_for_catch_up(*copies)
    network.wait_for_rounds(3)
    network.kill_nodes(lazy)
    for index, path in enumerate(sorted(Path(network.nodes[lazy].state_directory, "checkpoints").iterdir())):
        data = path.read_bytes()
        middle = len(data) // 2
        path.write_bytes([data[:middle], data[:middle] + bytes(64) + data[middle + 64 :], data][index % 3])
    network.start_nodes(lazy)
    network.wait_for_catch_up(lazy)


@register_schedule()
def rejoin_replaced_coordinator_with_old_disk(network):
    """A restarted clinic that reaches only a replaced coordinator must not accept its outdated heads."""
    clinic, old_name = network.outbound_names[0], network.get_active_name()
    new_name, copy = network.get_standby_name(), network.copy_node_state(clinic)
    with (
        network.block_packets([old_name], [*network.inbound_names, new_name]),
        network.block_packets(network.inbound_names, [old_name]),
    ):
        wait_until(lambda: network.call_node(new_name, "GET", "/v1/status")[0] == 200, TIMEOUT_S, "takeover")
        with network.open_rounds():
            network.read_base(clinic, 0, network.read_base(clinic, 0)["version"] + 3)
        time.sleep(1)
        network.replace_disks({clinic: copy})
        with network.block_packets([clinic], [new_name]):
            network.start_nodes(clinic)
            time.sleep(6)
    network.wait_for_catch_up(clinic)


@register_schedule()
def kill_every_node(network):
    """All nodes crash at once, twice. The second time, both coordinators and one holder lose their disks."""
    for wiped in ([], [*network.coordinator_names, network.get_head(0)["holders"][0]]):
        network.kill_nodes(*network.nodes)
        network.replace_disks(dict.fromkeys(wiped))
        network.start_nodes(*network.nodes)
        network.wait_for_rounds(3)
        network.wait_for_repair()


@register_schedule()
def damage_steps_of_running_clinic(network):
    """Step files are damaged or deleted while clients read the expert. A step may be a whole package."""
    directory, damaged_count = (
        Path(network.nodes[network.outbound_names[-1]].state_directory, "checkpoints"),
        0,
    )
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        for path in [*directory.glob("*.step"), *directory.glob("*.package")]:
            with suppress(FileNotFoundError), path.open("r+b") as file:
                path.unlink() if damaged_count % 2 else file.write(bytes(64))
                damaged_count += 1
        time.sleep(0.02)
    assert damaged_count
    return {"damaged_steps": damaged_count}
