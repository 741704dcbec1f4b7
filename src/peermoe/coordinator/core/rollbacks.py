"""Republishes an earlier model on every lineage, all or nothing.

A lineage with unchanged weights gets a new version too: its saved and in-flight contributions were trained
together with the reverted parts. Both functions return None or `ConfirmHolders` while they have to wait; call
them again later. No clinic predicts until it has the restored weights, so their holders must be reachable.
Seeded initial weights need no holder, because every clinic computes them.
"""

from collections.abc import Collection, Mapping, Sequence
from functools import partial

from peermoe.coordinator.core import replacements
from peermoe.coordinator.core.cohorts import move_clinics
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.events import ConfirmHolders, RequestConversions
from peermoe.coordinator.core.repair import Repairer
from peermoe.errors import RefusalError
from peermoe.ledger.records import LineageClosed, LineageSplit, VersionRolledBack, format_expert
from peermoe.ledger.releases import ReleasedLineage, ReleasedVersion
from peermoe.ledger.state import LedgerState, Version
from peermoe.migrations.norm_histories import find_norm_history
from peermoe.model.protocol import FROZEN
from peermoe.protocol.control import Conversion


def roll_back_model(
    context: Context, repairer: Repairer, round_number: int, confirmed: frozenset[str] | None = None
) -> list[VersionRolledBack] | ConfirmHolders | None:
    """Restore each lineage's weights as of the end of `round_number`, once two live peers hold them."""
    state = context.state
    if not 0 <= round_number <= state.round_number:
        raise RefusalError("bad_request", f"round {round_number} is not between 0 and {state.round_number}")
    if round_number < state.min_rollback_round:
        raise RefusalError(
            "outside_retention",
            f"a rollback to a release has changed the cohorts since round {round_number}, or the model was "
            "replaced; `peermoe release` lists the checkpoints that can be restored",
        )
    if round_number in state.legacy.ambiguous_rounds:
        raise RefusalError(
            "outside_retention",
            f"the ledger snapshot of release 0.1.0 does not state whether its rollback came before or after "
            f"the end of round {round_number}; choose another round, or a checkpoint from `peermoe release`",
        )
    targets = {}
    for lineage, chain in state.lineages.items():
        if (target := state.find_round_version(lineage, round_number)) is None:
            retained = state.list_retained_versions(lineage)
            raise RefusalError(
                "outside_retention",
                f"round {round_number} is outside the retention window: the oldest retained version of "
                f"expert {format_expert(chain.expert)} is from round {retained[0].round}; `peermoe release` "
                "lists older checkpoints",
            )
        if chain.expert != FROZEN:
            targets[lineage] = target
    holders = {
        lineage: repairer.gather_holders(lineage, target, context.fleet.isolated_names) or ()
        for lineage, target in targets.items()
        if not state.is_seeded(target)
    }
    if not all(holders.values()):
        return None
    if request := _request_confirmation(holders, confirmed):
        return request
    records = [
        _restore_version(context, lineage, target, holders.get(lineage, ()), target_round=round_number)
        for lineage, target in targets.items()
    ]
    return _publish_versions(context, records)


def roll_back_to_release(
    context: Context,
    repairer: Repairer,
    name: str,
    confirmed: frozenset[str] | None = None,
    conversions: Sequence[Conversion] = (),
) -> list[VersionRolledBack] | ConfirmHolders | RequestConversions | None:
    """Give every clinic the model that it had in the release. Cohorts change only between rounds."""
    state = context.state
    model = replacements.find_other_model(state, name)
    items = [item for item in state.releases.get_release(name).lineages if model or item.expert != FROZEN]
    members = _list_members(state, items)
    items = [item for item in items if item.lineage in state.lineages or members[item.lineage]]
    targets = {item.lineage: state.releases.versions[item.expert][item.version_key] for item in items}
    context.rollback_times[name] = context.fleet.now
    if model and state.is_round_open:
        return None
    if model and (
        call := replacements.substitute_seeded_versions(context, model, items, targets, conversions)
    ):
        return call
    isolated = context.fleet.isolated_names
    holders = {
        item.lineage: repairer.gather_holders(item.expert, targets[item.lineage], isolated) or ()
        for item in items
        if model or not state.is_seeded(targets[item.lineage])
    }
    later = {key: chain.expert for key, chain in state.lineages.items() if key >= 0 and key not in targets}
    has_moves = any(
        state.get_lineage(clinic, item.expert) != item.lineage
        for item in items
        for clinic in members[item.lineage]
    )
    changes_cohorts = has_moves or bool(later or model)
    if not all(holders.values()) or (state.is_round_open and changes_cohorts):
        return None
    if request := _request_confirmation(holders, confirmed):
        return request
    context.rollback_times.pop(name, None)
    if model:
        replacements.record_replacement(context, model, name)
    restore_version = partial(
        _restore_version, context, release=name, changes_cohorts=changes_cohorts, replaces_model=bool(model)
    )
    records = []
    for item in items:
        expert, lineage = item.expert, item.lineage
        if lineage not in state.lineages:
            lineage = state.next_lineage
            split = LineageSplit(expert=expert, lineage=lineage, source=expert, round=state.round_number)
            context.outbox.append_record(split)
        records.append(restore_version(lineage, targets[item.lineage], holders.get(item.lineage, ())))
        if moved := [
            clinic for clinic in members[item.lineage] if state.get_lineage(clinic, expert) != lineage
        ]:
            move_clinics(context, expert, lineage, moved)
    for lineage, expert in later.items():
        # Only a rollback can retire the contributions that would keep this lineage open.
        records.append(restore_version(lineage, targets[expert], holders.get(expert, ())))
        context.outbox.append_record(LineageClosed(expert=expert, lineage=lineage))
    return _publish_versions(context, records)


