"""The schedule's actions and rules for automatic failover. Each starts without other faults."""

from peermoe.ledger.membership import count_majority

# From the fault until the standby has committed, and has a session with every clinic.
MAX_TAKEOVER_S = 2.5
_PARTITION_S = 25.0


def find_active(schedule):
    nodes = [node for node in schedule.coordinators if node.is_running and node.service._epoch]
    return max(nodes, key=lambda node: node.service._epoch[0].view.state.epoch, default=None)


def _count_sessions(node):
    return len(node.service._epoch[1].connections) if node.service._epoch else 0


def _settle_network(schedule):
    """Return the active coordinator and the standby, once every node is connected to both."""
    world = schedule.world
    world.slow_share, deadline = 0.0, world.now + 60
    schedule.start_other_coordinator()
    while True:
        schedule.advance_time(schedule.random.uniform(0.5, 1.5))
        active = find_active(schedule)
        if active and all(
            len(node.service.ledger.connections) == len(schedule.genesis.witnesses)
            and len(node.service._clinic_links._connections) == len(schedule.clinics)
            for node in schedule.coordinators
        ):
            # The lease's grace is longer for a while after a pause.
            schedule.advance_time(10 * bool(schedule.trace))
            schedule.wait_for_step(schedule.random.choice(("put_blobs", "Merge", "Assignment")))
            assert find_active(schedule) is active, "a standby took over from a healthy coordinator"
            return active, next(node for node in schedule.coordinators if node is not active)
        assert world.now < deadline, "liveness: the nodes do not connect to both coordinators"


def fail_active_coordinator(schedule):
    """The standby takes over quickly, and the old coordinator returns as its standby."""
    active, standby = _settle_network(schedule)
    epoch_count = schedule.oracle.counts["epoch_started"]
    match fault := schedule.random.choice(("freeze", "kill", "power loss")):
        case "freeze":
            active.process.pause(2 * MAX_TAKEOVER_S)
        case _:
            active.start_process(active.stop_process(0 if fault == "kill" else 30), 2 * MAX_TAKEOVER_S)
    schedule.advance_time(MAX_TAKEOVER_S)
    assert _count_sessions(standby) == len(schedule.clinics), (
        f"no takeover within {MAX_TAKEOVER_S} s of a {fault}"
    )
    schedule.advance_time(3 * MAX_TAKEOVER_S)
    assert schedule.oracle.counts["epoch_started"] == epoch_count + 1, "the takeover flaps"
    # After a power loss, witnesses take longer to close their old connections.
    leader = active.service.ledger.find_leader()
    assert fault == "power loss" or leader == f"{standby.name}:1", f"{active.name} follows {leader}"
    return f"{fault} of {active.name}"


def partition_one_way(schedule):
    """Each coordinator loses one direction to some witnesses. Only a better standby takes over."""
    active, standby = _settle_network(schedule)
    generator, world = schedule.random, schedule.world
    hosts = [node.name for node in schedule.clinics.values() if node.config.witness]
    majority, reached_counts = count_majority(len(hosts)), {}
    for node, max_count in ((active, len(hosts)), (standby, generator.choice((0, 1, len(hosts))))):
        names = generator.sample(hosts, generator.randint(0, max_count))
        for name in names:
            world.blocked_until[generator.choice(((name, node.name), (node.name, name)))] = (
                world.now + _PARTITION_S
            )
        reached_counts[node.name] = len(hosts) - len(names)
    is_takeover_due = reached_counts[active.name] < majority < reached_counts[standby.name]
    expected_count = schedule.oracle.counts["epoch_started"] + is_takeover_due
    schedule.advance_time(_PARTITION_S - 0.1)
    epoch_count = schedule.oracle.counts["epoch_started"]
    assert epoch_count == expected_count, f"{epoch_count} epochs, not {expected_count}, with {reached_counts}"
    return str(reached_counts)


ACTIONS = {action.__name__: action for action in (fail_active_coordinator, partition_one_way)}
