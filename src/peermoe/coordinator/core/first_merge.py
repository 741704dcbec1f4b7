"""Decides whether API deltas wait for a later merge by trainers, whose norms will bound theirs."""

from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.trainers import list_trainers, list_trainers_without_notes


def expects_trainer_work(context: Context, *, is_training: bool) -> bool:
    """Whether any trainer may still contribute. `is_training` is False after a run's last training round."""
    if not is_training and _has_trainer_merge(context):
        return False
    trainers, members = list_trainers(context), context.fleet.members
    if list_trainers_without_notes(context, trainers) - context.state.clinics_with_too_few_notes:
        return True
    if any(has_announced and _can_contribute(context, name) for name, has_announced in trainers.items()):
        return True
    unannounced = [name for name, has_announced in trainers.items() if not has_announced]
    # Such a clinic announces work without usage, so this model routes no notes to any expert.
    if any(name in members and members[name].has_announced_work for name in unannounced):
        return False
    return not all(_has_too_few_notes(context, name, is_training) for name in unannounced)


def _has_trainer_merge(context: Context) -> bool:
    """Whether trainers have merged since the last rollback, if only deltas of a negligible norm."""
    return any(
        (chain.example_counts.main_counts or chain.example_counts.mean_minor_count)
        and context.state.get_head(lineage).number > chain.min_base_version
        for lineage, chain in context.state.lineages.items()
    )


def _can_contribute(context: Context, name: str) -> bool:
    """False for a trainer whose own API deltas have used all its identities."""
    state, member = context.state, context.fleet.members.get(name)
    experts = member.example_counts if member else ()
    heads = [state.get_head(state.get_lineage(name, expert)) for expert in experts]
    # A trainer that cannot download the shared parts announces no expert.
    return not heads or any(name not in head.authors for head in heads)


def _has_too_few_notes(context: Context, name: str, is_training: bool) -> bool:
    """Whether a trainer that has never announced work has selected with its notes and the shared parts."""
    member, selection = context.fleet.members.get(name), context.selections.latest.get(name)
    if not (member and member.health and member.health.note_count):
        return False
    if selection is None:
        # After the run, no clinic selects again for a new coordinator.
        return not is_training and member.health.used_experts is not None
    is_present = member.intent_round == context.state.round_number
    return selection.note_count == member.health.note_count or (is_present and bool(selection.note_count))
