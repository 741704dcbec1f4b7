"""What the dashboard remembers across restarts and takeovers. It may be lost at any time."""

import logging
import statistics
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import Final, Literal

import msgspec

from peermoe.coordinator.dashboard.overview import Event, RoundSummary, summarise_round
from peermoe.errors import InputError
from peermoe.ledger import records
from peermoe.model.protocol import SHARED
from peermoe.protocol.control import Health
from peermoe.protocol.reports import ChannelComparison, Quality, RoundResult, Shift
from peermoe.storage.json_files import read_json_file

logger = logging.getLogger(__name__)

ROUND_COUNT: Final = 64
_EVENT_COUNT: Final = 20
# A shorter absence is not worth the bytes of a copy to the standbys.
_MIN_ABSENCE_S: Final = 5


class ClinicHistory(msgspec.Struct, kw_only=True, gc=False):
    health: Health | None = None
    accuracy: float | None = None
    accuracy_round: int | None = None
    comparison: ChannelComparison | None = None
    quality: Quality | None = None
    shifts: tuple[Shift, ...] = ()
    # Those of `shifts` that began with the first score after a rollback.
    rollback_shifts: tuple[Shift, ...] = ()
    # Those that it used in its last round.
    experts: tuple[int, ...] = ()
    # The last round in which it set out to contribute, and that round's counts.
    contribution_round: int | None = None
    contribution_count: int = 0
    included_count: int = 0


