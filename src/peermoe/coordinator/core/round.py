"""One round: who is awaited, when each lineage seals, and when each clinic is done."""

import enum
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from peermoe.config import BYTES_PER_MEGABIT
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.fleet import Member
from peermoe.coordinator.core.merges import MergeOutcome, MergeTracker
from peermoe.coordinator.core.stragglers import StragglerTimer
from peermoe.durations import STALL_S
from peermoe.ledger.records import RoundOpened, format_contribution_id, format_expert
from peermoe.protocol.control import Assignment, Declare, Intent, Withdraw
from peermoe.protocol.reports import ClinicResult, LineageResult, RoundResult
from peermoe.transport.endpoint import Peer

_LAST_MEMBER_SHARE = 0.15
# An absent clinic's examples are expected for this many rounds after its last Intent.
_EXPECTED_ROUND_COUNT = 2
# A self-reported example count can withhold at most this many times the mean saved count.
_MAX_ABSENT_COUNT_RATIO = 10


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
    # contribution id -> its author, for this round's work on an older base
    stale_authors: dict[str, str] = field(default_factory=dict)


@dataclass(slots=True)
class _Participant:
    result: ClinicResult = field(default_factory=ClinicResult)
    experts: set[int] = field(default_factory=set)
    unsaved: set[int] = field(default_factory=set)
    # Experts whose lineage has not settled, or whose merge the clinic does not serve yet.
    unserved: set[int] = field(default_factory=set)
    # expert -> the candidates that were assigned to hold its contribution
    holders: Mapping[int, Sequence[Peer]] = field(default_factory=dict)


