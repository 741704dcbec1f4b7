"""Seals merge plans, keeps at least two roots working on each, and commits the result on which two agree."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from peermoe.blobs.codec import get_encoding
from peermoe.blobs.merge_rule import compute_coefficients
from peermoe.blobs.plan import MergePlan, ReductionShape, Term, build_reduction, compute_plan_hash
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.ledger.records import MergedContribution, VersionCommitted
from peermoe.ledger.state import Pending
from peermoe.model.layout import ModelLayout
from peermoe.protocol.control import Merge, Merged, MergeFailed, MergeResult

# A tree node receives its children's partial sums within this time.
_GATHER_S = 0.5
_MIN_FAN_IN, _MAX_FAN_IN = 3, 32
# Stripes of larger sums have shown no gain; see journal/reduction.md.
_MAX_AUTO_STRIPED_BYTES = 2 << 20
_MAX_ROOTS = 6
_MIN_CLINICS_FOR_SPARE_ROOT = 100
_MAX_PLANS = 4
_MIN_COEFFICIENT = 1e-30


@dataclass(eq=False)
class _Attempt:
    plan: MergePlan
    terms: list[Term]
    clipped: dict[str, float]
    # Contributions that an earlier plan of this merge could not read.
    excluded: set[str]
    plan_count: int
    roots: list[str] = field(default_factory=list)
    failed_roots: dict[str, str] = field(default_factory=dict)
    results: dict[str, MergeResult] = field(default_factory=dict)
    unavailable_counts: Counter[str] = field(default_factory=Counter)


@dataclass(frozen=True)
class MergeOutcome:
    """Either `record` or `failure` is set."""

    lineage: int
    record: VersionCommitted | None = None
    clipped: dict[str, float] = field(default_factory=dict)
    failure: str | None = None


class MergeTracker:
    def __init__(
        self, context: Context, shape: ReductionShape, on_outcome: Callable[[MergeOutcome], None]
    ) -> None:
        self._context = context
        self._state = context.state
        self._on_outcome = on_outcome
        self._attempts: dict[bytes, _Attempt] = {}
        self._lineages_awaiting_history: set[int] = set()
        encoding = get_encoding(self._state.genesis.encoding)
        element_count = ModelLayout(self._state.genesis.model).expert.element_count
        self._partial_bytes = encoding.precise.get_size(element_count)
        is_large = self._partial_bytes > _MAX_AUTO_STRIPED_BYTES
        self._shape: ReductionShape = "tree" if shape == "auto" and is_large else shape
        self._min_leaf_size = max(2, math.ceil(self._partial_bytes / encoding.get_size(element_count)))

    def list_roots(self) -> set[str]:
        return {root for attempt in self._attempts.values() for root in attempt.roots}

    def list_merging_lineages(self) -> set[int]:
        return {attempt.plan.lineage for attempt in self._attempts.values()}

    def list_mergeable(self, lineage: int) -> list[tuple[Pending, list[str]]]:
        """Return the lineage's saved contributions that a live peer holds, each with those holders."""
        pairs = (
            (pending, self._context.holdings.list_contribution_holders(get_pending_pin(pending)))
            for pending in self._state.lineages[lineage].pending.values()
        )
        return [pair for pair in pairs if pair[1]]

    def start_merge(self, lineage: int, excluded: frozenset[str] = frozenset(), plan_count: int = 1) -> None:
        context, chain, head = self._context, self._state.lineages[lineage], self._state.get_head(lineage)
        mergeable = [
            pair for pair in self.list_mergeable(lineage) if pair[0].record.contribution_id not in excluded
        ]
        parent_holders = context.holdings.list_head_holders(chain.expert, head)
        roots = self._choose_roots(lineage, parent_holders)
        if not mergeable:
            failure = "no holder of a saved contribution is reachable"
        elif not parent_holders and not (head.number == 0 and self._state.genesis.model.seeded):
            failure = f"no holder of the head is reachable ({', '.join(head.holders)})"
        elif self._awaits_norm_history(lineage):
            failure = "API contributions wait for the trainers' first merge, which bounds their norm"
        elif len(roots) < 2:
            failure = "fewer than two peers can hold the result"
        else:
            terms, clipped = self._weigh_contributions(lineage, mergeable)
            downlink = min(context.fleet.members[root].downlink_mbps for root in roots) * 125_000
            fan_in = int(min(max(_GATHER_S * downlink / self._partial_bytes, _MIN_FAN_IN), _MAX_FAN_IN))
            plan = MergePlan(
                chain.expert,
                lineage,
                head.number,
                head.digest,
                head.remainder_digest,
                tuple(context.fleet.list_peers(parent_holders)),
                build_reduction(terms, fan_in, self._min_leaf_size, self._shape),
            )
            attempt = _Attempt(plan, terms, clipped, set(excluded), plan_count)
            self._attempts[compute_plan_hash(plan)] = attempt
            self._add_roots(attempt, roots)
            return
        self._on_outcome(MergeOutcome(lineage, failure=failure))

    def handle_merged(self, clinic: str, message: Merged) -> None:
        attempt = self._attempts.get(message.plan_hash)
        if attempt and clinic in attempt.roots:
            attempt.results[clinic] = message.result
            self._advance_attempt(message.plan_hash, attempt)

    def handle_failure(self, clinic: str, message: MergeFailed) -> None:
        attempt = self._attempts.get(message.plan_hash)
        if attempt is None or clinic not in attempt.roots:
            return
        fleet = self._context.fleet
        fleet.record_problem(fleet.members[clinic], self._state.round_number, "merge_failed", message.reason)
        attempt.failed_roots[clinic] = message.reason
        if unavailable := message.unavailable_contribution:
            attempt.unavailable_counts[unavailable] += 1
            # One root alone may be the one that is cut off.
            if attempt.unavailable_counts[unavailable] >= 2 and not attempt.results:
                attempt.excluded.add(unavailable)
                self._replan_merge(message.plan_hash, f"{unavailable} is unreachable")

    def forget_clinic(self, clinic: str) -> None:
        """The clinic's connection ended, and with it its work and its reports."""
        for attempt in self._attempts.values():
            if clinic in attempt.roots:
                attempt.results.pop(clinic, None)
                attempt.failed_roots[clinic] = "it disconnected"

    def advance_merges(self) -> None:
        for plan_hash, attempt in list(self._attempts.items()):
            self._advance_attempt(plan_hash, attempt)

    def abandon_merges(self, reason: str) -> None:
        attempts, self._attempts = self._attempts, {}
        for attempt in attempts.values():
            self._on_outcome(MergeOutcome(attempt.plan.lineage, failure=reason))

    def _awaits_norm_history(self, lineage: int) -> bool:
        """A lineage waits once, so that trainers that never save cannot block it."""
        state = self._state
        if (
            lineage in self._lineages_awaiting_history
            or not all(pending.record.is_external for pending in state.lineages[lineage].pending.values())
            or state.get_norm_context(lineage).network.is_from_trainers
            or not any(member.example_counts for member in self._context.fleet.members.values())
        ):
            return False
        self._lineages_awaiting_history.add(lineage)
        return True

    def _weigh_contributions(
        self, lineage: int, mergeable: list[tuple[Pending, list[str]]]
    ) -> tuple[list[Term], dict[str, float]]:
        merge_count = self._state.get_head(lineage).merge_count
        coefficients = compute_coefficients(
            [pending.build_merge_input(merge_count) for pending, _ in mergeable],
            self._state.get_norm_context(lineage),
        )
        # The ledger records exactly the float32 value that the reducers multiply by.
        values = (
            np.clip([entry.value for entry in coefficients], _MIN_COEFFICIENT, 1).astype(np.float32).tolist()
        )
        terms, clipped = [], {}
        for (pending, holders), coefficient, value in zip(mergeable, coefficients, values, strict=True):
            record = pending.record
            peers = tuple(self._context.fleet.list_peers(holders[:2]))
            access_key = self._context.holdings.access_keys.get(get_pending_pin(pending), b"")
            terms.append(Term(record.contribution_id, record.digest, value, peers, access_key))
            if coefficient.clip_factor < 1:
                clipped[record.contribution_id] = coefficient.clip_factor
        return terms, clipped

    def _choose_roots(self, lineage: int, parent_holders: list[str]) -> list[str]:
        """Prefer the parent's holders, which need no download, unless a faster peer holds contributions."""
        fleet, placement = self._context.fleet, self._context.placement
        names = filter(
            fleet.can_hold, dict.fromkeys([*parent_holders, *placement.list_first_holders(lineage)])
        )
        roots = sorted(names, key=lambda name: -fleet.members[name].bandwidth_mbps)[:3]
        roots += placement.choose_peers(2 - len(roots), roots)
        # A root is not counted as load, so the least loaded peer would be the spare of every lineage.
        roots += placement.choose_peers(3 - len(roots), self.list_roots().union(roots))
        # A third root covers the pause of one without a timeout, and leaves a spare copy of the head.
        # It is worth its traffic only where it is as fast as the others and peers are plentiful.
        is_spare_fast = (
            len(roots) == 3
            and 2 * fleet.members[roots[2]].bandwidth_mbps >= fleet.members[roots[1]].bandwidth_mbps
        )
        return roots if is_spare_fast and len(fleet.members) >= _MIN_CLINICS_FOR_SPARE_ROOT else roots[:2]

    def _add_roots(self, attempt: _Attempt, roots: list[str]) -> None:
        attempt.roots += roots
        for root in roots:
            self._context.outbox.send_message(root, Merge(attempt.plan))

    def _advance_attempt(self, plan_hash: bytes, attempt: _Attempt) -> None:
        plan, fleet = attempt.plan, self._context.fleet
        agreeing: dict[MergeResult, list[str]] = defaultdict(list)
        for root, result in attempt.results.items():
            holders = self._context.holdings.find_version_holders(
                plan.expert, result.digest, result.remainder_digest
            )
            if fleet.is_live(root) and root in holders:
                agreeing[result].append(root)
                if len(agreeing[result]) == 2:
                    self._commit_merge(plan_hash, result, agreeing[result])
                    return
        working_count = sum(
            fleet.is_live(root) and root not in attempt.results and root not in attempt.failed_roots
            for root in attempt.roots
        )
        missing_count = 2 - bool(agreeing) - working_count
        if missing_count <= 0:
            return
        replacements = self._context.placement.choose_peers(missing_count, attempt.roots)
        if replacements and len(attempt.roots) < _MAX_ROOTS:
            self._add_roots(attempt, replacements)
        elif working_count == 0:
            reasons = [f"{root}: {reason}" for root, reason in attempt.failed_roots.items()]
            attempt.excluded.update(attempt.unavailable_counts)
            self._replan_merge(plan_hash, f"no two peers completed the merge ({'; '.join(reasons[:2])})")

    def _replan_merge(self, plan_hash: bytes, reason: str) -> None:
        attempt = self._attempts.pop(plan_hash)
        if attempt.plan_count < _MAX_PLANS:
            self.start_merge(attempt.plan.lineage, frozenset(attempt.excluded), attempt.plan_count + 1)
        else:
            self._on_outcome(MergeOutcome(attempt.plan.lineage, failure=reason))

    def _commit_merge(self, plan_hash: bytes, result: MergeResult, holders: list[str]) -> None:
        attempt = self._attempts[plan_hash]
        plan, pending = attempt.plan, self._state.lineages[attempt.plan.lineage].pending
        is_current = self._state.get_head(plan.lineage).number == plan.parent_version
        if not is_current or any(term.contribution_id not in pending for term in attempt.terms):
            self._replan_merge(plan_hash, "a rollback or a revocation overtook the plan")
            return
        del self._attempts[plan_hash]
        record = VersionCommitted(
            expert=plan.expert,
            lineage=plan.lineage,
            version=self._state.last_numbers[plan.expert] + 1,
            parent_version=plan.parent_version,
            digest=result.digest,
            round=self._state.round_number,
            holders=tuple(holders),
            contributions=tuple(
                MergedContribution(term.contribution_id, term.coefficient) for term in attempt.terms
            ),
            step_digest=result.step_digest,
            remainder_digest=result.remainder_digest,
        )
        self._context.outbox.append_record(record)
        self._context.heads.publish_head(plan.lineage)
        self._on_outcome(MergeOutcome(plan.lineage, record, attempt.clipped))
