"""One round: who is awaited, when each lineage seals, and when each clinic is done."""

import enum
from collections import Counter
from dataclasses import dataclass, field
from itertools import islice

from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.fleet import Member
from peermoe.coordinator.core.merges import MergeOutcome, MergeTracker
from peermoe.ledger.records import RoundOpened, format_expert
from peermoe.protocol.control import Assignment, Intent, Withdraw
from peermoe.protocol.reports import ClinicResult, LineageResult, RoundResult

MAX_DEFERRALS = 2

# A clinic that returns after a longer absence is no longer awaited: its remaining uploads would hold up
# every lineage that it belongs to. Its work enters the next merge.
_MAX_ABSENCE_S = 2.0
_LAST_MEMBER_SHARE = 0.15
# When the next round is due and only this share of the contributions is outstanding, their authors get a
# last grace period, provided that their own uplinks do not explain the delay.
_STRAGGLER_SHARE = 0.0025
_STRAGGLER_GRACE_SHARE, _MIN_STRAGGLER_GRACE_S = 0.08, 1.5
_UPLOAD_TIME_MARGIN = 1.15


class _Stage(enum.Enum):
    COLLECTING = enum.auto()
    MERGING = enum.auto()
    SETTLED = enum.auto()


@dataclass(slots=True)
class _LineageRound:
    expert: int
    result: LineageResult
    stage: _Stage = _Stage.COLLECTING
    weights: dict[str, int] = field(default_factory=dict)
    unsaved: set[str] = field(default_factory=set)


@dataclass(slots=True)
class _Participant:
    result: ClinicResult = field(default_factory=ClinicResult)
    experts: set[int] = field(default_factory=set)
    unsaved: set[int] = field(default_factory=set)
    # Experts whose lineage has not settled, or whose merge the clinic does not serve yet.
    unserved: set[int] = field(default_factory=set)
    has_given_up: bool = False


