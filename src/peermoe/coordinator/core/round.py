"""One round: who is awaited, when each lineage seals, and when each clinic is done."""

import math
import statistics
from collections.abc import Collection, Iterable, Set
from dataclasses import dataclass, field
from functools import partial
from operator import attrgetter

from peermoe.blobs.merge_rule import compute_present_share
from peermoe.blobs.plan import ROOT_COUNT
from peermoe.config import BYTES_PER_MEGABIT
from peermoe.coordinator.core.assignments import is_assignment_current, map_lineages, send_assignment
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.fleet import Member
from peermoe.coordinator.core.merges import MergeOutcome, MergeTracker
from peermoe.coordinator.core.stragglers import StragglerTimer, list_overdue_members, update_speeds
from peermoe.durations import STALL_S
from peermoe.ledger.records import RoundOpened, format_contribution_id, format_expert
from peermoe.protocol.control import Declare, Intent, Withdraw
from peermoe.protocol.reports import ClinicResult, LineageResult, RoundResult
from peermoe.transport.endpoint import Peer

# A clinic that has missed this many seals is not awaited until it finishes in time again.
_MAX_MISSED_ROUND_COUNT = 2
# The share is above the tenth of the clinics with which the straggler timer starts.
_TAIL_SHARE, _MIN_TAIL_COUNT = 0.125, 64
_MIN_CLINICS_PER_OPEN = 5
_MAX_TRAINING_S = 1800.0
# The maximum is a download through a gateway and a relay. In a small fleet, other downloads hardly delay it.
_DELIVERY_S_PER_CLINIC, _MAX_DELIVERY_S = 0.0002, 0.18
# After this many contributions, the plans of the longest merges leave before further lineages are sealed.
_MAX_SEALED_COUNT = 1500
_MIN_CLINICS_PER_RETURNED = 300
# A clinic whose return is noticed this soon after the opening may have been running at the opening.
_MAX_RETURN_DELAY_S = 0.25
# For each missing Intent: to seal the groups without that clinic, and the lineages outside its forecast.
_MIN_CLINICS_PER_MISSING_INTENT, _MIN_CLINICS_PER_FORECAST = 30, 100
# The share is above a third, so that a failure of that many clinics is still noticed at once.
_MIN_UNPROBED_COUNT, _MIN_UNPROBED_SHARE, _UNPROBED_S_PER_CLINIC = 200, 0.4, 0.002
_get_name = attrgetter("name")


@dataclass(slots=True)
class _LineageRound:
    expert: int
    result: LineageResult
    weights: dict[str, int] = field(default_factory=dict)
    unsaved: set[str] = field(default_factory=set)
    # contribution id -> its author, for this round's work on an older base
    stale_authors: dict[str, str] = field(default_factory=dict)


@dataclass(slots=True)
class _Participant:
    result: ClinicResult = field(default_factory=ClinicResult)
    experts: set[int] = field(default_factory=set)
    # Experts whose contribution is not declared yet, and those whose contribution is not saved yet.
    untrained: set[int] = field(default_factory=set)
    unsaved: set[int] = field(default_factory=set)
    # Experts whose lineage has not finished, or whose merge the clinic does not serve yet.
    unserved: set[int] = field(default_factory=set)
    # The lineages that have not finished.
    unmerged: set[int] = field(default_factory=set)
    # expert -> the candidates that were assigned to hold its contribution
    holders: dict[int, list[Peer]] = field(default_factory=dict)
    # expert -> its example count, while its lineage awaits further authors
    undecided: dict[int, int] = field(default_factory=dict)