class History(msgspec.Struct, kw_only=True):
    format_version: Literal[1, 2] = 2
    rounds: list[RoundSummary] = []
    clinics: dict[str, ClinicHistory] = {}
    # lineage -> the clinics that used it in the last round
    user_counts: dict[int, int] = {}
    # clinic -> the Unix time since which it is not live
    absent_since: dict[str, int] = {}
    # refusal or failure code -> count, over all epochs
    problem_counts: dict[str, int] = {}
    # sequence -> the Unix time of the commit, for the events whose records have no time
    commit_times: dict[int, float] = {}
    # The remaining fields are derived from the ledger's records up to this sequence.
    sequence: int = 0
    ledger_round: int = 0
    closed_round: int = 0
    # clinic -> how many of its contributions have been merged
    merged_counts: dict[str, int] = {}
    events: list[Event] = []
    # A model change and the replacement of a lost head count as rollbacks.
    rollback_round: int | None = None

    def __post_init__(self) -> None:
        # Version 2 only adds fields.
        self.format_version = 2

    @property
    def last_round(self) -> int:
        return self.rounds[-1].round if self.rounds else 0

    def predates_rollback(self, round_number: int | None) -> bool:
        """Whether an accuracy of `round_number` may be that of a model which a rollback has replaced."""
        return (
            round_number is not None
            and self.rollback_round is not None
            and round_number <= self.rollback_round
        )

    def is_score_outdated(self, round_number: int) -> bool:
        """Whether a later round or a rollback has followed the score of `round_number`."""
        return round_number < max(self.closed_round, self.last_round) or self.predates_rollback(round_number)

    def list_events(self) -> list[Event]:
        return [
            msgspec.structs.replace(event, time=event.time or self.commit_times.get(event.sequence))
            for event in self.events
        ]

    def compute_metrics(self) -> dict[str, float]:
        """Return the means of the clinics' last scores since any rollback, and how many report a shift."""
        clinics = self.clinics.values()
        scored = [clinic for clinic in clinics if not self.predates_rollback(clinic.accuracy_round)]
        qualities = [clinic.quality for clinic in scored if clinic.quality]
        columns = {name: [getattr(item, name) for item in qualities] for name in Quality.__struct_fields__}
        metrics: dict[str, float] = {"shifted_clinic_count": sum(bool(clinic.shifts) for clinic in clinics)}
        for name, values in (columns | {"accuracy": [clinic.accuracy for clinic in scored]}).items():
            if known := [value for value in values if value is not None]:
                metrics[f"mean_{name}"] = statistics.fmean(known)
        return metrics

    def map_witness_hosts(self) -> dict[str, str]:
        reports = ((name, clinic.health) for name, clinic in self.clinics.items())
        return {health.witness: name for name, health in reports if health and health.witness}

    def add_records(self, numbered: Iterable[tuple[int, records.Record]], time: float | None = None) -> None:
        """Records that do not directly follow `sequence` are skipped. `time` is that of their commit."""
        for sequence, record in numbered:
            if isinstance(record, records.RecordsLost) and sequence <= self.sequence:
                # The ledger reuses the sequences of the lost records, so the recorder reads it again.
                self.sequence = self.ledger_round = self.closed_round = 0
                self.merged_counts, self.events, self.rollback_round = {}, [], None
                self.commit_times = {
                    key: value for key, value in self.commit_times.items() if key <= record.kept_sequence
                }
            if sequence != self.sequence + 1:
                continue
            self.sequence = sequence
            match record:
                case records.ContributionSaved():
                    pass
                case records.VersionCommitted():
                    for contribution in record.contributions:
                        name = contribution.contribution_id.rsplit(":", 2)[0]
                        self.merged_counts[name] = self.merged_counts.get(name, 0) + 1
                case records.RoundOpened():
                    self.ledger_round = record.round
                case records.RoundClosed():
                    self.closed_round = record.round
                case _:
                    if isinstance(record, records.VersionRolledBack | records.ModelReplaced):
                        self.rollback_round = self.ledger_round
                    if description := self._describe_record(record):
                        event = Event(self.ledger_round, description, _get_record_time(record), sequence)
                        self._add_event(event, time)

    def _add_event(self, event: Event, commit_time: float | None) -> None:
        self.events = [*self.events[1 - _EVENT_COUNT :], event]
        if commit_time and not event.time:
            times = [*self.commit_times.items(), (event.sequence, commit_time)]
            self.commit_times = dict(times[-_EVENT_COUNT:])

    def _describe_record(self, record: records.Record) -> str | None:
        match record:
            case records.VersionRolledBack(replaces_lost_head=True):
                return f"Version {record.parent_version} of expert {record.expert} was lost"
            case records.RecordsLost():
                return f"The ledger may have lost records after sequence {record.kept_sequence}"
            case records.ContributionLost():
                return f"Contribution {record.contribution_id} was lost"
            case records.ModelReplaced(release=None):
                return "Model replaced"
            case records.VersionRolledBack(replaces_model=True, release=None):
                return None
            # A rollback has one record for each lineage, and the shared parts have one lineage.
            case records.VersionRolledBack() if record.expert == SHARED:
                if record.target_round is not None:
                    return f"Rolled back to round {record.target_round}"
                return f"Rolled back to release {record.release}" if record.release else "Rolled back"
            case records.TrainingPaused():
                return "Training paused"
            case records.TrainingResumed():
                return "Training resumed"
            case records.ReleaseCreated(is_daily=False):
                return f"Release {record.name} created"
            case records.ReleaseDeleted() if not record.name.startswith(records.DAILY_PREFIX):
                return f"Release {record.name} deleted"
            case records.ReleasePromoted():
                names = sorted(set(record.clinics).difference(record.renumbered_clinics))
                others = f" and {len(names) - 3} more" if names[3:] else ""
                return f"Release {record.name} promoted to {', '.join(names[:3]) or 'all clinics'}{others}"
            case records.NodeRevoked(role="rotation"):
                return f"The key of {record.name} was rotated"
            case records.NodeRevoked():
                return f"{record.role.capitalize()} {record.name} {record.reason}"
            case records.EpochStarted() if self.ledger_round:
                return f"Epoch {record.epoch} started, after a restart or a takeover"
        return None

    def update_absences(self, absences_s: Mapping[str, float], time: float) -> bool:
        """Return whether any has changed. A known start stays, because a new epoch measures from its own."""
        previous = self.absent_since
        self.absent_since = {
            name: previous.get(name) or round(time - absence_s)
            for name, absence_s in absences_s.items()
            if name in previous or absence_s >= _MIN_ABSENCE_S
        }
        return self.absent_since != previous

    def get_clinic(self, name: str) -> ClinicHistory:
        return self.clinics.get(name) or self.clinics.setdefault(name, ClinicHistory())

    def set_health(self, name: str, health: Health) -> None:
        clinic = self.get_clinic(name)
        clinic.health = health
        if health.has_test_notes is False:
            clinic.accuracy = clinic.accuracy_round = clinic.comparison = clinic.quality = None

    def add_round(self, result: RoundResult, members: Collection[str]) -> None:
        """A clinic that was not measured counts with its last accuracy, so that absences move no mean."""
        for name, outcome in result.clinics.items():
            clinic = self.get_clinic(name)
            if outcome.has_finished:
                self._set_shifts(clinic, outcome.shifts)
            if outcome.accuracy is not None:
                clinic.accuracy, clinic.accuracy_round = outcome.accuracy, result.round
                clinic.comparison, clinic.quality = outcome.comparison, outcome.quality
            if outcome.contribution_count:
                clinic.contribution_round = result.round
                clinic.contribution_count = outcome.contribution_count
                clinic.included_count = outcome.included_count
        self.clinics = {name: clinic for name, clinic in self.clinics.items() if name in members}
        accuracies = [
            clinic.accuracy
            for clinic in self.clinics.values()
            if clinic.accuracy is not None
            and self.predates_rollback(clinic.accuracy_round) == self.predates_rollback(result.round)
        ]
        summary = summarise_round(result)
        summary.accuracy = statistics.fmean(accuracies) if accuracies else None
        summary.accuracy_clinic_count = len(accuracies)
        self.append_summaries([summary])

    def _set_shifts(self, clinic: ClinicHistory, shifts: tuple[Shift, ...]) -> None:
        attributed = set(clinic.rollback_shifts)
        if self.predates_rollback(clinic.accuracy_round):
            # The label mix does not depend on the model.
            attributed |= set(shifts).difference(clinic.shifts, ["label_mix"])
        clinic.shifts = shifts
        clinic.rollback_shifts = tuple(shift for shift in shifts if shift in attributed)

    def append_summaries(self, summaries: list[RoundSummary]) -> None:
        *earlier, last = (self.rounds + summaries)[-ROUND_COUNT:]
        # The page shows only the last round's notices.
        self.rounds = [*(msgspec.structs.replace(item, notices=[]) for item in earlier), last]


def _get_record_time(record: records.Record) -> float | None:
    match record:
        case records.EpochStarted():
            return record.started_at
        case records.ReleaseCreated():
            return record.created_at
        case records.OperatorRecord(time=float() as time):
            return time
    return None


def load_history(path: Path) -> History:
    try:
        return read_json_file(path, History, "it will be replaced") if path.exists() else History()
    except InputError as error:
        logger.warning("the dashboard starts without its history: %s", error)
        return History()
