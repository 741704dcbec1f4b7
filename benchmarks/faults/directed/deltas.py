"""One API delta on one base counts once, and a refusal is final for every earlier request."""

import time
from concurrent.futures import ThreadPoolExecutor

from benchmarks.faults.directed import register_schedule

# With fewer than ten clinics no split reaches the matcher's threshold.
MATCHING = {"arguments": ("--matching", "residual-unconfirmed"), "interval_s": 0.5, "inbound_count": 8}


def submit_unsaved_tracer(network, tracer, clinic):
    """Return a copy of the clinic's disk that has the unsaved delta. The clinic is left stopped."""
    with network.block_packets([clinic], network.inbound_names, "reject with tcp reset"):
        assert network.submit_tracer(tracer, clinic) == 503
        copy = network.copy_node_state(clinic)
        network.kill_nodes(clinic)
    return copy


def wait_for_cohorts(network, minority, expert):
    network.set_minority(minority)

    def is_partitioned():
        lineages = {name: network.read_base(name, expert)["lineage"] for name in network.clinic_names}
        return {name for name in lineages if lineages[name] == lineages[minority[0]]} == set(minority)

    network.run_rounds_until(is_partitioned, f"a cohort of {minority}")


def restore_disk(network, clinic, copy):
    network.replace_disks({clinic: copy})
    network.start_nodes(clinic)
    network.wait_for_catch_up(clinic)
    network.wait_for_json(clinic, "/v1/status", lambda status: not status["unsaved_contribution_count"])


@register_schedule(**MATCHING)
def restore_old_disk_after_cohort_moves(network):
    """503, wipe, move, 409, a save elsewhere or none, a move back, and the old disk."""
    (author, other), peers = network.outbound_names, network.inbound_names
    # Version 0 has no holders, and so cannot be split.
    for expert in (3, 4):
        network.commit_version(author, expert)
    wait_for_cohorts(network, [author, other, *peers[:2]], 3)
    for expert in (3, 4):
        network.commit_version(author, expert)
    resubmitted, abandoned = (
        network.create_tracer(expert, network.read_base(author, expert)) for expert in (3, 4)
    )
    with network.block_packets([author], peers, "reject with tcp reset"):
        assert network.submit_tracer(abandoned, author) == 503
        copy = submit_unsaved_tracer(network, resubmitted, author)
    network.wipe_nodes(author)
    wait_for_cohorts(network, [other, *peers[:3]], 3)
    statuses = [network.resolve_tracer(tracer, author) for tracer in (resubmitted, abandoned)]
    assert statuses == [409, 409], statuses
    assert network.resolve_tracer(resubmitted, other) == 428
    sequence = int(resubmitted.answers[-1][2]["message"].rpartition("after_refusal=")[2])
    assert network.resolve_tracer(resubmitted, other, after_refusal=sequence) == 201
    network.wipe_nodes(network.get_active_name())
    wait_for_cohorts(network, [author, other, *peers[:2]], 3)
    restore_disk(network, author, copy)
    assert network.resolve_tracer(resubmitted, author) == 200


@register_schedule(**MATCHING)
def retry_across_split(network):
    """A delta on the last common version is retried in the other cohort, before and after it turns stale."""
    author, other = network.outbound_names
    network.commit_version(author, 3)
    saved = network.save_tracer(author, 3)
    wait_for_cohorts(network, [other, *network.inbound_names[:3]], 3)
    assert network.resolve_tracer(saved, other) == 200
    for _ in range(10):
        network.commit_version(author, 3)
    network.wipe_nodes(*network.coordinator_names)
    for clinic in (other, network.inbound_names[0], network.inbound_names[-1]):
        assert network.resolve_tracer(saved, clinic) == 200


