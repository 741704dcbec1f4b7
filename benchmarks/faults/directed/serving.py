"""Downloads without relays, and personal parts after a restart."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial

from benchmarks.faults.directed import model, register_schedule
from benchmarks.faults.directed.approval import start_prediction_process
from benchmarks.faults.directed.network import TIMEOUT_S
from benchmarks.faults.directed.operations import roll_back_model
from peermoe.testing.checker.workload import TEXTS
from tests.support.commands import wait_until

# A clinic has stored its bundle this long after the last change.
_STORE_DELAY_S = 6


def find_predictions(network, clinic):
    return network.call_node(clinic, "POST", "/v1/predict", {"texts": TEXTS})[1].get("predictions")


def read_first_predictions(network, clinic):
    return wait_until(lambda: find_predictions(network, clinic), TIMEOUT_S, f"a prediction at {clinic}")


@contextmanager
def start_with_blocked_personalisation(network, *clinics):
    (flag_file := network.directory / model.BLOCKING_FILE_NAME).touch()
    network.start_nodes(*clinics)
    for name in clinics:
        network.wait_for_ready(name)
    # The clinics join and download their experts meanwhile.
    time.sleep(4)
    yield
    flag_file.unlink()


@register_schedule()
def drop_packets_of_all_but_one_holder(network):
    """A clinic whose relay and backup relay are silent downloads from whichever holder it reaches."""
    author, reader = network.outbound_names
    durations_s = []
    for holder_index, expert in enumerate((17, 18)):
        with ExitStack() as stack:
            with network.block_packets([reader], network.inbound_names):
                merge = network.commit_version(author, expert)
                others = [name for name in network.inbound_names if name != merge["holders"][holder_index]]
                stack.enter_context(network.block_packets(others, [reader]))
            started_at = time.monotonic()
            assert network.read_weights(reader, expert, merge["version"])[1] == merge["digest"]
            durations_s.append(round(time.monotonic() - started_at, 1))
    return {"download_s": durations_s}


@register_schedule()
def restart_with_slow_personalisation(network):
    """The first answer from a current, an old and an empty disk equals the last one before the restart."""
    clinics = network.outbound_names
    start_prediction_process(network, clinics[0])
    copies = {name: network.copy_node_state(name) for name in clinics}
    network.wait_for_rounds(3)
    network.pause_training()
    expected = [read_first_predictions(network, name) for name in clinics]
    time.sleep(_STORE_DELAY_S)
    for disks in (None, copies, dict.fromkeys(clinics)):
        network.replace_disks(disks) if disks else network.kill_nodes(*clinics)
        with start_with_blocked_personalisation(network, *clinics):
            answers = [find_predictions(network, name) for name in clinics]
            # Only a current disk has a fit of the heads.
            assert (not any(answers)) if disks else answers == expected, "an answer without its fit"
        assert [read_first_predictions(network, name) for name in clinics] == expected


@register_schedule()
def roll_back_during_initial_personalisation(network):
    """A fit that overlaps a rollback and a takeover ends with the personal parts of the restored weights."""
    clinic = network.outbound_names[0]

    def get_probabilities():
        return [prediction["probabilities"] for prediction in read_first_predictions(network, clinic)]

    network.wait_for_rounds(2)
    network.pause_training()
    expected = get_probabilities()
    network.call_coordinator("POST", "/v1/releases", {"name": "earlier"})
    network.resume_training()
    network.wait_for_rounds(2)
    network.pause_training()
    assert get_probabilities() != expected
    network.kill_nodes(clinic)
    with start_with_blocked_personalisation(network, clinic):
        roll_back_model(network, release="earlier")
        network.wipe_nodes(network.get_active_name())
    wait_until(lambda: get_probabilities() == expected, TIMEOUT_S, "the answers of the release")


@register_schedule()
def block_initial_personalisation_past_timeout(network):
    """A clinic predicts with its stored fit. Without one it refuses, and reports a blocked fit after 30 s."""
    clinic = network.outbound_names[0]
    network.wait_for_rounds(2)
    network.pause_training()
    expected = read_first_predictions(network, clinic)
    time.sleep(_STORE_DELAY_S)
    network.kill_nodes(clinic)
    started_at = time.monotonic()
    with start_with_blocked_personalisation(network, clinic):
        assert read_first_predictions(network, clinic) == expected, "an answer without the stored fit"
        elapsed_s = time.monotonic() - started_at
    wait_until(lambda: find_predictions(network, clinic) == expected, TIMEOUT_S, "personalised predictions")
    network.replace_disks({clinic: None})
    with start_with_blocked_personalisation(network, clinic):
        deadline = time.monotonic() + 35
        while time.monotonic() < deadline:
            assert not find_predictions(network, clinic), "an answer without personal parts"
            time.sleep(0.2)
        assert "not fitted after 30 s" in network.read_log(clinic)
        # The workload's refusals replace the clinic's `last_problem` within a second.
        assert network.call_coordinator("GET", "/v1/fleet")["problem_counts"]["trainer_overdue"] == 1
    assert read_first_predictions(network, clinic) == expected
    return {"first_answer_s": round(elapsed_s)}


# 24 clinics have three relays. Only the first has twice the others' uplink, so it is every gateway.
@register_schedule(interval_s=3600, inbound_count=22, uplinks_mbps=(1, 0.5, 0.5, *[0.45] * 19))
def drop_packets_of_gateway(network):
    """A relay asks a holder after two hedge timeouts of a gateway that the coordinator still reaches."""
    gateway, *relays = network.inbound_names[:3]
    readers = network.clinic_names[3:]
    network.stop_load()
    network.kill_nodes(*relays)
    for name in relays:
        network.nodes[name].command[2] = f"{__package__}.logged_bypass"
    network.start_nodes(*relays)
    network.wait_for_catch_up(*relays)
    network.wait_for_rounds(1)
    # A version that the fastest relay holds has no gateway, so several experts may be needed.
    for expert in reversed(range(3, model.USED_EXPERT_COUNT)):
        if gateway in network.commit_version(readers[-1], expert)["holders"]:
            continue
        with network.block_packets([gateway], relays), ThreadPoolExecutor(len(readers)) as pool:
            merge = network.commit_version(readers[-1], expert)
            reads = pool.map(
                partial(network.read_weights, expert=expert, min_version=merge["version"]), readers
            )
            assert {digest for _, digest, _ in reads} == {merge["digest"]}
            for trained in model.TRAINED_EXPERTS:
                version = network.get_head(trained)["version"]
                list(pool.map(partial(network.read_weights, expert=trained, min_version=version), readers))
        pattern = rf"bypassed {gateway} for \w+ after (\d+)"
        if counts := re.findall(pattern, "".join(map(network.read_log, relays))):
            assert min(map(int, counts)) >= 2, f"bypasses after {counts} timeouts"
            return {"expert": expert, "timeout_counts": counts}
    raise AssertionError(f"no relay bypassed {gateway}")
