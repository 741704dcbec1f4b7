"""Seals merge plans, keeps at least two roots working on each, and commits the result on which two agree."""

import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from peermoe.blobs.merge_rule import NormHistory, advance_history, compute_coefficients
from peermoe.blobs.plan import MAX_ROOT_DELAY_S, MergePlan, Term, build_reduction, compute_plan_hash
from peermoe.blobs.store import Pin
from peermoe.config import BYTES_PER_MEGABIT
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.preparation import Preparation
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.ledger.records import MergedContribution, VersionCommitted
from peermoe.ledger.state import Pending
from peermoe.protocol.control import Merge, Merged, MergeFailed, MergeResult, Replicate

# The fan-in is chosen so that a tree node downloads its partial sums within this many seconds. One more tree
# level would cost as much in round trips, encoding and TCP slow start.
_MAX_GATHER_TIME_S = 0.8
_MIN_FAN_IN, _MAX_FAN_IN = 3, 32
_MAX_ROOTS = 6
_MAX_PLANS = 4
_MIN_COEFFICIENT = 1e-30
# Another root is added once a live one has reported nothing for this multiple of the expected duration.
_SILENCE_RATIO = 3
# After a commit, a spare root gets this many times longer, because it yields to other work.
_SPARE_SILENCE_RATIO = 10


@dataclass(eq=False)
class _Attempt:
    plan: MergePlan
    terms: list[Term]
    clipped: dict[str, float]
    norm_history: NormHistory
    saved_share: float
    # Contributions that an earlier plan of this merge could not read.
    excluded: set[str]
    plan_count: int
    # What a root that holds nothing would download.
    input_bytes: int
    # root -> when it was given the plan
    roots: dict[str, float] = field(default_factory=dict)
    # The root that yields to other work, until the commit depends on it.
    spare: str | None = None
    failed_roots: dict[str, str] = field(default_factory=dict)
    results: dict[str, MergeResult] = field(default_factory=dict)
    unavailable_counts: Counter[str] = field(default_factory=Counter)


class _PostponedMerge(NamedTuple):
    until: float
    saved_share: float
    excluded: frozenset[str]
    plan_count: int


@dataclass(frozen=True)
class MergeOutcome:
    """Either `record` or `failure` is set."""

    lineage: int
    record: VersionCommitted | None = None
    clipped: dict[str, float] = field(default_factory=dict)
    failure: str | None = None


