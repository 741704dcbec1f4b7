"""P1 and P2 between a merge's commit and the save of its deferred remainder."""

from contextlib import contextmanager
from pathlib import Path

from benchmarks.faults.directed import model, register_schedule
from benchmarks.faults.directed.deltas import MATCHING, wait_for_cohorts
from benchmarks.faults.directed.disks import wipe_blobs, wipe_in_turn
from benchmarks.faults.directed.network import HOUR_S, TIMEOUT_S
from benchmarks.faults.directed.operations import roll_back_model
from tests.support.commands import wait_until

# The closing reports get half a deadline, which must outlast each schedule.
_LONG_DEADLINE = ("--round-deadline", 400)
_LOST_ROUND_COUNT = 8


def list_unsaved_merges(network):
    merges = network.list_records("version_committed", defers_remainder=True)
    saved = {(record["expert"], record["version"]) for record in network.list_records("remainder_saved")}
    return [record for record in merges if (record["expert"], record["version"]) not in saved]


def wait_for_saved_remainders(network):
    wait_until(
        lambda: (
            network.list_records("round_closed", round=network.get_status()["round"])
            and not list_unsaved_merges(network)
        ),
        TIMEOUT_S,
        "an idle network",
    )


@contextmanager
def delay_remainders(network):
    """Yield a new round's merges. Hourly rounds compute remainders after the close, which trainers delay."""
    wait_for_saved_remainders(network)
    (flag_file := network.directory / model.BLOCKING_FILE_NAME).touch()
    try:
        network.call_coordinator("POST", "/v1/rounds")
        wait_until(
            lambda: len(list_unsaved_merges(network)) >= len(model.TRAINED_EXPERTS), TIMEOUT_S, "the merges"
        )
        yield (merges := list_unsaved_merges(network))
        assert list_unsaved_merges(network) == merges, "a remainder was saved before the faults had ended"
    finally:
        flag_file.unlink()


@register_schedule(arguments=_LONG_DEADLINE, is_hourly=True, restarts_all=True)
def wipe_all_disks_before_remainder(network):
    """Repair moves a committed merge's inputs, so its remainder outlives every root and author."""
    # Its blocked trainer keeps the round open, so it is wiped last.
    *names, last_name = network.clinic_names
    network.wait_for_rounds(2)
    with delay_remainders(network) as merges:
        wipe_in_turn(network, sorted(names, key=lambda name: name not in merges[0]["holders"]))
    network.wipe_nodes(last_name, *network.coordinator_names)


@register_schedule(arguments=_LONG_DEADLINE, is_hourly=True)
def wipe_root_and_pause_other_before_remainder(network):
    """One holder of record and the coordinator lose their disks, while the other holder is paused."""
    network.wait_for_rounds(2)
    with delay_remainders(network) as merges:
        wiped, paused = merges[0]["holders"]
        network.pause_node(paused)
        network.wipe_nodes(wiped)
    network.wait_for_rounds(2)
    network.resume_node(paused)
    network.wipe_nodes(network.get_active_name())


@register_schedule(arguments=_LONG_DEADLINE, is_hourly=True)
def release_and_roll_back_before_remainder(network):
    """A rollback drops an unsaved remainder from the head, and a release from that moment brings it back."""
    network.wait_for_rounds(2)
    with delay_remainders(network) as merges:
        network.call_coordinator("POST", "/v1/releases", {"name": "unsaved"})
        roll_back_model(network, round=network.get_status()["round"] - 1)
        wipe_in_turn(network, merges[0]["holders"])
    network.wait_for_rounds(11)
    network.wipe_nodes(network.get_active_name())
    roll_back_model(network, release="unsaved")
    for merge in merges:
        record = network.list_records("version_rolled_back", expert=merge["expert"])[-1]
        assert str(merge["version"]) in record["remainder_ids"], record


@register_schedule(**MATCHING | {"arguments": MATCHING["arguments"] + _LONG_DEADLINE}, is_hourly=True)
def split_before_remainder(network):
    """Both lineages of a split add the remainder of a merge whose root has lost its disk."""
    network.wait_for_rounds(2)
    minority = [network.outbound_names[0], *network.inbound_names[:3]]
    with delay_remainders(network) as merges:
        network.set_minority(minority)
        wipe_in_turn(network, merges[0]["holders"][:1])
    wait_for_cohorts(network, minority, 0)
    network.wipe_nodes(network.get_active_name(), network.get_head(0)["holders"][0])


@register_schedule(arguments=_LONG_DEADLINE, is_hourly=True)
def pause_holders_of_remainder_for_ten_rounds(network):
    """Silent holders may still have their copies, so the coordinator does not commit `remainder_lost`."""
    network.wait_for_rounds(2)
    wait_for_saved_remainders(network)
    saved = network.list_records("remainder_saved", expert=0)[-1]
    surplus_holders = [
        name
        for name in network.inbound_names
        if name not in saved["holders"]
        and saved["lead_digest"] in network.get_json(name, "/v1/blobs")["blobs"]
    ]
    wipe_in_turn(network, surplus_holders)
    network.wait_for_catch_up(*surplus_holders)
    with network.pause_nodes(*saved["holders"]):
        network.wait_for_rounds(_LOST_ROUND_COUNT + 2)


@register_schedule(arguments=_LONG_DEADLINE, interval_s=HOUR_S)
def wipe_every_copy_of_remainder_inputs(network):
    """This exceeds the fault model. The loss is recorded once, after 8 rounds, and training continues."""
    network.wait_for_rounds(2)
    with delay_remainders(network) as merges:
        round_number = network.get_status()["round"]
        # Only this clinic's own copies can restore the heads. It serves them once its fit may continue.
        directory = Path(network.nodes[network.outbound_names[0]].state_directory, "checkpoints")
        patterns = [f"v3.{merge['expert']}.{merge['version']}.*" for merge in merges]
        wait_until(lambda: all(any(directory.glob(item)) for item in patterns), TIMEOUT_S, "the stored heads")
        wipe_blobs(network, *network.inbound_names)
    network.wait_for_rounds(_LOST_ROUND_COUNT + 3)
    (opening,) = network.list_records("round_opened", round=round_number + _LOST_ROUND_COUNT)
    network.wipe_nodes(network.get_active_name())
    network.wait_for_rounds(2)
    network.pause_training()
    for merge in merges:
        expert = merge["expert"]
        (loss,) = network.list_records("remainder_lost", expert=expert, remainder_id=str(merge["version"]))
        head = network.list_records("version_committed", expert=expert)[-1]
        assert opening["sequence"] < loss["sequence"] < head["sequence"], (opening, loss, head)
        for name in network.clinic_names:
            assert network.read_weights(name, expert, head["version"])[1] == head["digest"], name
    network.wait_for_repair()