class Round:
    def __init__(
        self,
        context: Context,
        merges: MergeTracker,
        record: RoundOpened,
        opened_at: float,
        deadline_s: float,
        is_last: bool,
    ) -> None:
        self.number = record.round
        self.record = record
        self.opened_at = opened_at
        # The part of `elapsed_s` without a working coordinator. It must not lengthen the next deadline.
        self._outage_s = context.fleet.now - opened_at
        # A round that a restarted coordinator resumes gets its full time again.
        self.seal_deadline = context.fleet.now + deadline_s
        self.merge_deadline = self.seal_deadline + deadline_s / 2
        self.phase_started_at = context.fleet.now
        self.has_all_intents = self.is_extended = self.has_due_seals = False
        self.participants: dict[str, _Participant] = {}
        self._context = context
        self._state = context.state
        self._fleet = context.fleet
        self._merges = merges
        self._awaiting_intent = self._fleet.members.keys() - self._state.domains.storage_peers
        # Clinics that have sent no Intent, or only one after a failure to select experts.
        self._unselected = self._state.list_clinics()
        self._late = {
            member.name
            for member in self._fleet.members.values()
            if member.is_stalled or (member.missed_round_count >= _MAX_MISSED_ROUND_COUNT and not is_last)
        }
        # Clinics whose times in this round include an outage.
        self._interrupted: set[str] = set()
        # Those of them that count against the budgets of omissions.
        self._returned_at_opening: set[str] = set()
        # Clinics with a contribution that is neither saved nor withdrawn, and those with none left.
        self._saving: set[str] = set()
        self._saved: set[str] = set()
        # Each clinic whose assignment has changed since it was last sent, with the experts that need holders.
        self._reassigned: dict[str, list[int]] = {}
        # No later round trains, so this one waits for stragglers until its deadline.
        self._is_last = is_last
        self._saving_timer = self.create_timer()
        self._serving_timer = self.create_timer()
        self._contribution_megabits = context.codec.typical_size / BYTES_PER_MEGABIT
        self._awaiting_served: set[str] = set()
        # Clinics that will not serve this round's merges.
        self._not_serving: set[str] = set()
        self._awaiting_merge: set[str] = set()
        self._lineages: dict[int, _LineageRound] = {}
        self._unfinished: set[int] = set()
        self._merged_at = -math.inf
        # At the last check of the seals: the clinics that were not awaited, and those whose Intent was.
        self._checked_clinics: tuple[set[str], set[str]] | None = None
        self._changed_lineages: set[int] = set()
        for lineage, chain in self._state.lineages.items():
            if chain.expert >= 0:
                result = LineageResult(expert=format_expert(chain.expert), lineage=lineage)
                self._lineages[lineage] = _LineageRound(chain.expert, result)
                if chain.merged_round == self.number:
                    result.version = self._state.get_head(lineage).number
                else:
                    self._unfinished.add(lineage)
        # Those of `_unfinished` that are not sealed.
        self._collecting = {key: entry for key, entry in self._lineages.items() if key in self._unfinished}

    @property
    def elapsed_s(self) -> float:
        # `round` with digits converts to decimal, which takes several times as long.
        return round(1000 * (self._fleet.now - self.opened_at)) / 1000

    def get_phase(self) -> str:
        return "saving" if self._collecting else "merging" if self._unfinished else "serving"

    def is_delivering(self) -> bool:
        """Whether the last merges' followers are fetching them. Other downloads would triple that time."""
        max_delivery_s = min(_DELIVERY_S_PER_CLINIC * len(self._fleet.members), _MAX_DELIVERY_S)
        is_recent = not self._unfinished and self._fleet.now < self._merged_at + max_delivery_s
        return is_recent and bool(self.list_awaited_clinics(self._awaiting_served - self._not_serving))

    def is_awaited(self, clinic: str) -> bool:
        return self._fleet.members[clinic].is_live and clinic not in self._late

    def list_awaited_clinics(self, clinics: set[str]) -> set[str]:
        return clinics - self._late - self._fleet.absent_names

    def reassign_holders(self) -> list[tuple[str, int]]:
        """Replace the absent holders of unsaved contributions, and return each one's clinic and expert."""
        absent, reassigned = self._fleet.absent_names, []
        for clinic in sorted(self._saving - absent):
            participant = self.participants[clinic]
            if experts := [
                expert
                for expert in participant.unsaved
                if not absent.isdisjoint(map(_get_name, participant.holders.get(expert, ())[:ROOT_COUNT]))
            ]:
                self._reassigned.setdefault(clinic, []).extend(experts)
                reassigned += [(clinic, expert) for expert in experts]
                if not (participant.untrained or clinic in self._late):
                    self._saving_timer.allow_retry(self._fleet.now)
        self.send_assignments()
        return reassigned

    def send_assignments(self) -> None:
        lineages = map_lineages(self._state, sorted(self._reassigned.items()))
        for clinic, new_holders in self._context.placement.assign_holders(lineages).items():
            participant = self.participants[clinic]
            participant.holders |= new_holders
            holders, undecided = participant.holders, sorted(participant.undecided)
            member = self._fleet.members[clinic]
            if not is_assignment_current(member, self.number, holders, undecided, member.example_counts):
                send_assignment(self._context, clinic, self.number, holders, undecided)
        self._reassigned.clear()

    def postpone_deadlines(self, delay_s: float) -> None:
        self._outage_s += delay_s
        self.seal_deadline += delay_s
        self.merge_deadline += delay_s
        self._saving_timer = self.create_timer()
        self._serving_timer = self.create_timer()

    def await_all_clinics(self, delay_s: float) -> None:
        """The coordinator's own outage has lasted `delay_s` more, so it has made no clinic late."""
        self.postpone_deadlines(delay_s)
        self._late = {name for name in self._late if self._fleet.members[name].is_stalled}
        self.has_all_intents = False

    def extend_deadlines(self, delay_s: float) -> None:
        """Call at the seal deadline. While most clinics still train, none of them is a straggler."""
        untrained = {name for name in self._saving if self.participants[name].untrained}
        training_count = len(self.list_awaited_clinics(self._awaiting_intent | untrained))
        if 2 * training_count > len(self._fleet.list_live_members()) and self.elapsed_s < _MAX_TRAINING_S:
            self.seal_deadline += delay_s
            self.merge_deadline += delay_s
            self.is_extended = True

    def create_timer(self) -> StragglerTimer:
        return StragglerTimer(-math.inf if self._is_last else self._fleet.now)

    def list_blocking_clinics(self) -> set[str]:
        """Return the clinics for which the round waits, and that take longer than in the last round."""
        if (phase := self.get_phase()) == "merging":
            return set()
        if phase == "serving":
            return set() if self.are_most_working(len(self._awaiting_served)) else set(self._awaiting_served)
        if self.are_most_saving():
            return set() if self.are_most_working(len(self._awaiting_intent)) else set(self._awaiting_intent)
        members, elapsed_s = self._fleet.members, self.elapsed_s
        return self._awaiting_intent.union(
            name for name in self._saving if members[name].trained_s < elapsed_s
        )

    def are_most_saving(self) -> bool:
        return self.are_most_working(len(self._awaiting_intent) + len(self._saving))

    def are_most_working(self, awaited_count: int) -> bool:
        """Whether a phase has just begun in a large fleet. Probes would then only delay it."""
        member_count = len(self._fleet.members)
        return (
            awaited_count > max(_MIN_UNPROBED_COUNT, _MIN_UNPROBED_SHARE * member_count)
            and self._fleet.now - self.phase_started_at < _UNPROBED_S_PER_CLINIC * member_count
        )

    def list_stragglers(self) -> set[str]:
        """Return the last tenth of the clinics, while their grace period delays the seals."""
        is_running = self._fleet.now < self._saving_timer.deadline < math.inf
        return self.list_awaited_clinics(self._saving | self._awaiting_intent) if is_running else set()

    def filter_merged(self, clinics: set[str]) -> set[str]:
        """Return those whose lineages have all finished."""
        return clinics - self._awaiting_merge

    def filter_saved(self, clinics: set[str]) -> set[str]:
        """Return those that have no upload left, while any lineage has not finished."""
        return clinics - self._saving - self._awaiting_intent if self._unfinished else set()

    def has_unsaved_work(self, clinic: str) -> bool:
        return clinic in self._saving or clinic not in self.participants

    def handle_return(self, clinic: str, absence_s: float, is_new_process: bool) -> None:
        # A clinic that returns after a longer absence is no longer awaited: its remaining uploads would
        # delay every lineage that it belongs to. Its work enters the next merge.
        if absence_s > STALL_S or (is_new_process and self.has_all_intents):
            self._late.add(clinic)
        if absence_s > STALL_S or is_new_process:
            self._interrupted.add(clinic)
            if self.elapsed_s <= _MAX_RETURN_DELAY_S:
                self._returned_at_opening.add(clinic)

    def list_contributed_experts(self, clinic: str) -> set[int]:
        """Return those for which the ledger has the clinic's work on the head, or in or after this merge."""
        state, experts = self._state, set()
        for lineage, entry in self._lineages.items():
            late = state.lineages[lineage].pending.values() if self.has_merged(lineage) else ()
            is_member = state.get_lineage(clinic, entry.expert) == lineage
            is_late = any(item.record.clinic == clinic for item in late)
            if (
                is_late
                or self._is_merged(clinic, lineage)
                or (is_member and clinic in state.get_head(lineage).authors)
            ):
                experts.add(entry.expert)
        return experts

    def has_merged(self, lineage: int) -> bool:
        return self._state.lineages[lineage].merged_round == self.number

    def is_contribution_due(self, clinic: str, expert: int) -> bool:
        """Whether a participant has announced a contribution that this round's merge can still include."""
        entry = self._collecting.get(self._state.get_lineage(clinic, expert))
        return bool(entry and (clinic in entry.unsaved or expert in self.participants[clinic].undecided))

    def handle_intent(self, member: Member, intent: Intent) -> None:
        clinic = member.name
        self._awaiting_intent.discard(clinic)
        if (selection := self._context.selections.latest.get(clinic)) and selection.round == self.number:
            self._unselected.discard(clinic)
        participant = self.participants.setdefault(clinic, _Participant())
        # A clinic that restarted in this round may have chosen other experts, and will not serve the old.
        for expert in participant.experts - member.followed:
            self._stop_awaiting_save(
                clinic, participant, self._lineages[self._state.get_lineage(clinic, expert)]
            )
            self._not_serving.add(clinic)
        participant.holders, participant.undecided, self._reassigned[clinic] = {}, {}, []
        if self._state.genesis.is_masked:
            self._admit_intent(clinic, participant, intent.example_counts)
        else:
            self._await_contributions(clinic, participant, intent.example_counts)
            self.send_assignments()

    def _admit_intent(self, clinic: str, participant: _Participant, example_counts: dict[int, int]) -> None:
        """A masked contribution is assigned only once its lineage has the authors for a batch."""
        authors, admitted, counts = self._context.authors, [], {}
        trainable, admitted_lineages = (
            authors.filter_trainable(clinic, example_counts),
            authors.admitted_lineages,
        )
        lineages = self._state.iterate_lineages(clinic, example_counts)
        for (expert, example_count), lineage in zip(example_counts.items(), lineages, strict=True):
            is_collecting = lineage in self._collecting
            if is_collecting and lineage in admitted_lineages and expert in trainable:
                counts[expert] = example_count
                continue
            is_merged = not is_collecting and self._is_merged(clinic, lineage)
            if is_merged or clinic in self._state.get_head(lineage).authors:
                counts[expert] = example_count
            elif expert in trainable and (is_collecting or not self._is_last):
                names = authors.add_author(clinic, lineage)
                (counts if clinic in names else participant.undecided)[expert] = example_count
                admitted += [(name, lineage) for name in names if name != clinic]
        self._await_contributions(clinic, participant, counts)
        self._decide_authors(admitted, is_admitted=True)

    def _decide_authors(self, authors: Iterable[tuple[str, int]], *, is_admitted: bool) -> None:
        for clinic, lineage in authors:
            participant, expert = self.participants[clinic], self._lineages[lineage].expert
            if example_count := participant.undecided.pop(expert, None):
                self._await_contributions(clinic, participant, {expert: example_count} if is_admitted else {})

    def _await_contributions(self, clinic: str, participant: _Participant, counts: dict[int, int]) -> None:
        state, entries, unsaved = self._state, [], []
        unassigned, lineages = self._reassigned.setdefault(clinic, []), state.iterate_lineages(clinic, counts)
        for (expert, example_count), lineage in zip(counts.items(), lineages, strict=True):
            entries.append(entry := self._lineages[lineage])
            entry.weights[clinic] = example_count
            if lineage in self._unfinished:
                participant.unmerged.add(lineage)
                self._awaiting_merge.add(clinic)
            if clinic in state.get_head(lineage).authors:
                continue
            unsaved.append(expert)
            if lineage in self._collecting:
                entry.unsaved.add(clinic)
            # What comes too late for this round's merge enters the next.
            if lineage in self._collecting or not self._is_merged(clinic, lineage):
                unassigned.append(expert)
        if unsaved:
            participant.untrained.update(unsaved)
            participant.unsaved.update(unsaved)
            self._saving.add(clinic)
        self._add_experts(clinic, participant, entries)

    def handle_decided_contribution(self, clinic: str, message: Declare, is_saved: bool) -> None:
        expert, base_version = message.declaration.expert, message.declaration.base_version
        lineage, participant = self._state.get_lineage(clinic, expert), self.participants.get(clinic)
        entry, head = self._lineages[lineage], self._state.get_head(lineage)
        # Late work for an earlier round does not replace this round's contribution.
        if participant and (message.round == self.number or clinic in head.authors):
            self._stop_awaiting_save(clinic, participant, entry)
            if is_saved:
                participant.result.saved_s = self.elapsed_s
                if base_version != head.number:
                    entry.stale_authors[format_contribution_id(clinic, expert, base_version)] = clinic

    def handle_saved_group(self, lineage: int, authors: Iterable[str]) -> None:
        entry, elapsed_s = self._lineages[lineage], self.elapsed_s
        for clinic in authors:
            if participant := self.participants.get(clinic):
                self._stop_awaiting_save(clinic, participant, entry)
                participant.result.saved_s = elapsed_s

    def is_in_tail(self, reported_count: int) -> bool:
        """Whether the time of each further save may decide a seal, once `reported_count` more are saved."""
        expected_count, decided_count = self.count_contributions()
        open_count = expected_count - decided_count - reported_count
        return (
            open_count <= max(_TAIL_SHARE * expected_count, _MIN_TAIL_COUNT)
            or len(self.list_awaited_clinics(self._saving)) <= _TAIL_SHARE * len(self.participants)
            or self._fleet.now >= self.seal_deadline
        )

    def has_few_open_saves(self) -> bool:
        """Whether the straggler timer is about to need every report."""
        return _MIN_CLINICS_PER_OPEN * len(self.list_awaited_clinics(self._saving)) <= len(self.participants)

    def has_most_intents(self) -> bool:
        awaited_count = len(self.list_awaited_clinics(self._awaiting_intent))
        return awaited_count <= _TAIL_SHARE / 2 * len(self._fleet.members)

    def list_awaited_authors(self, lineage: int, members: Set[str]) -> set[str]:
        entry = self._collecting.get(lineage)
        return self.list_awaited_clinics(entry.unsaved & members) if entry else set()

    def handle_declaration(self, clinic: str, expert: int) -> None:
        if (participant := self.participants.get(clinic)) and expert in participant.untrained:
            participant.untrained.remove(expert)
            participant.result.trained_s = self.elapsed_s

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
        if participant is None or not participant.unserved:
            return
        served_versions = self._fleet.members[clinic].served_versions
        for expert in participant.unserved.intersection(experts):
            lineage = self._state.get_lineage(clinic, expert)
            if lineage not in self._unfinished and served_versions.get(expert, 0) >= (
                self._lineages[lineage].result.version or 0
            ):
                self._mark_served(clinic, participant, expert)

    def handle_outcome(self, outcome: MergeOutcome) -> None:
        entry = self._lineages[outcome.lineage]
        entry.result.deferral = outcome.failure
        self._unfinished.discard(outcome.lineage)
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
                    self._add_experts(clinic, self.participants[clinic], [entry])
        self._count_inclusions(entry.weights, entry, is_new=record is not None)
        if not self._unfinished:
            self.phase_started_at = self._merged_at = self._fleet.now

    def advance_lineages(self) -> None:
        self.has_due_seals = False
        # A group is complete only without its new members too.
        self.send_assignments()
        if self._collecting:
            self._stop_awaiting_stragglers()
        is_overdue, unawaited = self._fleet.now >= self.seal_deadline, self._late | self._fleet.absent_names
        self.has_all_intents = self.has_all_intents or is_overdue or self._awaiting_intent <= unawaited
        # The last intents are usually those of paused clinics, and concern only their own groups.
        missing = set() if self.has_all_intents else self._awaiting_intent - unawaited
        if _MIN_CLINICS_PER_MISSING_INTENT * len(missing) > len(self.participants):
            return
        if self.has_all_intents:
            self._decide_authors(self._context.authors.take_waiting_authors(), is_admitted=False)
        if is_overdue or (unawaited, missing) != self._checked_clinics:
            self._checked_clinics, self._changed_lineages = (unawaited, missing), set(self._collecting)
        due, undecided = [], self._list_undecided_lineages(missing)
        for lineage in sorted(self._changed_lineages.intersection(self._collecting)):
            awaited = self._collecting[lineage].unsaved - unawaited
            if is_overdue or not (awaited or lineage in undecided):
                due.append(lineage)
            else:
                self._seal_complete_groups(lineage, awaited | missing)
        self._changed_lineages = set(due)
        # A large fleet's pause between flushes is longer too.
        sealed_count, max_count = 0, max(_MAX_SEALED_COUNT, len(self._fleet.members))
        for lineage in sorted(due, key=lambda key: -len(self._state.lineages[key].pending)):
            self.has_due_seals = sealed_count >= max_count and self._fleet.now < self.merge_deadline
            if self.has_due_seals:
                return
            sealed_count += len(self._state.lineages[lineage].pending)
            self._seal_lineage(lineage, self._collecting.pop(lineage))
        if self._fleet.now >= self.merge_deadline:
            self._merges.abandon_merges("the merge did not finish by the round's deadline")

    def _list_undecided_lineages(self, missing: set[str]) -> Collection[int]:
        """Return the lineages that may get a further author with the Intent of one of `missing`."""
        if not missing:
            return ()
        if _MIN_CLINICS_PER_FORECAST * len(missing) > len(self.participants):
            return self._collecting
        authors = self._context.authors
        lineages = {key for key, entry in self._collecting.items() if not entry.weights}
        for clinic in missing:
            forecast = self._fleet.members[clinic].assignment
            if forecast is None or forecast.round != self.number:
                return self._collecting
            experts = [*forecast.holders, *authors.list_required_experts(clinic)]
            lineages.update(self._state.iterate_lineages(clinic, experts))
        return lineages.union(authors.list_waiting_lineages())

    def is_served(self) -> bool:
        if self._unfinished:
            return False
        now, awaited = self._fleet.now, self.list_awaited_clinics(self._awaiting_served - self._not_serving)
        done_count = len(self._saved - self._awaiting_served)
        is_expired = now >= self.merge_deadline or self._serving_timer.has_expired(
            now, done_count, len(awaited)
        )
        return is_expired or not awaited

    def count_contributions(self) -> tuple[int, int]:
        """Return how many contributions are expected, and how many of them are no longer awaited."""
        expected = sum(len(entry.weights) for entry in self._lineages.values())
        return expected, expected - sum(len(entry.unsaved) for entry in self._lineages.values())

    def record_speeds(self) -> None:
        trained_s, untrained = {}, []
        for member in self._fleet.list_live_members():
            participant = self.participants.get(member.name)
            if member.name in self._interrupted:
                continue
            if participant is None or participant.untrained:
                untrained.append(member)
            elif participant.result.trained_s is not None:
                trained_s[member] = max(participant.result.trained_s - self._outage_s, 0.0)
            else:
                member.is_slow = self.number < member.slow_until_round
        unmeasured = self._interrupted | self._not_serving
        served_s = {
            self._fleet.members[name]: participant.result.done_s or self.elapsed_s
            for name, participant in self.participants.items()
            if participant.experts and name not in unmeasured and self._fleet.get_absence_s(name) <= STALL_S
        }
        committed_s = max((entry.result.committed_s or 0.0 for entry in self._lineages.values()), default=0.0)
        overdue = list_overdue_members(served_s, committed_s)
        for member in overdue:
            member.missed_round_count = max(member.missed_round_count, 1)
        update_speeds(self.number, trained_s, untrained, max(self.elapsed_s - self._outage_s, 0.0), overdue)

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

    def _stop_awaiting_stragglers(self) -> None:
        awaited = self.list_awaited_clinics(self._saving | self._awaiting_intent)
        now, timer = self._fleet.now, self._saving_timer
        if _MIN_CLINICS_PER_RETURNED * len(awaited) <= len(self._saved) and all(
            self._fleet.members[clinic].absent_since > self.opened_at - STALL_S for clinic in awaited
        ):
            # These have only just returned, and catch up before they train.
            self._late |= awaited
            return
        is_expired = timer.has_expired(now, len(self._saved), len(awaited))
        if awaited and timer.deadline < math.inf and not is_expired:
            excused = self._fleet.absent_names | (self._interrupted - self._returned_at_opening)
            unsaved = (self._saving | self._awaiting_intent) - excused
            if timer.can_omit_clinics(now, unsaved, self._saved, self._fleet.members, self._count_unsaved):
                # This is no miss: later rounds await them as usual.
                self._late |= awaited
                return
        if not (
            is_expired
            or timer.delays_too_many(now, len(awaited))
            or (timer.deadline < math.inf and all(map(self._is_late_again, awaited)))
        ):
            return
        for clinic in awaited:
            member = self._fleet.members[clinic]
            # A clinic is still awaited for twice the time that its uplink needs for its contributions.
            if (
                self.elapsed_s
                > 2 * len(member.example_counts) * self._contribution_megabits / member.uplink_mbps
            ):
                self._late.add(clinic)
                member.missed_round_count += 1
                # Later rounds do not wait for it either, until it saves something.
                member.is_stalled = member.saved_round < self.number

    def _count_unsaved(self, clinic: str) -> int | None:
        count = len(self.participants[clinic].unsaved) if clinic in self.participants else None
        if clinic in self._returned_at_opening:
            # The budget of the slowest uplinks has a reserve of half a percent for the other half.
            return ((count or self._state.genesis.model.experts_per_round) + 1) // 2
        return count

    def _is_late_again(self, clinic: str) -> bool:
        """Whether the clinic is still training, and has missed a timer since it last saved in time."""
        participant = self.participants.get(clinic)
        is_training = participant is None or bool(participant.untrained)
        return is_training and self._fleet.members[clinic].missed_round_count > 0

    def _add_experts(self, clinic: str, participant: _Participant, entries: list[_LineageRound]) -> None:
        added = {entry.expert: entry for entry in entries if entry.expert not in participant.experts}
        if not added:
            return
        participant.experts.update(added)
        participant.unserved.update(added)
        participant.result.contribution_count += len(added)
        participant.result.done_s = None
        self._awaiting_served.add(clinic)
        for entry in added.values():
            if entry.result.lineage not in self._unfinished:
                self._count_inclusions([clinic], entry)

    def _is_merged(self, clinic: str, lineage: int) -> bool:
        return self.has_merged(lineage) and clinic in self._state.lineages[lineage].merged_authors

    def _count_inclusions(self, clinics: Iterable[str], entry: _LineageRound, is_new: bool = False) -> None:
        """Call once `entry` has finished. No clinic serves a version that `is_new`."""
        lineage, version = entry.result.lineage, entry.result.version or 0
        chain = self._state.lineages[lineage]
        merged_authors = chain.merged_authors if chain.merged_round == self.number else ()
        for clinic in clinics:
            participant = self.participants[clinic]
            participant.result.included_count += clinic in merged_authors
            participant.unmerged.discard(lineage)
            if not participant.unmerged:
                self._awaiting_merge.discard(clinic)
            if not is_new and self._fleet.members[clinic].served_versions.get(entry.expert, 0) >= version:
                self._mark_served(clinic, participant, entry.expert)

    def _mark_served(self, clinic: str, participant: _Participant, expert: int) -> None:
        participant.unserved.discard(expert)
        if not participant.unserved:
            participant.result.done_s = self.elapsed_s
            self._awaiting_served.discard(clinic)

    def _stop_awaiting_save(self, clinic: str, participant: _Participant, entry: _LineageRound) -> None:
        entry.unsaved.discard(clinic)
        self._changed_lineages.add(entry.result.lineage)
        participant.untrained.discard(entry.expert)
        participant.unsaved.discard(entry.expert)
        if not participant.unsaved and clinic in self._saving:
            self._saving.remove(clinic)
            self._saved.add(clinic)
            if self._fleet.now < self._saving_timer.deadline:
                self._fleet.members[clinic].missed_round_count = 0

    def _seal_complete_groups(self, lineage: int, awaited: set[str]) -> None:
        self._merges.seal_complete_groups(lineage, awaited, partial(self._estimate_absent_counts, lineage))

    def _seal_lineage(self, lineage: int, entry: _LineageRound) -> None:
        pending = self._state.lineages[lineage].pending
        if not pending:
            self.handle_outcome(
                MergeOutcome(lineage, failure="no contribution was saved" if entry.weights else None)
            )
            return
        entry.result.sealed_s = self.elapsed_s
        saved = [(item.record.clinic, item.record.example_count) for item in pending.values()]
        share = compute_present_share(saved, self._list_absent_counts(lineage).items())
        self._merges.start_merge(lineage, share)

    def _estimate_absent_counts(self, lineage: int) -> dict[str, int]:
        """A custom trainer may report other counts than it announces, so the saved ones give the scale."""
        announced = self._lineages[lineage].weights
        saved = (item.record for item in self._state.lineages[lineage].pending.values())
        ratios = [item.example_count / announced[item.clinic] for item in saved if announced.get(item.clinic)]
        ratio = statistics.median_low(ratios or [1])
        return {clinic: round(ratio * count) for clinic, count in self._list_absent_counts(lineage).items()}

    def _list_absent_counts(self, lineage: int) -> dict[str, int]:
        """Return the example counts of the expected authors that have not saved.

        The work of absent and withdrawn clinics enters a later merge, so this one must not take its weight.
        """
        absent = dict(self._lineages[lineage].weights)
        if self.record.training:
            absent |= self._context.selections.estimate_counts(lineage, self._unselected)
        for pending in self._state.lineages[lineage].pending.values():
            absent.pop(pending.record.clinic, None)
        return absent