def replace_lost_heads(context: Context, repairer: Repairer, merging_lineages: Collection[int]) -> None:
    """Continue each lineage whose head has no copy, or was lost with the ledger's last records, from its
    newest weights that have one."""
    state = context.state
    # The frozen tensors have one version.
    lineages = set(repairer.list_lost_heads()) - {FROZEN}
    for lineage, chain in state.lineages.items() if state.losses.served_numbers else ():
        if state.get_head(lineage).number < state.losses.get_min_number(chain.expert):
            lineages.add(lineage)
    for lineage in sorted(lineages):
        if lineage in merging_lineages:
            continue
        retained = reversed(state.list_retained_versions(lineage))
        target = next(
            (item for item in retained if not repairer.replicas.is_version_lost(lineage, item)), None
        )
        if target and (holders := repairer.gather_holders(lineage, target, context.fleet.isolated_names)):
            record = _restore_version(context, lineage, target, holders, replaces_lost_head=True)
            _publish_versions(context, [record])


def _request_confirmation(
    holders: Mapping[int, tuple[str, ...]], confirmed: frozenset[str] | None
) -> ConfirmHolders | None:
    names = frozenset[str]().union(*holders.values())
    if confirmed is None or names <= confirmed:
        return None
    groups = frozenset(group for group in holders.values() if not confirmed.issuperset(group))
    return ConfirmHolders(names - confirmed, groups)


def _list_members(state: LedgerState, items: Sequence[ReleasedLineage]) -> Mapping[int, list[str]]:
    """Return each lineage's clinics. For a root, these are only the ones that must return to it."""
    enrolled = state.keys.get("clinic", {})
    members = {item.lineage: [clinic for clinic in item.clinics if clinic in enrolled] for item in items}
    listed = {(clinic, item.expert) for item in items for clinic in members[item.lineage]}
    for clinic, assigned in state.assignments.items():
        for expert in assigned:
            if (clinic, expert) not in listed:
                members[expert].append(clinic)
    return members


def _restore_version(
    context: Context,
    lineage: int,
    target: Version | ReleasedVersion,
    holders: tuple[str, ...],
    release: str | None = None,
    changes_cohorts: bool = False,
    replaces_lost_head: bool = False,
    target_round: int | None = None,
    replaces_model: bool = False,
) -> VersionRolledBack:
    state, chain = context.state, context.state.lineages[lineage]
    # The snapshots of release 0.1.0 have none.
    lacks_norms = chain.expert >= 0 and target.number and not (target.norm_history or replaces_lost_head)
    record = VersionRolledBack(
        expert=chain.expert,
        lineage=lineage,
        version=state.last_numbers[chain.expert] + 1,
        parent_version=state.get_head(lineage).number,
        restored_version=target.number,
        digest=target.digest,
        round=state.round_number,
        holders=holders,
        retired_contributions=() if replaces_lost_head else tuple(chain.pending),
        release=release,
        remainder_digest=target.remainder_digest,
        remainder_size=target.remainder_size,
        package_digest=target.package_digest,
        package_size=target.package_size,
        remainder_ids=target.remainder_ids,
        changes_cohorts=changes_cohorts,
        prunes_repeats=not replaces_lost_head,
        replaces_lost_head=replaces_lost_head,
        target_round=target_round,
        replaces_model=replaces_model,
        is_after_round=not state.is_round_open,
        norm_history=find_norm_history(context.history.list_records, chain.expert, target.number)
        if lacks_norms
        else None,
    )
    context.outbox.append_record(record)
    return record


def _publish_versions(context: Context, records: list[VersionRolledBack]) -> list[VersionRolledBack]:
    for record in records:
        if record.lineage in context.state.lineages:
            context.heads.publish_head(record.lineage, context.fleet.members)
    return records
