"""Revokes a node's keys, at the operator's request or when a clinic leaves."""

from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.repair import Repairer
from peermoe.coordinator.core.replicas import ReplicaIndex
from peermoe.durations import OPERATION_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.ledger.pending import Pending
from peermoe.ledger.records import NodeRevoked
from peermoe.ledger.state import LedgerState
from peermoe.protocol.control import KeysRevoked

# After this silence a clinic is revoked with its last copies, because it may be stolen or destroyed.
_MAX_SILENCE_S = 2 * OPERATION_TIMEOUT_S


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


def awaits_copies(
    context: Context, replicas: ReplicaIndex, clinic: str, unconfirmed: frozenset[str] = frozenset()
) -> bool:
    """Whether the pending revocation of `clinic` would lose something that repair can still copy."""
    fleet = context.fleet
    silent_since = fleet.revocations[clinic].silent_since
    if silent_since is not None and fleet.now - silent_since >= _MAX_SILENCE_S:
        return False

    def is_retiring(pending: Pending) -> bool:
        """A merged contribution stays, and a deferred remainder is computed from it."""
        record, chains = pending.record, context.state.lineages.values()
        is_unmerged = any(record.contribution_id in chain.pending for chain in chains)
        return is_unmerged and fleet.is_retiring(record.clinic)

    return any(
        not (isinstance(subject, Pending) and is_retiring(subject))
        for subject in replicas.list_last_copies(clinic, unconfirmed)
    )


def has_pending_work(context: Context, repairer: Repairer, clinic: str, unconfirmed: frozenset[str]) -> bool:
    """Whether the clinic is still needed as a holder, or is the author of an unmerged contribution."""
    replicas = repairer.replicas
    return (
        replicas.is_needed(clinic)
        or bool(replicas.list_last_copies(clinic, unconfirmed))
        or any(
            pending.record.clinic == clinic
            for chain in context.state.lineages.values()
            for pending in chain.pending.values()
        )
    )