class Round:
    def __init__(
        self,
        context: Context,
        merges: MergeTracker,
        record: RoundOpened,
        opened_at: float,
        deadline_s: float,
        next_round_at: float,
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
        self._awaiting_intent = set(self._fleet.members)
        self._late = {member.name for member in self._fleet.members.values() if member.is_stalled}
        # Clinics with a contribution that is neither saved nor withdrawn, and those with none left.
        self._saving: set[str] = set()
        self._saved: set[str] = set()
        self._next_round_at = next_round_at
        self._saving_timer = StragglerTimer(self._fleet.now, next_round_at)
        self._serving_timer = StragglerTimer(self._fleet.now, next_round_at)
        self._contribution_megabits = context.codec.typical_size / BYTES_PER_MEGABIT
        self._awaiting_served: set[str] = set()
        # Clinics that will not serve this round's merges.
        self._not_serving: set[str] = set()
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

    def list_awaited_clinics(self, clinics: set[str]) -> set[str]:
        return clinics - self._late - self._fleet.absent_names

    def list_assigned_authors(self, holder: str) -> Iterable[tuple[str, int]]:
        """Return each (clinic, expert) whose unsaved contribution has `holder` among its candidates."""
        peer = self._fleet.members[holder].peer
        return [
            (clinic, expert)
            for clinic in sorted(self._saving)
            for expert in self.participants[clinic].unsaved
            if peer in self.participants[clinic].holders.get(expert, ())
        ]

    def postpone_deadlines(self, delay_s: float) -> None:
        self.seal_deadline += delay_s
        self.merge_deadline += delay_s
        self._saving_timer = StragglerTimer(self._fleet.now, self._next_round_at)
        self._serving_timer = StragglerTimer(self._fleet.now, self._next_round_at)

    def create_closing_timer(self) -> StragglerTimer:
        return StragglerTimer(self._fleet.now, self._next_round_at)

    def list_blocking_clinics(self) -> set[str]:
        """Return the clinics for which a lineage, or the round, is about to wait."""
        blocking = set() if self.has_all_intents else set(self._awaiting_intent)
        for entry in self._lineages.values():
            is_nearly_saved = len(entry.unsaved) <= _LAST_MEMBER_SHARE * len(entry.weights) + 3
            if entry.stage == _Stage.COLLECTING and is_nearly_saved:
                blocking |= entry.unsaved
        return blocking | self._awaiting_served if self.get_phase() == "serving" else blocking

    def has_unsaved_work(self, clinic: str) -> bool:
        return clinic in self._saving or clinic not in self.participants

    def handle_return(self, clinic: str, absence_s: float, is_new_process: bool) -> None:
        # A clinic that returns after a longer absence is no longer awaited: its remaining uploads would hold
        # up every lineage that it belongs to. Its work enters the next merge.
        if absence_s > STALL_S or (is_new_process and self.has_all_intents):
            self._late.add(clinic)

    def handle_intent(self, member: Member, intent: Intent) -> None:
        clinic = member.name
        self._awaiting_intent.discard(clinic)
        participant = self.participants.setdefault(clinic, _Participant())
        # A clinic that restarted in this round may have chosen other experts, and will not serve the old.
        for expert in participant.experts - member.followed:
            self._stop_awaiting_save(
                clinic, participant, self._lineages[self._state.get_lineage(clinic, expert)]
            )
            self._not_serving.add(clinic)
        holders = {}
        for expert, example_count in intent.example_counts.items():
            lineage = self._state.get_lineage(clinic, expert)
            entry = self._lineages[lineage]
            is_used = self._state.is_identity_used(clinic, expert, self._state.get_head(lineage).number)
            # What comes too late for this round's merge enters the next.
            if not (is_used or self._is_merged(clinic, lineage)):
                holders[expert] = self._context.placement.rank_holders(clinic, lineage)
            if entry.stage == _Stage.COLLECTING and not is_used:
                entry.unsaved.add(clinic)
                participant.unsaved.add(expert)
                self._saving.add(clinic)
            entry.weights[clinic] = example_count
            self._add_expert(clinic, participant, entry)
        participant.holders = holders
        self._context.outbox.send_message(clinic, Assignment(self.number, holders))

    def handle_settled_contribution(self, clinic: str, message: Declare, is_saved: bool) -> None:
        expert, base_version = message.declaration.expert, message.declaration.base_version
        lineage = self._state.get_lineage(clinic, expert)
        entry, participant = self._lineages[lineage], self.participants.get(clinic)
        # Late work for an earlier round does not stand in for this round's contribution.
        if participant and (
            message.round == self.number
            or self._state.is_identity_used(clinic, expert, self._state.get_head(lineage).number)
        ):
            self._stop_awaiting_save(clinic, participant, entry)
            if is_saved:
                participant.result.saved_s = self.elapsed_s
                if base_version != self._state.get_head(lineage).number:
                    entry.stale_authors[format_contribution_id(clinic, expert, base_version)] = clinic

    def handle_declaration(self, clinic: str) -> None:
        if clinic in self._saving:
            self.participants[clinic].result.trained_s = self.elapsed_s

    def handle_withdraw(self, clinic: str, message: Withdraw) -> None:
        participant = self.participants.get(clinic)
        if participant is None or message.expert not in participant.experts:
            return
        if message.is_serving:
            self._not_serving.add(clinic)
        else:
            entry = self._lineages[self._state.get_lineage(clinic, message.expert)]
            self._stop_awaiting_save(clinic, participant, entry)

    def handle_served(self, clinic: str, experts: Iterable[int]) -> None:
        participant = self.participants.get(clinic)
        for expert in participant.unserved.intersection(experts) if participant else ():
            entry = self._lineages[self._state.get_lineage(clinic, expert)]
            self._check_served(clinic, self.participants[clinic], entry)

    def handle_outcome(self, outcome: MergeOutcome) -> None:
        entry = self._lineages[outcome.lineage]
        entry.stage, entry.result.deferral = _Stage.SETTLED, outcome.failure
        if record := outcome.record:
            entry.result.version, entry.result.merged_count = record.version, len(record.contributions)
            entry.result.committed_s, entry.result.clipped = self.elapsed_s, outcome.clipped
            for merged in record.contributions if entry.stale_authors else ():
                author = entry.stale_authors.get(merged.contribution_id)
                if author in entry.weights and not self._is_merged(author, outcome.lineage):
                    self.participants[author].result.included_count += 1
            # Contributions through the API come without an Intent.
            for clinic in self._state.lineages[outcome.lineage].merged_authors - entry.weights.keys():
                is_member = self._state.get_lineage(clinic, entry.expert) == outcome.lineage
                is_following = entry.expert in self._state.followed.get(clinic, ())
                if is_member and is_following and clinic in self.participants:
                    self._add_expert(clinic, self.participants[clinic], entry)
        for clinic in entry.weights:
            self._count_inclusion(clinic, self.participants[clinic], entry)

    def advance_lineages(self) -> None:
        collecting = {key: entry for key, entry in self._lineages.items() if entry.stage == _Stage.COLLECTING}
        if collecting:
            self._stop_awaiting_stragglers()
        is_overdue, unawaited = self._fleet.now >= self.seal_deadline, self._late | self._fleet.absent_names
        self.has_all_intents = self.has_all_intents or is_overdue or self._awaiting_intent <= unawaited
        if not self.has_all_intents:
            return
        for lineage, entry in collecting.items():
            if is_overdue or (entry.unsaved <= unawaited and not self._awaits_norm_history(lineage)):
                self._seal_lineage(lineage, entry)
        if self._fleet.now >= self.merge_deadline:
            self._merges.abandon_merges("the merge did not finish by the round's deadline")

    def is_served(self) -> bool:
        now, awaited = self._fleet.now, self.list_awaited_clinics(self._awaiting_served - self._not_serving)
        if self.get_phase() != "serving":
            return False
        done_count = len(self._saved - self._awaiting_served)
        is_expired = now >= self.merge_deadline or self._serving_timer.has_expired(
            now, done_count, len(awaited)
        )
        return is_expired or not awaited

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

    def _stop_awaiting_stragglers(self) -> None:
        awaited = self.list_awaited_clinics(self._saving | self._awaiting_intent)
        if not self._saving_timer.has_expired(self._fleet.now, len(self._saved), len(awaited)):
            return
        for clinic in awaited:
            member = self._fleet.members[clinic]
            # A clinic is still awaited for twice the time that its uplink needs for its contributions.
            if (
                self.elapsed_s
                > 2 * len(member.example_counts) * self._contribution_megabits / member.uplink_mbps
            ):
                self._late.add(clinic)
                # Later rounds do not wait for it either, until it saves something.
                member.is_stalled = member.saved_round < self.number

    def _add_expert(self, clinic: str, participant: _Participant, entry: _LineageRound) -> None:
        if entry.expert in participant.experts:
            return
        participant.experts.add(entry.expert)
        participant.unserved.add(entry.expert)
        participant.result.contribution_count += 1
        participant.result.done_s = None
        self._awaiting_served.add(clinic)
        if entry.stage == _Stage.SETTLED:
            self._count_inclusion(clinic, participant, entry)

    def _is_merged(self, clinic: str, lineage: int) -> bool:
        chain = self._state.lineages[lineage]
        return chain.merged_round == self.number and clinic in chain.merged_authors

    def _count_inclusion(self, clinic: str, participant: _Participant, entry: _LineageRound) -> None:
        participant.result.included_count += self._is_merged(clinic, entry.result.lineage)
        self._discard_unsaved(clinic, participant, entry.expert)
        self._check_served(clinic, participant, entry)

    def _check_served(self, clinic: str, participant: _Participant, entry: _LineageRound) -> None:
        served_version = self._fleet.members[clinic].served_versions.get(entry.expert, 0)
        if entry.stage == _Stage.SETTLED and served_version >= (entry.result.version or 0):
            participant.unserved.discard(entry.expert)
            if not participant.unserved:
                participant.result.done_s = self.elapsed_s
                self._awaiting_served.discard(clinic)

    def _stop_awaiting_save(self, clinic: str, participant: _Participant, entry: _LineageRound) -> None:
        entry.unsaved.discard(clinic)
        self._discard_unsaved(clinic, participant, entry.expert)

    def _discard_unsaved(self, clinic: str, participant: _Participant, expert: int) -> None:
        participant.unsaved.discard(expert)
        if not participant.unsaved and clinic in self._saving:
            self._saving.remove(clinic)
            self._saved.add(clinic)

    def _seal_lineage(self, lineage: int, entry: _LineageRound) -> None:
        pending = self._state.lineages[lineage].pending
        if not pending:
            self.handle_outcome(
                MergeOutcome(lineage, failure="no contribution was saved" if entry.weights else None)
            )
            return
        entry.stage, entry.result.sealed_s = _Stage.MERGING, self.elapsed_s
        self._merges.start_merge(lineage, self._compute_saved_share(lineage, entry))

    def _compute_saved_share(self, lineage: int, entry: _LineageRound) -> float:
        """Return the saved share of the expected examples, by which the merge scales its coefficients.

        The contributions of absent clinics enter a later merge, so this one must not take their weight.
        """
        absent = {clinic: entry.weights[clinic] for clinic in entry.unsaved}
        for clinic in self._awaiting_intent if self.record.training else ():
            member = self._fleet.members[clinic]
            if (
                entry.expert in member.example_counts
                and member.intent_round >= self.number - _EXPECTED_ROUND_COUNT
                and self._state.get_lineage(clinic, entry.expert) == lineage
            ):
                absent[clinic] = member.example_counts[entry.expert]
        if not absent:
            return 1.0
        records = [pending.record for pending in self._state.lineages[lineage].pending.values()]
        saved_count, authors = sum(record.example_count for record in records), {r.clinic for r in records}
        count_limit = _MAX_ABSENT_COUNT_RATIO * saved_count / len(records)
        absent_count = sum(min(count, count_limit) for name, count in absent.items() if name not in authors)
        return saved_count / (saved_count + absent_count)