class MergeTracker:
    def __init__(self, context: Context, on_outcome: Callable[[MergeOutcome], None]) -> None:
        self._context = context
        self._state = context.state
        self._on_outcome = on_outcome
        self._attempts: dict[bytes, _Attempt] = {}
        # By lineage: merges that wait for authors to upload contributions whose holders have all failed.
        self._postponed: dict[int, _PostponedMerge] = {}
        # Merges that have committed while a further root is still working.
        self._committed: dict[bytes, _Attempt] = {}
        self._preparation = Preparation(context, self._create_term)
        self._reported_at: dict[str, float] = defaultdict(float)
        # Of recent merges: the measured duration over the estimated one.
        self._slowdowns: deque[float] = deque([1.0], maxlen=15)

    def list_roots(self) -> set[str]:
        return {root for attempt in self._attempts.values() for root in attempt.roots}

    def list_merging_lineages(self) -> set[int]:
        return {attempt.plan.lineage for attempt in self._attempts.values()}.union(self._postponed)

    def list_mergeable_contributions(self, lineage: int) -> list[tuple[Pending, list[str]]]:
        """Return the lineage's saved contributions that a live peer holds, each with those holders."""
        pairs = (
            (pending, self._context.holdings.list_contribution_holders(get_pending_pin(pending)))
            for pending in self._state.lineages[lineage].pending.values()
        )
        return [pair for pair in pairs if pair[1]]

    def lacks_norm_history(self, lineage: int) -> bool:
        """Whether the lineage has only API contributions, and no merge by trainers yet bounds their norm."""
        pending = self._state.lineages[lineage].pending.values()
        return (
            bool(pending)
            and all(entry.record.is_external for entry in pending)
            and not self._state.get_norm_context(lineage).network.is_from_trainers
        )

    def start_merge(
        self,
        lineage: int,
        saved_share: float = 1.0,
        excluded: frozenset[str] = frozenset(),
        plan_count: int = 1,
    ) -> None:
        """`saved_share` is the share of the expected examples that is saved. It scales every coefficient."""
        context, upload_times_s = self._context, []
        for pin in self._list_author_only_pins(lineage):
            # Repair would wait for the holders to return, and the contribution would miss this merge.
            if candidates := context.placement.rank_holders(pin.clinic, lineage):
                context.outbox.send_message(pin.clinic, Replicate([pin], candidates, 2))
                megabits = context.holdings.sizes.get(pin, 0) / BYTES_PER_MEGABIT
                upload_times_s.append(megabits / context.fleet.members[pin.clinic].uplink_mbps)
        if upload_times_s:
            until = self._context.fleet.now + MAX_ROOT_DELAY_S + max(upload_times_s)
            self._postponed[lineage] = _PostponedMerge(until, saved_share, excluded, plan_count)
        else:
            self._send_plan(lineage, saved_share, excluded, plan_count)

    def _list_author_only_pins(self, lineage: int) -> list[Pin]:
        """Return the saved contributions of which no live node but the author has a copy."""
        holdings, is_live = self._context.holdings, self._context.fleet.is_live
        pins = (
            get_pending_pin(pending)
            for pending in self._state.lineages[lineage].pending.values()
            if not any(map(is_live, pending.holders))
        )
        return [pin for pin in pins if list(filter(is_live, holdings.get_reports(pin))) == [pin.clinic]]

    def _send_plan(self, lineage: int, saved_share: float, excluded: frozenset[str], plan_count: int) -> None:
        context, chain, head = self._context, self._state.lineages[lineage], self._state.get_head(lineage)
        mergeable = [
            pair
            for pair in self.list_mergeable_contributions(lineage)
            if pair[0].record.contribution_id not in excluded
        ]
        parent_holders = context.holdings.list_head_holders(chain.expert, head)
        roots = context.placement.choose_roots(lineage, parent_holders)
        if not mergeable:
            failure = "no holder of a saved contribution is reachable"
        elif not parent_holders and not (head.number == 0 and self._state.genesis.model.seeded):
            failure = f"no holder of the head is reachable ({', '.join(head.holders)})"
        elif len(roots) < 2:
            failure = "fewer than two peers can hold the result"
        else:
            terms, clipped, norm_history = self._weigh_contributions(lineage, mergeable, saved_share)
            sum_size = context.codec.typical_sum_size
            downlink = (
                min(context.fleet.members[root].downlink_mbps for root in roots[:2]) * BYTES_PER_MEGABIT
            )
            fan_in = int(min(max(_MAX_GATHER_TIME_S * downlink / sum_size, _MIN_FAN_IN), _MAX_FAN_IN))
            plan = MergePlan(
                chain.expert,
                lineage,
                head.number,
                head.digest,
                head.remainder_digest,
                head.remainder_size or sum_size,
                tuple(context.fleet.list_peers(parent_holders)),
                build_reduction(
                    terms, roots[:2], fan_in, sum_size, self._preparation.take_prepared_terms(lineage, terms)
                ),
            )
            input_bytes = (
                sum(term.size for term in (*plan.root.prepared.list_terms(), *plan.root.terms))
                + (len(plan.root.children) + 3) * sum_size
            )
            attempt = _Attempt(
                plan, terms, clipped, norm_history, saved_share, set(excluded), plan_count, input_bytes
            )
            self._attempts[compute_plan_hash(plan)] = attempt
            # A new holder has to download the remainder first. For this merge it is the spare root, and the
            # previous spare, which has the remainder, is one of the two primary roots.
            roots.sort(key=lambda name: name not in parent_holders)
            self._add_roots(attempt, roots[:2])
            self._add_roots(attempt, roots[2:], is_spare=True)
            return
        self._on_outcome(MergeOutcome(lineage, failure=failure))

    def handle_merged(self, clinic: str, message: Merged) -> None:
        attempt = self._find_attempt(clinic, message.plan_hash)
        if attempt:
            attempt.results[clinic] = message.result
            if message.plan_hash in self._attempts:
                self._slowdowns.append(
                    self._get_silence_s(attempt, clinic) / self._estimate_duration_s(attempt, clinic)
                )
        self._reported_at[clinic] = self._context.fleet.now
        if attempt and message.plan_hash in self._attempts:
            self._advance_attempt(message.plan_hash, attempt)

    def handle_failure(self, clinic: str, message: MergeFailed) -> None:
        attempt = self._find_attempt(clinic, message.plan_hash)
        if attempt is None:
            return
        attempt.failed_roots[clinic] = message.reason
        if message.plan_hash not in self._attempts:
            return
        fleet = self._context.fleet
        fleet.record_problem(fleet.members[clinic], self._state.round_number, "merge_failed", message.reason)
        if unavailable := message.unavailable_contribution:
            if self._replan_for_lost_holders(message.plan_hash, attempt):
                return
            attempt.unavailable_counts[unavailable] += 1
            # One root alone may be the one that is cut off.
            if attempt.unavailable_counts[unavailable] >= 2 and not attempt.results:
                attempt.excluded.add(unavailable)
                self._replan_merge(message.plan_hash, f"{unavailable} is unreachable")

    def forget_clinic(self, clinic: str) -> None:
        """The clinic's connection ended, and with it its work and its reports."""
        for attempt in (*self._attempts.values(), *self._committed.values()):
            if clinic in attempt.roots:
                attempt.results.pop(clinic, None)
                attempt.failed_roots[clinic] = "it disconnected"

    def advance_merges(self) -> None:
        for lineage, (until, saved_share, excluded, plan_count) in list(self._postponed.items()):
            if self._context.fleet.now >= until or not self._list_author_only_pins(lineage):
                del self._postponed[lineage]
                self._send_plan(lineage, saved_share, excluded, plan_count)
        for plan_hash, attempt in list(self._attempts.items()):
            self._advance_attempt(plan_hash, attempt)
        if self._context.codec.has_matrices:
            merging = self.list_merging_lineages()
            for lineage, chain in self._state.lineages.items():
                if lineage not in merging and chain.merged_round != self._state.round_number:
                    self._preparation.send_batches(lineage)

    def release_spare_inputs(self) -> None:
        """Release the inputs of each committed merge that no root is working on any longer."""
        for plan_hash, attempt in list(self._committed.items()):
            working = self._list_working_roots(attempt)
            if all(self._is_silent(attempt, root, _SPARE_SILENCE_RATIO) for root in working):
                del self._committed[plan_hash], self._context.holdings.spare_inputs[plan_hash]
                self._context.holdings.changed_experts.add(attempt.plan.expert)

    def abandon_merges(self, reason: str) -> None:
        lineages, self._attempts, self._postponed = sorted(self.list_merging_lineages()), {}, {}
        for lineage in lineages:
            self._on_outcome(MergeOutcome(lineage, failure=reason))

    def _find_attempt(self, root: str, plan_hash: bytes) -> _Attempt | None:
        attempt = self._attempts.get(plan_hash) or self._committed.get(plan_hash)
        return attempt if attempt and root in attempt.roots else None

    def _weigh_contributions(
        self, lineage: int, mergeable: list[tuple[Pending, list[str]]], saved_share: float
    ) -> tuple[list[Term], dict[str, float], NormHistory]:
        merge_count = self._state.get_head(lineage).merge_count
        inputs = [pending.build_merge_input(merge_count) for pending, _ in mergeable]
        norm_context = self._state.get_norm_context(lineage)
        coefficients = compute_coefficients(inputs, norm_context)
        # The ledger records exactly the float32 value that the reducers multiply by.
        values = (
            np.clip([saved_share * entry.value for entry in coefficients], _MIN_COEFFICIENT, 1)
            .astype(np.float32)
            .tolist()
        )
        terms, clipped = [], {}
        for (pending, holders), coefficient, value in zip(mergeable, coefficients, values, strict=True):
            terms.append(self._create_term(pending, holders, value))
            if coefficient.clip_factor < 1:
                clipped[pending.record.contribution_id] = coefficient.clip_factor
        return terms, clipped, advance_history(inputs, norm_context)

    def _create_term(self, pending: Pending, holders: Sequence[str], coefficient: float) -> Term:
        holdings, record, pin = self._context.holdings, pending.record, get_pending_pin(pending)
        peers = tuple(self._context.fleet.list_peers(holders[:2]))
        size, access_key = holdings.sizes.get(pin, 0), holdings.access_keys.get(pin, b"")
        return Term(record.contribution_id, record.digest, size, coefficient, peers, access_key)

    def _add_roots(self, attempt: _Attempt, roots: list[str], is_spare: bool = False) -> None:
        for root in roots:
            attempt.roots[root] = self._context.fleet.now
            attempt.spare = root if is_spare else attempt.spare
            self._context.outbox.send_message(root, Merge(attempt.plan, is_spare))

    def _list_working_roots(self, attempt: _Attempt) -> list[str]:
        return [
            root
            for root in attempt.roots
            if root not in attempt.results
            and root not in attempt.failed_roots
            and self._context.fleet.is_live(root)
        ]

    def _get_silence_s(self, attempt: _Attempt, root: str) -> float:
        """A root works through its plans in turn, so a report on any of them shows progress."""
        return self._context.fleet.now - max(attempt.roots[root], self._reported_at[root])

    def _estimate_duration_s(self, attempt: _Attempt, root: str) -> float:
        return attempt.input_bytes / BYTES_PER_MEGABIT / self._context.fleet.members[root].downlink_mbps

    def _is_silent(self, attempt: _Attempt, root: str, ratio: float = 1.0) -> bool:
        silence_s = self._get_silence_s(attempt, root) / ratio - MAX_ROOT_DELAY_S
        if silence_s <= 0:
            return False
        slowdown = max(statistics.median_high(self._slowdowns), 1.0)
        return silence_s > _SILENCE_RATIO * slowdown * self._estimate_duration_s(attempt, root)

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
        working = self._list_working_roots(attempt)
        missing_count = (
            2
            - bool(agreeing)
            - sum(not self._is_silent(attempt, root) for root in working if root != attempt.spare)
        )
        if missing_count > 0 and self._replan_for_lost_holders(plan_hash, attempt):
            return
        if missing_count > 0 and attempt.spare:
            spare, attempt.spare = attempt.spare, None
            if spare in working:
                self._add_roots(attempt, [spare])
                missing_count -= 1
        if missing_count <= 0:
            return
        replacements = self._context.placement.choose_peers(missing_count, attempt.roots)
        if replacements and len(attempt.roots) < _MAX_ROOTS:
            self._add_roots(attempt, replacements)
        elif not working:
            reasons = [f"{root}: {reason}" for root, reason in attempt.failed_roots.items()]
            attempt.excluded.update(attempt.unavailable_counts)
            self._replan_merge(plan_hash, f"no two peers completed the merge ({'; '.join(reasons[:2])})")

    def _replan_for_lost_holders(self, plan_hash: bytes, attempt: _Attempt) -> bool:
        """No further root could read a contribution whose holders in the plan have all failed."""
        is_live = self._context.fleet.is_live
        if any(map(is_live, attempt.results)) or all(
            any(is_live(holder.name) for holder in term.holders) for term in attempt.terms
        ):
            return False
        self._replan_merge(plan_hash, "the holders of a contribution are unreachable")
        return True

    def _replan_merge(self, plan_hash: bytes, reason: str) -> None:
        attempt = self._attempts.pop(plan_hash)
        if attempt.plan_count < _MAX_PLANS:
            self.start_merge(
                attempt.plan.lineage, attempt.saved_share, frozenset(attempt.excluded), attempt.plan_count + 1
            )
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
        if self._list_working_roots(attempt):
            self._committed[plan_hash] = attempt
            digests = {plan.parent_digest, plan.remainder_digest, *(term.digest for term in attempt.terms)}
            self._context.holdings.spare_inputs[plan_hash] = plan.expert, digests
        has_sizes = self._context.codec.has_sections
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
            step_size=result.step_size if has_sizes else 0,
            remainder_size=result.remainder_size if has_sizes else 0,
            norm_history=attempt.norm_history,
        )
        self._context.outbox.append_record(record)
        self._context.heads.publish_head(plan.lineage)
        self._on_outcome(MergeOutcome(plan.lineage, record, attempt.clipped))