class Round:
    def __init__(
        self,
        context: Context,
        merges: MergeTracker,
        record: RoundOpened,
        opened_at: float,
        deadline_s: float,
        interval_s: float,
        deferral_counts: Counter[int],
    ) -> None:
        self.number = record.round
        self.record = record
        self.opened_at = opened_at
        # A round that a restarted coordinator resumes gets its full time again.
        self.seal_deadline = context.fleet.now + deadline_s
        self.merge_deadline = self.seal_deadline + deadline_s / 2
        self.has_all_intents = False
        self.participants: dict[str, _Participant] = {}
        self._context = context
        self._state = context.state
        self._fleet = context.fleet
        self._merges = merges
        self._deferral_counts = deferral_counts
        self._silent = set(self._fleet.members)
        self._late: set[str] = set()
        self._interval_s = interval_s
        self._straggler_deadline: float | None = None
        self._contribution_megabits = context.codec.typical_size / 125_000
        self._undone: set[str] = set()
        self._lineages: dict[int, _LineageRound] = {}
        for lineage, chain in self._state.lineages.items():
            if chain.expert >= 0:
                result = LineageResult(expert=format_expert(chain.expert), lineage=lineage)
                self._lineages[lineage] = entry = _LineageRound(chain.expert, result)
                if chain.merged_round == self.number:
                    entry.stage, result.version = _Stage.SETTLED, self._state.get_head(lineage).number

    @property
    def elapsed_s(self) -> float:
        return round(self._fleet.now - self.opened_at, 3)

    def get_phase(self) -> str:
        stages = {entry.stage for entry in self._lineages.values()}
        return (
            "saving" if _Stage.COLLECTING in stages else "merging" if _Stage.MERGING in stages else "serving"
        )

    def is_awaited(self, clinic: str) -> bool:
        return self._fleet.members[clinic].is_live and clinic not in self._late

    def list_blocking_clinics(self) -> set[str]:
        """Return the clinics for which a lineage, or the round, is about to wait."""
        blocking = set() if self.has_all_intents else set(self._silent)
        for entry in self._lineages.values():
            is_nearly_saved = len(entry.unsaved) <= _LAST_MEMBER_SHARE * len(entry.weights) + 3
            if entry.stage == _Stage.COLLECTING and is_nearly_saved:
                blocking |= entry.unsaved
        return blocking | self._undone if self.get_phase() == "serving" else blocking

    def has_unsaved_work(self, clinic: str) -> bool:
        participant = self.participants.get(clinic)
        return participant is None or bool(participant.unsaved)

    def handle_return(self, clinic: str, absence_s: float, is_new_process: bool) -> None:
        if absence_s > _MAX_ABSENCE_S or (is_new_process and self.has_all_intents):
            self._late.add(clinic)

    def handle_intent(self, member: Member, intent: Intent) -> None:
        clinic = member.name
        self._silent.discard(clinic)
        participant = self.participants.setdefault(clinic, _Participant())
        # A clinic that restarted in this round may have chosen other experts, and will not serve the old.
        for expert in participant.experts - member.followed:
            self._stop_awaiting_save(
                clinic, participant, self._lineages[self._state.get_lineage(clinic, expert)]
            )
            participant.has_given_up = True
        holders = {}
        for expert, example_count in intent.example_counts.items():
            lineage = self._state.get_lineage(clinic, expert)
            entry = self._lineages[lineage]
            is_used = self._state.is_identity_used(clinic, expert, self._state.get_head(lineage).number)
            if entry.stage == _Stage.COLLECTING and not is_used:
                holders[expert] = self._context.placement.rank_holders(clinic, lineage)
                entry.unsaved.add(clinic)
                participant.unsaved.add(expert)
            entry.weights[clinic] = example_count
            self._add_expert(clinic, participant, entry)
        self._context.outbox.send_message(clinic, Assignment(self.number, holders))

    def handle_settled_contribution(self, clinic: str, expert: int, is_saved: bool) -> None:
        lineage = self._state.get_lineage(clinic, expert)
        entry, participant = self._lineages[lineage], self.participants.get(clinic)
        # Late work on an older base does not stand in for this round's contribution.
        if participant and self._state.is_identity_used(clinic, expert, self._state.get_head(lineage).number):
            self._stop_awaiting_save(clinic, participant, entry)
            if is_saved:
                participant.result.saved_s = self.elapsed_s

    def handle_withdraw(self, clinic: str, message: Withdraw) -> None:
        participant = self.participants.get(clinic)
        if participant is None or message.expert not in participant.experts:
            return
        if message.is_serving:
            participant.has_given_up = True
        else:
            entry = self._lineages[self._state.get_lineage(clinic, message.expert)]
            self._stop_awaiting_save(clinic, participant, entry)

    def handle_served(self, clinic: str, expert: int) -> None:
        participant = self.participants.get(clinic)
        if participant and expert in participant.unserved:
            self._check_served(clinic, participant, self._lineages[self._state.get_lineage(clinic, expert)])

    def handle_outcome(self, outcome: MergeOutcome) -> None:
        entry = self._lineages[outcome.lineage]
        entry.stage, entry.result.deferral = _Stage.SETTLED, outcome.failure
        if record := outcome.record:
            self._deferral_counts.pop(outcome.lineage, None)
            entry.result.version, entry.result.merged_count = record.version, len(record.contributions)
            entry.result.committed_s, entry.result.clipped = self.elapsed_s, outcome.clipped
            # Contributions through the API come without an Intent.
            for clinic in self._state.lineages[outcome.lineage].merged_authors - entry.weights.keys():
                is_member = self._state.get_lineage(clinic, entry.expert) == outcome.lineage
                is_following = entry.expert in self._state.followed.get(clinic, ())
                if is_member and is_following and clinic in self.participants:
                    self._add_expert(clinic, self.participants[clinic], entry)
        for clinic in entry.weights:
            self._count_inclusion(clinic, self.participants[clinic], entry)

    def advance_lineages(self) -> None:
        is_overdue = self._fleet.now >= self.seal_deadline
        self.has_all_intents = (
            self.has_all_intents or is_overdue or not any(map(self.is_awaited, self._silent))
        )
        if not self.has_all_intents:
            return
        self._dismiss_stragglers()
        for lineage, entry in self._lineages.items():
            if entry.stage == _Stage.COLLECTING and (
                is_overdue
                or not (any(map(self.is_awaited, entry.unsaved)) or self._awaits_norm_history(lineage))
            ):
                self._seal_lineage(lineage, entry)
        if self._fleet.now >= self.merge_deadline:
            self._merges.abandon_merges("the merge did not finish by the round's deadline")

    def is_served(self) -> bool:
        if self.get_phase() != "serving":
            return False
        return self._fleet.now >= self.merge_deadline or not any(
            self.is_awaited(clinic) and not self.participants[clinic].has_given_up for clinic in self._undone
        )

    def count_contributions(self) -> tuple[int, int]:
        """Return how many contributions are expected, and how many of them are no longer awaited."""
        expected = sum(len(entry.weights) for entry in self._lineages.values())
        return expected, expected - sum(len(entry.unsaved) for entry in self._lineages.values())

    def build_result(self) -> RoundResult:
        for entry in self._lineages.values():
            entry.result.expected_count = len(entry.weights)
        return RoundResult(
            round=self.number,
            opened_at=self.record.opened_at,
            duration_s=self.elapsed_s,
            training=self.record.training,
            clinics={clinic: participant.result for clinic, participant in self.participants.items()},
            lineages=[
                entry.result
                for entry in self._lineages.values()
                if entry.weights or entry.result.sealed_s is not None
            ],
        )

    def _awaits_norm_history(self, lineage: int) -> bool:
        return self._merges.lacks_norm_history(lineage) and any(
            entry.stage != _Stage.SETTLED and entry.weights and not self._merges.lacks_norm_history(other)
            for other, entry in self._lineages.items()
        )

    def _dismiss_stragglers(self) -> None:
        now = self._fleet.now
        if self._straggler_deadline is None:
            collecting = [entry for entry in self._lineages.values() if entry.stage == _Stage.COLLECTING]
            limit = int(_STRAGGLER_SHARE * sum(len(entry.weights) for entry in self._lineages.values()))
            awaited = (clinic for entry in collecting for clinic in entry.unsaved if self.is_awaited(clinic))
            if self.elapsed_s >= self._interval_s and len(list(islice(awaited, limit + 1))) <= limit:
                grace_s = max(_STRAGGLER_GRACE_SHARE * self.elapsed_s, _MIN_STRAGGLER_GRACE_S)
                self._straggler_deadline = now + grace_s
        elif now >= self._straggler_deadline:
            for clinic in {clinic for entry in self._lineages.values() for clinic in entry.unsaved}:
                megabits = len(self.participants[clinic].experts) * self._contribution_megabits
                if self.elapsed_s > _UPLOAD_TIME_MARGIN * megabits / self._fleet.members[clinic].uplink_mbps:
                    self._late.add(clinic)

    def _add_expert(self, clinic: str, participant: _Participant, entry: _LineageRound) -> None:
        if entry.expert in participant.experts:
            return
        participant.experts.add(entry.expert)
        participant.unserved.add(entry.expert)
        participant.result.contribution_count += 1
        participant.result.done_s = None
        self._undone.add(clinic)
        if entry.stage == _Stage.SETTLED:
            self._count_inclusion(clinic, participant, entry)

    def _count_inclusion(self, clinic: str, participant: _Participant, entry: _LineageRound) -> None:
        chain = self._state.lineages[entry.result.lineage]
        participant.result.included_count += (
            chain.merged_round == self.number and clinic in chain.merged_authors
        )
        participant.unsaved.discard(entry.expert)
        self._check_served(clinic, participant, entry)

    def _check_served(self, clinic: str, participant: _Participant, entry: _LineageRound) -> None:
        served_version = self._fleet.members[clinic].served_versions.get(entry.expert, 0)
        if entry.stage == _Stage.SETTLED and served_version >= (entry.result.version or 0):
            participant.unserved.discard(entry.expert)
            if not participant.unserved:
                participant.result.done_s = self.elapsed_s
                self._undone.discard(clinic)

    def _stop_awaiting_save(self, clinic: str, participant: _Participant, entry: _LineageRound) -> None:
        entry.unsaved.discard(clinic)
        participant.unsaved.discard(entry.expert)

    def _seal_lineage(self, lineage: int, entry: _LineageRound) -> None:
        pending = self._state.lineages[lineage].pending
        if not pending:
            self.handle_outcome(
                MergeOutcome(lineage, failure="no contribution was saved" if entry.weights else None)
            )
            return
        entry.stage, entry.result.sealed_s = _Stage.MERGING, self.elapsed_s
        absent = {clinic: entry.weights[clinic] for clinic in entry.unsaved}
        for clinic in self._silent:
            member = self._fleet.members[clinic]
            is_recent = self.record.training and member.intent_round >= self.number - MAX_DEFERRALS
            if is_recent and self._state.get_lineage(clinic, entry.expert) == lineage:
                absent[clinic] = member.example_counts.get(entry.expert, 0)
        for saved in pending.values():
            absent.pop(saved.record.clinic, None)
        saved_weight = sum(saved.record.example_count for saved in pending.values())
        expected_weight = saved_weight + sum(absent.values())
        if 2 * saved_weight < expected_weight and self._deferral_counts[lineage] < MAX_DEFERRALS:
            self._deferral_counts[lineage] += 1
            reason = (
                f"only {saved_weight} of {expected_weight} expected examples are saved; "
                f"the largest missing contributor is {max(absent, key=absent.__getitem__)}"
            )
            self.handle_outcome(MergeOutcome(lineage, failure=reason))
        else:
            self._merges.start_merge(lineage)
