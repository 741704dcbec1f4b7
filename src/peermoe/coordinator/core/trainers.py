"""Records which clinics train, so that a new coordinator knows the absent ones."""

import msgspec

from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.fleet import Member
from peermoe.ledger.records import TrainersChanged


def list_trainers(context: Context) -> dict[str, bool]:
    """Return the clinics that have training notes, each with whether it has ever announced work."""
    trainers = dict(context.state.trainers)
    for name, member in context.fleet.members.items():
        # `note_count` is None while a clinic reads its exports, and always if it has no data directory.
        has_intent = member.intent_round >= max(context.state.round_number, 1)
        if not member.health or (member.health.note_count is None and not has_intent):
            continue
        if member.health.is_training and member.health.note_count and name in context.state.joined_sequences:
            trainers[name] = trainers.get(name) or (member.has_announced_work and bool(member.usage))
        else:
            trainers.pop(name, None)
    return trainers


def list_trainers_without_notes(context: Context, trainers: dict[str, bool]) -> set[str]:
    """Return the former trainers that are still configured to train. `trainers` are the current ones."""
    state, members = context.state, context.fleet.members
    return {
        name
        for name in state.trainers_without_notes.union(state.trainers).difference(trainers)
        if name not in members or not (health := members[name].health) or health.is_training
    }


def _has_selected_nothing(context: Context, name: str) -> bool:
    """Whether the clinic's current notes, or without any its last recorded ones, have selected no expert."""
    member, selection = context.fleet.members.get(name), context.selections.latest.get(name)
    is_recorded = name in context.state.clinics_with_too_few_notes
    if not (member and member.health and member.health.note_count):
        return is_recorded
    if selection is None:
        return is_recorded and context.state.insufficient_note_counts.get(name) == member.health.note_count
    return selection.note_count == member.health.note_count and not member.has_announced_work


def record_note_sufficiency(context: Context, member: Member) -> None:
    """Call after a `Health` or `Intent`: the notes may be gone before the next `record_trainers`."""
    state, name, health = context.state, member.name, member.health
    if not (health and health.is_training and health.note_count) or name not in state.joined_sequences:
        return
    has_too_few_notes = not state.trainers.get(name) and _has_selected_nothing(context, name)
    if has_too_few_notes == (name in state.clinics_with_too_few_notes):
        return
    # With a norm history no API delta waits, so the change costs no commit of its own.
    if not state.get_norm_context(0).network.is_from_trainers:
        context.outbox.append_record(
            TrainersChanged(
                trainers={name: False},
                with_too_few_notes=(name,) if has_too_few_notes else (),
                insufficient_note_counts={name: health.note_count} if has_too_few_notes else msgspec.UNSET,
            )
        )


def record_trainers(context: Context) -> None:
    """Call before another record, so that the ledger of an idle network does not change."""
    recorded, current = context.state.trainers, list_trainers(context)
    former = list_trainers_without_notes(context, current)
    changed = {name for name, _ in recorded.items() ^ current.items()}
    unannounced = former.union(name for name, has_announced in current.items() if not has_announced)
    with_too_few_notes = {name for name in unannounced if _has_selected_nothing(context, name)}
    changed |= with_too_few_notes ^ context.state.clinics_with_too_few_notes
    if names := sorted(changed | (context.state.trainers_without_notes - former)):
        without_notes = tuple(name for name in names if name in former)
        trainers = {name: current.get(name) for name in names}
        context.outbox.append_record(
            TrainersChanged(
                trainers=trainers,
                without_notes=without_notes,
                with_too_few_notes=tuple(name for name in names if name in with_too_few_notes),
            )
        )
