"""A crash at every named step of save and merge, then a restart: no fork, no double count, no loss."""

import signal
import typing
from concurrent.futures import ThreadPoolExecutor

import pytest

from peermoe.runtime.crash_points import CrashPoint
from peermoe.testing.cluster.processes import is_running
from tests.faults.cluster import TIMEOUT_S
from tests.faults.promises import check_promises
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until

ROLES = {"author", "holder", "reducer", "root", "receiver", "coordinator"}


def list_points(role):
    return [point for point in typing.get_args(CrashPoint) if point.startswith(f"{role}.")]


class Crash:
    """An armed crash point. No test code kills the process, so a SIGKILL proves that it reached the point."""

    def __init__(self, cluster, name, point):
        self._cluster = cluster
        self._name = name
        self._pid = cluster.get_pid(name)
        self._launcher_log_length = len(cluster.output_file.read_text())
        cluster.arm_crash(name, point)

    def wait_for_exit(self):
        wait_until(lambda: not is_running(self._pid), TIMEOUT_S, f"the crash of {self._name}")
        if process := self._cluster.find_process(self._pid):
            assert process.wait() == -signal.SIGKILL
        else:
            message = f"{self._name} was ended by signal {signal.SIGKILL.value}"
            wait_until(lambda: message in self._cluster.output_file.read_text()[self._launcher_log_length :])


def restart_and_check(cluster, name, tracers):
    """The restarted node must take part in one more version, after a repeat of each saved tracer."""
    cluster.start_node(name)
    cluster.wait_for_clinics()
    for tracer in tracers:
        cluster.save_tracer(tracer)
    expert = tracers[0].expert
    cluster.merge_contributions()
    for tracer in tracers:
        assert cluster.save_tracer(tracer) == 200
    cluster.save_contribution(tracers[0].clinic if name == COORDINATOR else name, expert)
    check_promises(cluster, expert)


def test_every_crash_point_belongs_to_a_tested_role():
    assert {point.partition(".")[0] for point in typing.get_args(CrashPoint)} == ROLES


@pytest.mark.parametrize("point", list_points("author"))
def test_author_crash(cluster, point):
    author = cluster.outbound_names[0]
    tracer = cluster.create_tracer(author, cluster.allocate_expert())
    crash = Crash(cluster, author, point)
    with pytest.raises(ConnectionError):
        cluster.submit_tracer(tracer)
    crash.wait_for_exit()

    records = cluster.list_records("contribution_saved", contribution_id=tracer.contribution_id)
    if point in ("author.before_fsync", "author.after_fsync"):
        assert not records
    elif point == "author.after_receipt":
        assert len(records) == 1
    restart_and_check(cluster, author, [tracer])


@pytest.mark.parametrize("position", [0, 1], ids=["first", "second"])
@pytest.mark.parametrize("point", list_points("holder"))
def test_holder_crash(cluster, point, position):
    expert = cluster.allocate_expert()

    def get_sent_bytes(name):
        return cluster.get_json(name, "/v1/status")["peer_bytes_total"]

    # All authors of an expert get the same two holders. The first one is the one that forwards the blob.
    sent_bytes = {name: get_sent_bytes(name) for name in cluster.inbound_names}
    holders = cluster.save_contribution(cluster.outbound_names[0], expert).receipt["holders"]
    faulty_node = sorted(holders, key=lambda name: sent_bytes[name] - get_sent_bytes(name))[position]
    crash = Crash(cluster, faulty_node, point)
    tracer = cluster.save_contribution(cluster.outbound_names[1], expert)
    crash.wait_for_exit()

    has_file = cluster.find_blob_file(faulty_node, cluster.get_saved_record(tracer)["digest"]) is not None
    assert has_file == (point != "holder.before_fsync")
    if point != "holder.after_report":
        assert faulty_node not in tracer.receipt["holders"]
    cluster.merge_contributions()
    restart_and_check(cluster, faulty_node, [tracer])


