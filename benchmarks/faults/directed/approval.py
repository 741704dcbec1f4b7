"""Approved answers, with their personal parts, do not change until the next promotion.

The readers compare each answer of the default channel with the clinic's previous one.
"""

import time
from pathlib import Path

import psutil

from benchmarks.faults.directed import register_schedule
from benchmarks.faults.directed.deltas import MATCHING, restore_disk, wait_for_cohorts
from benchmarks.faults.directed.disks import wipe_in_turn
from benchmarks.faults.directed.network import TIMEOUT_S
from benchmarks.faults.directed.operations import roll_back_model
from tests.support.commands import wait_until


def create_release(network, name):
    network.wait_for_rounds(2)
    network.call_coordinator("POST", "/v1/releases", {"name": name})


def promote_release(network, name):
    return network.call_coordinator("POST", "/v1/promotions", {"release": name, "force": True})["version"]


def wait_for_approved_answers(network, version, names=None):
    """Wait until the readers have got `version` from each clinic, in a request sent after this call."""
    counts = network.default_answer_counts.copy()
    for name in names or network.clinic_names:
        wait_until(
            lambda name=name: (
                network.default_answer_counts[name] > counts[name] + 1
                and network.approved_answers.get_version(name) == version
            ),
            TIMEOUT_S,
            f"approved version {version} at {name}",
        )


def start_prediction_process(network, name):
    network.kill_nodes(name)
    path = Path(network.nodes[name].config_file)
    path.write_text(f"prediction_process = true\n{path.read_text()}")
    network.start_nodes(name)
    wait_until(lambda: "answers the API" in network.read_log(name), TIMEOUT_S, "the prediction process")


@register_schedule()
def wipe_every_disk_after_promotion(network):
    """The release leaves the retention window, and outlives every disk, a rollback and a restart of all."""
    create_release(network, "first")
    version = promote_release(network, "first")
    wait_for_approved_answers(network, version)
    network.wait_for_rounds(10)
    network.pause_training()
    wipe_in_turn(network, network.clinic_names)
    network.wipe_nodes(*network.coordinator_names)
    roll_back_model(network, round=network.get_status()["round"] - 2)
    wait_for_approved_answers(network, version)
    network.kill_nodes(*network.nodes)
    network.start_nodes(*network.nodes)
    wait_for_approved_answers(network, version)


@register_schedule()
def restore_disks_from_before_promotions(network):
    """Old disks bring back neither `latest` nor an earlier release, also with a prediction process."""
    clinic = network.outbound_names[0]
    start_prediction_process(network, clinic)
    copies = []
    for name in ("first", "second"):
        copies.append(network.copy_node_state(clinic))
        create_release(network, name)
        wait_for_approved_answers(network, version := promote_release(network, name))
    (child,) = psutil.Process(network.get_pid(clinic)).children()
    child.kill()
    wait_for_approved_answers(network, version)
    network.call_coordinator("DELETE", "/v1/releases/first")
    for copy in copies:
        with network.block_packets([clinic], network.inbound_names, "reject with tcp reset"):
            network.replace_disks({clinic: copy})
            network.start_nodes(clinic)
            network.wait_for_ready(clinic)
            time.sleep(3)
        wait_for_approved_answers(network, version)


@register_schedule()
def fail_nodes_during_promotions(network):
    """The coordinator and a clinic lose their disks, and a clinic pauses, at each stage of a switch."""
    wiped, paused = network.outbound_names
    for name in ("first", "second"):
        create_release(network, name)
    for name, delay_s in (("second", 0), ("first", 0.1), ("second", 0.3), ("first", 0.6)):
        version = promote_release(network, name)
        time.sleep(delay_s)
        with network.pause_nodes(paused):
            network.wipe_nodes(network.active_name, wiped)
            wait_for_approved_answers(network, version, [wiped])
        network.wait_for_rounds(1)
    wait_for_approved_answers(network, version)


@register_schedule(**MATCHING)
def change_cohorts_after_promotion(network):
    """A wiped clinic gets the release's weights of its former cohort, which a rollback has closed."""
    clinic = network.outbound_names[0]
    create_release(network, "joined")
    wait_for_cohorts(network, [clinic, *network.inbound_names[:3]], 0)
    create_release(network, "split")
    wait_for_approved_answers(network, version := promote_release(network, "split"))
    network.set_minority([])
    roll_back_model(network, release="joined")
    network.wait_for_rounds(10)
    network.call_coordinator("POST", "/v1/releases/joined/evaluations", {})
    network.wipe_nodes(network.get_active_name())
    restore_disk(network, clinic, None)
    network.call_coordinator("POST", "/v1/releases/split/evaluations", {})
    wait_for_approved_answers(network, version)
