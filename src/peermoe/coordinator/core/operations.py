"""Revokes a node's keys, at the operator's request or when a clinic leaves."""

from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.repair import Repairer
from peermoe.errors import RefusalError
from peermoe.ledger.records import NodeRevoked
from peermoe.ledger.state import LedgerState
from peermoe.protocol.control import KeysRevoked


def create_revocation(state: LedgerState, name: str, reason: str, keeps_contributions: bool) -> NodeRevoked:
    """Return the record that revokes every key of a clinic or witness."""
    role = next((role for role in ("clinic", "witness") if name in state.keys.get(role, {})), None)
    if role is None:
        raise RefusalError("unknown_node", f"no clinic or witness named {name!r} has an unrevoked key")
    retired = [
        pending.record.contribution_id
        for chain in state.lineages.values()
        for pending in chain.pending.values()
        if role == "clinic" and pending.record.clinic == name and not keeps_contributions
    ]
    keys = tuple(sorted(state.keys[role][name]))
    return NodeRevoked(name=name, role=role, keys=keys, reason=reason, retired_contributions=tuple(retired))


def commit_revocation(context: Context, record: NodeRevoked) -> None:
    context.outbox.append_record(record)
    for expert in context.state.versions if record.retired_contributions else ():
        context.holdings.release_obsolete_pins(expert)
    for clinic in context.fleet.members:
        context.outbox.send_message(clinic, KeysRevoked(record.keys))


def has_pending_work(context: Context, repairer: Repairer, clinic: str) -> bool:
    """Whether the clinic is still needed as a holder, or is the author of an unmerged contribution."""
    replicas = repairer.replicas
    return (
        replicas.is_needed(clinic)
        or bool(replicas.list_last_copies(clinic))
        or any(
            pending.record.clinic == clinic
            for chain in context.state.lineages.values()
            for pending in chain.pending.values()
        )
    )
