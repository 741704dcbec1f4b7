"""The operator's changes to the ledger: revocation and rollback."""

from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.repair import Repairer
from peermoe.errors import RefusalError
from peermoe.ledger.records import NodeRevoked, VersionRolledBack, format_expert
from peermoe.ledger.state import LedgerState
from peermoe.model.protocol import SHARED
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


def has_obligations(context: Context, repairer: Repairer, clinic: str) -> bool:
    """Whether the clinic is a holder of record, or the author of an unmerged contribution."""
    return clinic in repairer.list_holders() or any(
        pending.record.clinic == clinic
        for chain in context.state.lineages.values()
        for pending in chain.pending.values()
    )


def roll_back_model(
    context: Context, repairer: Repairer, round_number: int
) -> list[VersionRolledBack] | None:
    """Republish every lineage's weights as of the end of `round_number`, all or nothing.

    A lineage with unchanged weights gets a new version too: its saved and in-flight contributions were
    trained together with the reverted parts. Returns None while a restored version still lacks two live
    holders; call again later.
    """
    state = context.state
    if not 0 <= round_number <= state.round_number:
        raise RefusalError("bad_request", f"round {round_number} is not between 0 and {state.round_number}")
    targets = {}
    for lineage, chain in state.lineages.items():
        retained = state.list_retained(lineage)
        target = next((version for version in reversed(retained) if version.round <= round_number), None)
        if target is None:
            raise RefusalError(
                "outside_retention",
                f"round {round_number} is outside the retention window: the oldest retained version "
                f"of expert {format_expert(chain.expert)} is from round {retained[0].round}",
            )
        if chain.expert >= SHARED:
            targets[lineage] = target
    holders = {
        lineage: repairer.gather_holders(lineage, target, [target.digest])
        for lineage, target in targets.items()
    }
    if None in holders.values():
        return None
    records = []
    for lineage, target in targets.items():
        chain = state.lineages[lineage]
        record = VersionRolledBack(
            expert=chain.expert,
            lineage=lineage,
            version=state.last_numbers[chain.expert] + 1,
            parent_version=state.get_head(lineage).number,
            restored_version=target.number,
            digest=target.digest,
            round=state.round_number,
            holders=holders[lineage] or (),
            retired_contributions=tuple(chain.pending),
        )
        context.outbox.append_record(record)
        context.heads.publish_head(lineage, context.fleet.members)
        records.append(record)
    return records
