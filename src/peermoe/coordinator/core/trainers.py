"""Records which clinics train, so that a new coordinator knows the absent ones."""

from peermoe.coordinator.core.context import Context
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


def record_trainers(context: Context) -> None:
    """Call before another record, so that the ledger of an idle network does not change."""
    recorded, current = context.state.trainers, list_trainers(context)
    if names := sorted({name for name, _ in recorded.items() ^ current.items()}):
        without_notes = tuple(
            name
            for name in names
            if name not in current and (health := context.fleet.members[name].health) and health.is_training
        )
        trainers = {name: current.get(name) for name in names}
        context.outbox.append_record(TrainersChanged(trainers=trainers, without_notes=without_notes))