@register_schedule()
def submit_everywhere_during_failover(network):
    """Eight clinics get the same delta at once, while the coordinator crashes before or after its commit."""
    for expert, point in enumerate(("before_save_commit", "after_save_commit"), 17):
        network.pause_training()
        name, tracer = network.get_active_name(), network.create_tracer(expert, network.get_head(expert))
        network.arm_crash(name, f"coordinator.{point}")
        with ThreadPoolExecutor(8) as pool:
            statuses = list(
                pool.map(
                    lambda clinic, tracer=tracer: network.resolve_tracer(tracer, clinic), network.clinic_names
                )
            )
        network.check_condition(set(statuses) <= {200, 201}, f"one delta got the statuses {statuses}")
        network.wait_for_exit(name)
        network.start_nodes(name)
        network.resume_training()
        network.wait_for_rounds(2)


@register_schedule()
def refuse_then_restore_unsaved_copy(network):
    """A 409 at one clinic ends an unsaved copy at another, also across the loss of both coordinators."""
    (author, other), third = network.outbound_names, network.inbound_names[0]
    tracer = network.create_tracer(17, network.get_head(17))
    copy = submit_unsaved_tracer(network, tracer, author)
    network.commit_version(other, 17)
    assert network.resolve_tracer(tracer, other) == 409
    # The base keeps its digest under a new number, on which the delta is a new request.
    network.commit_version(third, 17)
    network.wipe_nodes(*network.coordinator_names)
    restore_disk(network, author, copy)


@register_schedule()
def refuse_bad_bases(network):
    """Unknown, forked, stale and rolled-back bases get 409, and a saved delta keeps its receipt."""
    author, other = network.outbound_names
    initial = network.get_head(17)
    saved = network.save_tracer(author, 17)
    with network.open_rounds():
        network.read_base(author, 17, 1)
    versions = [network.commit_version(author, 17) for _ in range(9)]
    network.wipe_nodes(network.get_active_name())
    head = versions[-1]
    cases = [
        ("unknown_base", head | {"version": head["version"] + 1}),
        ("forked_base", head | {"digest": versions[-2]["digest"]}),
        ("stale_base", initial),
    ]
    for code, base in cases:
        tracer = network.create_tracer(17, base)
        network.resolve_tracer(tracer, other)
        network.check_condition(
            tracer.answers[-1][2].get("error") == code, f"expected {code}: {tracer.answers[-1]}"
        )
    assert network.resolve_tracer(saved, other) == 200
    network.call_coordinator("POST", "/v1/rollbacks", {"round": network.get_status()["round"] - 1})
    assert network.resolve_tracer(network.create_tracer(17, head), other) == 409
    assert network.resolve_tracer(saved, network.inbound_names[0]) == 200
    time.sleep(1)


def refuse_elsewhere(network, tracer, clinic):
    """Another delta has used the clinic's identity on this base, so the retry gets 409."""
    assert network.resolve_tracer(network.create_tracer(tracer.expert, tracer.base), clinic) == 201
    assert network.resolve_tracer(tracer, clinic) == 409


@register_schedule()
def refuse_after_client_timeout(network):
    """A client times out at a clinic without peers, and gets 409 at another. Then the peers return."""
    author, other = network.outbound_names
    tracer = network.create_tracer(17, network.get_head(17))
    with network.block_packets([author], network.inbound_names):
        assert network.submit_tracer(tracer, author, timeout_s=0.5) == 0
        refuse_elsewhere(network, tracer, other)
    network.wait_for_rounds(5)


@register_schedule(row_count=64)
def refuse_while_first_clinic_is_paused(network):
    """The same, with a paused clinic that reads the abandoned request only after the refusal.

    The body is small enough for the socket's buffer.
    """
    author, other = network.outbound_names
    tracer = network.create_tracer(17, network.get_head(17))
    with network.pause_nodes(author):
        assert network.submit_tracer(tracer, author, timeout_s=1) == 0
        refuse_elsewhere(network, tracer, other)
    network.wait_for_rounds(5)


@register_schedule()
def refuse_while_first_clinic_is_partitioned(network):
    """The same, with a clinic whose first declaration reaches the coordinator only after the refusal."""
    author, other = network.outbound_names
    tracer = network.create_tracer(17, network.get_head(17))
    with network.block_packets([author], network.coordinator_names):
        assert network.submit_tracer(tracer, author, timeout_s=0.5) == 0
        refuse_elsewhere(network, tracer, other)
    network.wait_for_rounds(5)
