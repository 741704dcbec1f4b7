"""With masks, decides who contributes to a lineage in a round, so that each contribution finds a batch.

Training never waits for it. The opening omits the lineages that the clinics' forecasts leave with too few
authors, and an update whose lineage has too few after all gets no holders. See journal/few-authors.md.
"""

import operator
import zlib
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from itertools import compress

from peermoe.coordinator.core.fleet import Fleet, Member
from peermoe.ledger.pending import Pending
from peermoe.ledger.seals import get_min_author_count
from peermoe.ledger.state import LedgerState
from peermoe.model.aggregation import MIN_TERM_COUNT
from peermoe.protocol.control import Intent

# One further clinic is recruited for each round in which leftover work has stayed unsealed, up to this many.
_MAX_EXTRA_RECRUIT_COUNT = 4
# A finished run opens no round for leftover work that this many rounds have failed to complete.
_MAX_RECRUITMENT_COUNT = 8
# Of one clinic on one lineage. Other merges move the head, so its identity alone would allow any number.
_MAX_LEFTOVER_COUNT = 2
# While the gate changes, a lineage can get only a third of the authors that expected to select it.
_MIN_FORECAST_COUNT = 3 * MIN_TERM_COUNT


class AuthorAdmission:
    """Leftover work is a masked contribution that is still unsealed when a round opens."""

    def __init__(self, state: LedgerState, fleet: Fleet) -> None:
        self._state = state
        self._fleet = fleet
        # clinic -> a round, and the experts that it expects to select in it
        self._forecasts: dict[str, tuple[int, list[int]]] = {}
        # By the sequence of a lineage's oldest leftover: the rounds that have recruited authors for it.
        self._recruitment_counts = Counter[int]()
        self._min_author_count = MIN_TERM_COUNT
        self._is_training = True
        self._omitted_lineages: set[int] = set()
        # clinic -> the lineages on which it has `_MAX_LEFTOVER_COUNT` leftovers
        self._full_lineages: dict[str, list[int]] = {}
        # clinic -> the experts that it must train for leftover work
        self._recruits: dict[str, list[int]] = {}
        self.admitted_lineages: set[int] = set()
        # A round, and the lineages whose authors upload in it without waiting for each other's intents.
        self._advance_admission = 0, frozenset[int]()
        # By lineage, until it has enough of them.
        self._waiting_authors: dict[int, set[str]] = defaultdict(set)

    def list_trainers(self) -> list[Member]:
        return list(filter(self._is_trainer, self._fleet.members.values()))

    def _is_trainer(self, member: Member) -> bool:
        return (
            bool(member.usage or (member.health and member.health.is_training and member.health.note_count))
            and member.name in self._state.joined_sequences
            and not (member.is_leaving or member.name in self._fleet.revocations)
        )

    def get_min_count(self) -> int:
        return get_min_author_count(len(self.list_trainers()))

    def list_unsealed_contributions(self, lineage: int) -> list[Pending]:
        return [
            item
            for item in self._state.lineages[lineage].pending.values()
            if item.record.masking and not item.batch and not self._fleet.is_retiring(item.record.clinic)
        ]

    def add_forecast(self, member: Member, intent: Intent) -> None:
        """A trainer without usage may still be loading its notes."""
        is_trainer = member.usage or (member.health and member.health.is_training)
        if not is_trainer or (member.usage and intent.next_experts is not None):
            self._forecasts[member.name] = intent.round + 1, intent.next_experts or []

    def list_forecasts(self, round_number: int) -> list[tuple[str, list[int]]]:
        """Return the live clinics that have one for the round, each with its experts."""
        forecasts = ((name, *self._forecasts[name]) for name in sorted(self._forecasts))
        is_live = self._fleet.is_live
        return [
            (name, experts) for name, number, experts in forecasts if number == round_number and is_live(name)
        ]

    def admit_in_advance(self, round_number: int) -> frozenset[int]:
        """Return the lineages that will have a batch although some of their forecasts are wrong."""
        min_count = _MIN_FORECAST_COUNT if self._state.genesis.is_masked else 0
        expected = self._list_expected_authors(round_number)
        lineages = frozenset(lineage for lineage, names in expected.items() if len(names) >= min_count)
        self._advance_admission = round_number, lineages
        return lineages

    def start_round(self, is_training: bool, is_resumed: bool) -> None:
        """The unsealed contributions of a resumed round have their other authors already."""
        admitted_round, lineages = self._advance_admission
        self.admitted_lineages = set(lineages) if admitted_round == self._state.round_number else set()
        self._waiting_authors.clear()
        self._is_training, self._recruits = is_training, {}
        self._min_author_count = self.get_min_count()
        leftovers, number = self._list_leftovers(), self._state.round_number
        expected = self._list_expected_authors(number) if is_training else defaultdict(set)
        unknown_count = is_training * (
            len(self._fleet.list_live_members()) - len(self.list_forecasts(number))
        )
        self._omitted_lineages = {
            lineage
            for lineage in self._state.lineages.keys() - leftovers.keys()
            if len(expected[lineage]) + unknown_count < self._min_author_count
        }
        self._full_lineages = {}
        counts = Counter((item.record.clinic, key) for key in leftovers for item in leftovers[key])
        for (clinic, lineage), count in counts.items():
            if count >= _MAX_LEFTOVER_COUNT:
                self._full_lineages.setdefault(clinic, []).append(lineage)
        previous_counts, self._recruitment_counts = self._recruitment_counts, Counter()
        for lineage, terms in leftovers.items() if not is_resumed else ():
            extra_count = min(previous_counts[terms[0].sequence], _MAX_EXTRA_RECRUIT_COUNT)
            self._recruitment_counts[terms[0].sequence] = previous_counts[terms[0].sequence] + 1
            count = self._min_author_count + extra_count - len(_list_authors(terms))
            for name in self._choose_recruits(lineage, terms, expected[lineage], count) if count > 0 else ():
                self._recruits.setdefault(name, []).append(self._state.lineages[lineage].expert)

    def can_complete_leftovers(self) -> bool:
        """Whether a further round would find the missing authors of a batch."""
        return any(
            len(authors := _list_authors(terms)) < MIN_TERM_COUNT
            and self._recruitment_counts[terms[0].sequence] < _MAX_RECRUITMENT_COUNT
            and len(authors) + len(self._choose_recruits(lineage, terms, (), MIN_TERM_COUNT))
            >= MIN_TERM_COUNT
            for lineage, terms in self._list_leftovers().items()
        )

    def list_required_experts(self, clinic: str) -> list[int]:
        return self._recruits.get(clinic, [])

    def filter_trainable(self, clinic: str, experts: Collection[int]) -> list[int]:
        """Return those of `experts` that the round's opening lets the clinic train."""
        if not self._is_training:
            return list(filter(self.list_required_experts(clinic).__contains__, experts))
        omitted = self._omitted_lineages
        if clinic in self._full_lineages:
            omitted = omitted.union(self._full_lineages[clinic])
        if not omitted:
            return list(experts)
        is_omitted = map(omitted.__contains__, self._state.iterate_lineages(clinic, experts))
        return list(compress(experts, map(operator.not_, is_omitted)))

    def describe_shortage(self) -> str:
        """Return a warning if clinics select experts, but too few of them have one in common."""
        state, counts = self._state, Counter[int]()
        members = [item for item in self._fleet.members.values() if item.name in state.joined_sequences]
        # A clinic that has not reported in this epoch may be a further author.
        reported_count = sum(bool(member.intent_round) for member in members)
        if not self._is_training or reported_count < len(state.list_clinics()):
            return ""
        for member in members:
            counts.update(state.iterate_lineages(member.name, member.example_counts))
        if not 0 < max(counts.values(), default=0) < (min_count := self.get_min_count()):
            return ""
        return (
            f"With masks, no expert is trained, because fewer than {min_count} clinics select the same one. "
            "Add clinics with notes, or create the network with --no-masking."
        )

    def list_users(self, expert: int) -> dict[int, list[str]]:
        """Return by lineage the clinics that route notes to the expert, or have not reported their usage."""
        state, members, users = self._state, self._fleet.members, defaultdict(list)
        names = [name for name, member in members.items() if not member.usage or expert in member.usage]
        names = [name for name in names if find_usage(members[name], expert) is not False]
        clinics = state.list_clinics() - state.excluded_clinics.keys()
        for name in sorted(clinics.intersection(names) | clinics.difference(members)):
            users[state.get_lineage(name, expert)].append(name)
        return users

    def accepts_late_work(self, lineage: int) -> bool:
        """Whether a batch can follow a contribution that has had no assignment."""
        return (
            lineage in self.admitted_lineages
            or bool(self.list_unsealed_contributions(lineage))
            or len(self.list_users(self._state.lineages[lineage].expert)[lineage]) >= MIN_TERM_COUNT
        )

    def add_author(self, clinic: str, lineage: int) -> list[str]:
        """Return the authors that this one admits, itself included. The others wait."""
        if lineage in self.admitted_lineages:
            return [clinic]
        self._waiting_authors[lineage].add(clinic)
        saved = _list_authors(self.list_unsealed_contributions(lineage))
        min_count = MIN_TERM_COUNT if saved else self._min_author_count
        if len(self._waiting_authors[lineage] | saved) < min_count:
            return []
        self.admitted_lineages.add(lineage)
        return sorted(self._waiting_authors.pop(lineage))

    def list_waiting_lineages(self) -> Collection[int]:
        return self._waiting_authors.keys()

    def take_waiting_authors(self) -> list[tuple[str, int]]:
        """Return each one's name and lineage. Call once no further author is awaited."""
        waiting, self._waiting_authors = self._waiting_authors, defaultdict(set)
        return [(name, lineage) for lineage, names in waiting.items() for name in sorted(names)]

    def _list_leftovers(self) -> dict[int, list[Pending]]:
        unsealed = {lineage: self.list_unsealed_contributions(lineage) for lineage in self._state.lineages}
        return {lineage: terms for lineage, terms in unsealed.items() if terms}

    def _list_expected_authors(self, round_number: int) -> dict[int, set[str]]:
        """Return the live clinics that expect to select each lineage."""
        expected: dict[int, set[str]] = defaultdict(set)
        for name, experts in self.list_forecasts(round_number):
            for lineage in self._state.iterate_lineages(name, experts):
                expected[lineage].add(name)
        return expected

    def _choose_recruits(
        self, lineage: int, terms: list[Pending], expected: Collection[str], count: int
    ) -> list[str]:
        """Those who train the expert anyway come first, and then those with notes for it."""
        state, expert = self._state, self._state.lineages[lineage].expert
        excluded = _list_authors(terms) | state.get_head(lineage).authors

        def rank_member(member: Member) -> tuple[bool, bool, bool, int]:
            rotation = zlib.crc32(f"{member.name}/{lineage}/{state.round_number}".encode())
            return member.is_stalled, member.name not in expected, expert not in member.usage, rotation

        def rank_members(members: Iterable[Member]) -> list[Member]:
            eligible = (
                member
                for member in filter(self._is_trainer, members)
                if member.is_live
                and member.name not in excluded
                and state.get_lineage(member.name, expert) == lineage
            )
            return sorted(eligible, key=rank_member)[:count]

        # Ranking the whole fleet for each lineage would delay a round's opening.
        ranked = rank_members(map(self._fleet.members.__getitem__, expected))
        if len(ranked) < count or any(member.is_stalled for member in ranked):
            ranked = rank_members(self._fleet.members.values())
        return [member.name for member in ranked]


def find_usage(member: Member, expert: int) -> bool | None:
    """Return whether the clinic routes notes to `expert`, or None if it has not said so in this epoch."""
    health = member.health
    if member.usage:
        return expert in member.usage
    if health and health.used_experts is not None:
        return bool(int.from_bytes(health.used_experts, "little") >> expert & 1)
    return False if health and not health.is_training else None


def _list_authors(terms: list[Pending]) -> set[str]:
    return {term.record.clinic for term in terms}
