"""Tells an outage that needs an operator from an ordinary wait."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping

from peermoe.coordinator.dashboard.history import ClinicHistory
from peermoe.ledger.membership import count_majority, count_recovery_quorum
from peermoe.protocol.control import Health
from peermoe.protocol.reports import Shift, Status

STOP_PREFIX = "Training has stopped"
_HOLDER_COUNT = 2
_MAX_LISTED_COUNT = 10
_SHIFT_TEXTS: dict[Shift, str] = {
    "accuracy": "Accuracy on the test notes has fallen",
    "abstentions": "Abstentions on the test notes have risen",
    "label_mix": "The mix of labels in the training notes has changed",
}
# By whether the shift began with a rollback.
_SHIFT_ENDINGS = {
    False: ". Check the exports there.",
    True: " since the rollback or model change. Evaluate the model before you promote it.",
}
_FATAL_PROBLEMS = ("missing", "empty", "unreadable")


def _format_names(names: list[str]) -> str:
    unlisted_count = len(names[_MAX_LISTED_COUNT:])
    return ", ".join(names[:_MAX_LISTED_COUNT]) + (f" and {unlisted_count} more" if unlisted_count else "")


def describe_witnesses(witnesses: Collection[str], hosts: Mapping[str, str]) -> str:
    return ", ".join(f"{hosts[name]} ({name})" if name in hosts else name for name in sorted(witnesses))


def describe_alarm(
    status: Status,
    absent_witnesses: Collection[str],
    hosts: Mapping[str, str],
    is_committing: bool,
    live_reports: Iterable[Health],
) -> str:
    """Return an empty string unless an operator must act. `hosts` maps a witness to its clinic."""
    if status.ledger_loss:
        return (
            f"The ledger was recovered from stale witnesses: {status.ledger_loss}. Repeat those revocations "
            "and promotions, and run `peermoe accept-loss`."
        )
    if 2 * len(absent_witnesses) >= status.witness_count:
        return (
            f"{STOP_PREFIX}: the ledger has lost {len(absent_witnesses)} of {status.witness_count} "
            f"witnesses. Start or reconnect {describe_witnesses(absent_witnesses, hosts)}."
        )
    if not is_committing:
        return f"{STOP_PREFIX}: the ledger cannot commit ({status.detail})."
    # An author is not a holder of its own contribution.
    needed_count = _HOLDER_COUNT + (status.live_clinic_count == status.live_inbound_count)
    if status.round and status.live_inbound_count < needed_count:
        return (
            f"{STOP_PREFIX}: saving needs {needed_count} live clinics that accept connections, "
            f"and there are {status.live_inbound_count}."
        )
    if status.destroyed:
        return (
            f"No clinic has a copy of {'; '.join(status.destroyed)}. Restore a holder's state directory. "
            "Otherwise a head is replaced by earlier weights, a contribution is retired, and a release must "
            "be deleted."
        )
    trainers = [health for health in live_reports if health.is_training and not status.privacy_epsilon]
    if trainers and all(not item.note_count or item.export_problem in _FATAL_PROBLEMS for item in trainers):
        # A clinic keeps its notes in memory while its exports are unreadable.
        exception = ", except on notes read earlier" if any(health.note_count for health in trainers) else ""
        if any(health.export_problem == "unreadable" for health in trainers):
            return "Every live clinic has a missing, empty or unreadable export, so new notes may not train."
        return f"No live clinic has an export with labelled notes, so nothing trains{exception}."
    return ""


def list_warnings(status: Status, absent_witnesses: Collection[str], hosts: Mapping[str, str]) -> list[str]:
    warnings = []
    tolerated_count = status.witness_count - len(absent_witnesses) - count_majority(status.witness_count)
    if absent_witnesses and tolerated_count >= 0:
        consequence = "" if tolerated_count else " One more stops training."
        if status.witness_count - len(absent_witnesses) < count_recovery_quorum(status.witness_count):
            consequence = " One more stops training, and no coordinator can restart or take over."
        warnings.append(
            f"The ledger has lost {len(absent_witnesses)} of {status.witness_count} witnesses.{consequence} "
            f"Start or reconnect {describe_witnesses(absent_witnesses, hosts)}."
        )
    if status.round and status.live_inbound_count == _HOLDER_COUNT < status.live_clinic_count:
        warnings.append(
            f"Only {_HOLDER_COUNT} live clinics accept connections, so their own contributions are not saved."
        )
    if status.lost_count:
        warnings.append(
            f"No clinic has a copy of {status.lost_count} versions or updates, so a rollback "
            "cannot restore them. `peermoe release` marks the affected releases."
        )
    if status.retention_limit is not None:
        warnings.append(
            "`disk_limit_mb` leaves no room for third copies, and a rollback to a round reaches back "
            f"{status.retention_limit} merges. At 0, rounds may train fewer experts, and merges stop if "
            "heads and releases fill the limit. Raise it, or delete releases."
        )
    if status.disk_fault:
        warnings.append(f"The coordinator has a disk fault: {status.disk_fault}.")
    if status.version_mismatch:
        warnings.append(f"Nodes are refused because of a {status.version_mismatch}.")
    return warnings


def list_input_warnings(reports: Mapping[str, Health | None]) -> list[str]:
    """Name the clinics that read the same note differently from most others."""
    warnings = []
    for index, setting in enumerate(("vocabulary", "text_columns")):
        digests = {name: health.input_digests[index] for name, health in sorted(reports.items()) if health}
        counts = Counter(digests.values())
        if len(counts) > 1:
            common_digest = max(counts, key=lambda digest: (counts[digest], not digest))
            names = [name for name, digest in digests.items() if digest != common_digest]
            warnings.append(
                f"The setting `{setting}` differs from that of {counts[common_digest]} other clinics at "
                + _format_names(names)
                + ", so one note can get different answers. Use the same value in each clinic.toml."
            )
    return warnings


def list_shift_warnings(clinics: Mapping[str, ClinicHistory]) -> list[str]:
    names = defaultdict(list)
    for name, clinic in sorted(clinics.items()):
        for shift in clinic.shifts:
            names[shift, shift in clinic.rollback_shifts].append(name)
    return [
        f"{_SHIFT_TEXTS[shift]} at {_format_names(items)}{_SHIFT_ENDINGS[follows_rollback]}"
        for (shift, follows_rollback), items in sorted(names.items())
    ]
