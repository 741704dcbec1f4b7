"""Read-only summaries of the coordinator's state machine."""

from peermoe.coordinator.core.cohorts import count_users
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.ledger.records import format_expert
from peermoe.protocol.control import SharedHeads
from peermoe.protocol.reports import ClinicView, FleetView, LineageView


def list_shared_heads(machine: CoordinatorMachine) -> SharedHeads:
    user_counts = count_users(machine.context)
    largest = (
        max(machine.state.list_lineages(expert), key=user_counts.__getitem__)
        for expert in machine.state.versions
    )
    return SharedHeads([machine.context.heads.describe_head(lineage) for lineage in largest])


def describe_fleet(machine: CoordinatorMachine) -> FleetView:
    state, user_counts = machine.state, count_users(machine.context)
    lineages = [
        LineageView(
            expert=format_expert(chain.expert),
            lineage=lineage,
            version=state.get_head(lineage).number,
            digest=state.get_head(lineage).digest,
            holders=state.get_head(lineage).holders,
            user_count=user_counts[lineage],
            unmerged_count=len(chain.pending),
            oldest_retained_round=state.list_retained(lineage)[0].round,
        )
        for lineage, chain in state.lineages.items()
    ]
    return FleetView(
        clinics=[_describe_clinic(machine, name) for name in sorted(state.keys.get("clinic", ()))],
        lineages=lineages,
        under_replicated=machine.repairer.list_under_replicated(),
        problem_counts=dict(machine.fleet.problem_counts),
    )


def _describe_clinic(machine: CoordinatorMachine, name: str) -> ClinicView:
    member = machine.fleet.members.get(name)
    if member is None or not member.is_connected:
        state = "disconnected" if name in machine.state.joined_sequences else "never_connected"
    else:
        state = "unresponsive" if not member.is_live else "leaving" if member.is_leaving else "live"
    problem_round, problem = member.last_problem if member and member.last_problem else (None, None)
    return ClinicView(
        name=name,
        state=state,
        absent_s=None if machine.fleet.is_live(name) else round(machine.fleet.get_absence_s(name), 1),
        inbound=bool(member and member.peer),
        uplink_mbps=member.uplink_mbps if member else None,
        downlink_mbps=member.downlink_mbps if member else None,
        held_blob_count=len(machine.context.holdings.pins_by_clinic.get(name, ())),
        last_problem=problem,
        last_problem_round=problem_round,
    )
