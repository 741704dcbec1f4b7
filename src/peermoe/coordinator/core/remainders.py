"""Has roots compute what committed merges have left out, and saves the result. See journal/remainders.md."""

from peermoe.blobs.plan import RemainderPlan
from peermoe.coordinator.core.attempts import (
    Attempt,
    AttemptRegistry,
    find_source,
    list_held_contributions,
    plan_reduction,
)
from peermoe.coordinator.core.context import Context
from peermoe.durations import POLL_S
from peermoe.ledger.records import RemainderSaved
from peermoe.ledger.remainders import MergeInputs
from peermoe.protocol.control import RemainderResult

# The expert, and the number of the version that the merge made.
_Key = tuple[int, int]

# Rounds without a gap can outpace the roots, and each unsaved remainder pins its merge's contributions.
_MAX_BACKLOG_ROUNDS = 8


class RemainderTracker:
    def __init__(self, context: Context, registry: AttemptRegistry) -> None:
        self._context = context
        self._state = context.state
        self._registry = registry
        self._attempts: dict[_Key, Attempt] = {}
        # Those before their first attempt, oldest first, and those in it. Each has its merge's round.
        self._unstarted: list[tuple[_Key, int]] = []
        self._merge_rounds: dict[_Key, int] = {}
        # Those with a failed attempt, least recently tried first.
        self._failed: list[_Key] = []
        self.schedule_remainders()

    def schedule_remainders(self) -> None:
        """Start on every unsaved remainder. Call once a round's merges are served, which go first."""
        self._start_at = self._retry_at = self._context.fleet.now
        self._retry_delay_s = POLL_S
        self._failed = list(filter(self._find_inputs, self._failed))
        started = {*self._attempts, *self._failed}
        rounds = {
            (expert, inputs.version): inputs.round
            for expert, index in self._state.remainders.items()
            for inputs in index.list_inputs()
            if (expert, inputs.version) not in started
        }
        self._unstarted = sorted(rounds.items(), key=lambda item: item[1])

    def advance_remainders(self) -> None:
        now = self._context.fleet.now
        if self._unstarted and now >= self._start_at:
            waiting, self._unstarted, self._start_at = self._unstarted, [], now + POLL_S
            for key, merge_round in waiting:
                if self._start_attempt(key):
                    self._merge_rounds[key] = merge_round
                else:
                    self._unstarted.append((key, merge_round))
        if self._failed and now >= self._retry_at:
            self._retry_remainder()
        for key, attempt in list(self._attempts.items()):
            self._advance_attempt(key, attempt)

    def is_backlog_full(self) -> bool:
        """Only work in progress counts, so a remainder that cannot be computed stops no round."""
        if self._state.retention_limit is not None:
            # The disk limits have no space for a backlog, and only a saved remainder frees its inputs.
            is_retry_due = bool(self._failed) and self._context.fleet.now >= self._retry_at
            return is_retry_due or any(map(Attempt.list_progressing_roots, self._attempts.values()))
        max_round = self._state.round_number - _MAX_BACKLOG_ROUNDS
        return any(
            merge_round <= max_round and self._attempts[key].list_progressing_roots()
            for key, merge_round in self._merge_rounds.items()
        )

    def _retry_remainder(self) -> None:
        """All retries share one back-off, so their number does not raise the server's bytes in a round."""
        now = self._context.fleet.now
        self._retry_at = now + POLL_S
        for index, key in enumerate(self._failed):
            if key not in self._attempts and self._start_attempt(key):
                self._failed.append(self._failed.pop(index))
                self._retry_at = now + self._retry_delay_s
                self._retry_delay_s *= 2
                return

    def _find_inputs(self, key: _Key) -> MergeInputs | None:
        return self._state.get_remainders(key[0]).find_inputs(key[1])

    def _start_attempt(self, key: _Key) -> bool:
        """Return False while an input has no live holder, or fewer than two peers can hold the result."""
        if (inputs := self._find_inputs(key)) is None:
            return False
        context, expert, codec = self._context, key[0], self._context.codec
        blobs, sources = self._state.remainders[expert].blobs, []
        packages = inputs.parent_digest, inputs.package_digest
        for digest in (*packages, inputs.remainder_digest, *inputs.added_digests):
            implied_size = codec.layout.file_size if digest in packages else codec.typical_sum_size
            if not (source := find_source(context, expert, digest, blobs[digest].size or implied_size)):
                return False
            sources.append(source)
        contributions = list_held_contributions(context, inputs.contributions.values())
        if len(contributions) < len(inputs.contributions):
            return False
        parent, package, remainder, *added = sources
        # The merge's roots hold most inputs, and will need the result for the next merge.
        fleet, names = context.fleet, [peer.name for peer in package.holders]
        usable = [name for name in names if fleet.can_hold(name) or fleet.has_reserve(name, RemainderPlan)]
        roots = context.placement.complete_roots(usable, RemainderPlan)
        if len(roots) < 2:
            return False
        terms = [
            held.create_term(value) for held, value in zip(contributions, inputs.coefficients, strict=True)
        ]
        root = plan_reduction(context, terms, roots, is_exact=True)
        plan = RemainderPlan(expert, parent, tuple(added), root, inputs.version, package, remainder)
        self._attempts[key] = self._registry.start_attempt(plan, roots)
        return True

    def _advance_attempt(self, key: _Key, attempt: Attempt) -> None:
        result, holders = attempt.find_agreement()
        is_needed, is_decided = self._find_inputs(key) is not None, len(holders) >= 2
        if is_needed and not is_decided:
            missing_count = attempt.count_missing_roots(len(holders))
            if missing_count <= 0 or attempt.add_roots(missing_count):
                return
            if key not in self._failed:
                self._failed.append(key)
        elif key in self._failed:
            self._failed.remove(key)
            self._retry_at, self._retry_delay_s = (
                self._context.fleet.now,
                max(self._retry_delay_s / 2, POLL_S),
            )
        self._merge_rounds.pop(key, None)
        self._registry.end_attempt(self._attempts.pop(key), is_decided)
        if is_needed and is_decided and isinstance(result, RemainderResult):
            self._context.outbox.append_record(
                RemainderSaved(
                    expert=key[0],
                    version=key[1],
                    lead_digest=result.lead_digest,
                    lead_size=result.lead_size,
                    tail_digest=result.tail_digest,
                    tail_size=result.tail_size,
                    holders=tuple(holders[:2]),
                )
            )
            self._context.holdings.changed_experts.add(key[0])