@pytest.mark.parametrize("point", list_points("reducer"))
def test_leaf_reducer_crash(cluster, point):
    expert = cluster.allocate_expert()
    # A holder sends a partial sum in place of four or more contributions, and only to a root that does not
    # hold them. A root never holds its own contributions, and it can make one on each of four bases.
    for _ in range(3):
        cluster.commit_version(cluster.outbound_names[0], expert)
    author, faulty_node = cluster.list_records("contribution_saved", expert=expert)[-1]["holders"]
    tracers = [cluster.save_contribution(author, expert, base) for base in cluster.list_versions(expert)]
    # Small contributions that only roots hold are not summed first, and a receipt precedes the third copy.
    digests = {cluster.get_saved_record(tracer)["digest"] for tracer in tracers}
    peers = set(cluster.inbound_names) - {author}
    wait_until(lambda: sum(digests.issubset(cluster.list_blobs(name)) for name in peers) == 3)
    crash = Crash(cluster, faulty_node, point)
    cluster.merge_contributions()
    crash.wait_for_exit()
    restart_and_check(cluster, faulty_node, tracers)


@pytest.mark.parametrize("point", list_points("root"))
def test_root_crash(cluster, point):
    author, expert = cluster.outbound_names[0], cluster.allocate_expert()
    faulty_node = cluster.commit_version(author, expert)["holders"][0]
    tracer = cluster.save_contribution(author, expert)
    crash = Crash(cluster, faulty_node, point)
    cluster.merge_contributions()
    crash.wait_for_exit()

    head = cluster.list_records("version_committed", expert=expert)[-1]
    assert (cluster.find_blob_file(faulty_node, head["digest"]) is not None) == (point != "root.before_fsync")
    if point != "root.after_report":
        assert faulty_node not in head["holders"]
    restart_and_check(cluster, faulty_node, [tracer])


@pytest.mark.parametrize("point", list_points("receiver"))
def test_receiver_crash(cluster, point):
    receiver, expert = cluster.outbound_names[0], cluster.allocate_expert()
    cluster.commit_version(receiver, expert)
    cluster.read_weights(receiver, expert, min_version=1)
    tracer = cluster.save_contribution(receiver, expert)
    crash = Crash(cluster, receiver, point)
    cluster.merge_contributions()
    crash.wait_for_exit()

    assert cluster.get_head(expert)["version"] == 2
    restart_and_check(cluster, receiver, [tracer])


@pytest.mark.parametrize("point", [point for point in list_points("coordinator") if "save" in point])
def test_coordinator_crash_during_save(cluster, point):
    tracer = cluster.create_tracer(cluster.outbound_names[0], cluster.allocate_expert())
    crash = Crash(cluster, COORDINATOR, point)
    with ThreadPoolExecutor(1) as executor:
        submission = executor.submit(cluster.save_tracer, tracer)
        crash.wait_for_exit()
        assert not submission.done()
        restart_and_check(cluster, COORDINATOR, [tracer])
        submission.result()

    is_saved_by_old_process = (
        tracer.receipt["sequence"] < cluster.list_records("epoch_started")[-1]["sequence"]
    )
    assert is_saved_by_old_process == (point == "coordinator.after_save_commit")


@pytest.mark.parametrize("point", [point for point in list_points("coordinator") if "save" not in point])
def test_coordinator_crash_during_round(cluster, point):
    expert = cluster.allocate_expert()
    cluster.commit_version(cluster.outbound_names[0], expert)
    tracers = [cluster.save_contribution(name, expert) for name in cluster.clinic_names[-3:]]
    crash = Crash(cluster, COORDINATOR, point)
    round_number = cluster.allow_round()
    crash.wait_for_exit()
    restart_and_check(cluster, COORDINATOR, tracers)

    epoch_sequence = cluster.list_records("epoch_started")[-1]["sequence"]
    (version,) = cluster.list_records("version_committed", expert=expert, version=2)
    (opening,) = cluster.list_records("round_opened", round=round_number + 1)
    assert (version["sequence"] < epoch_sequence) == point.endswith(("after_version_commit", "round_opened"))
    assert (opening["sequence"] < epoch_sequence) == point.endswith("round_opened")
