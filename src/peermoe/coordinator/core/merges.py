"""Seals merge plans, and commits the result on which two roots agree."""

from array import array
from collections import Counter
from collections.abc import Callable, Collection, Container, Mapping, Sequence, Set
from dataclasses import dataclass, field
from functools import cached_property, partial
from itertools import islice

from msgspec.structs import replace

from peermoe.blobs.merge_rule import (
    MergeInput,
    MergeScale,
    NormHistory,
    advance_history,
    compute_coefficients,
    compute_present_share,
    measure_scale,
)
from peermoe.blobs.plan import ROOT_COUNT, BlobSource, MergePlan, Term
from peermoe.blobs.step_feed import compute_topic
from peermoe.blobs.store import Pin
from peermoe.config import BYTES_PER_MEGABIT
from peermoe.coordinator.core.attempts import (
    Attempt,
    AttemptRegistry,
    HeldContribution,
    find_source,
    list_held_contributions,
    plan_reduction,
    start_sums,
)
from peermoe.coordinator.core.batches import EarlyBatches, list_openable_contributions, plan_batches
from peermoe.coordinator.core.carried import Remainders, find_remainders
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.keepers import list_keepers
from peermoe.coordinator.core.key_shares import needs_further_keeper, request_share
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.durations import STALL_S
from peermoe.ledger.pending import Pending
from peermoe.ledger.records import MergedContribution, VersionCommitted
from peermoe.ledger.seals import MIN_COEFFICIENT, blocks_fold
from peermoe.ledger.state import Version
from peermoe.masking.shares import can_unmask
from peermoe.model.aggregation import MIN_TERM_COUNT
from peermoe.model.ranks import choose_fold_interval
from peermoe.protocol.control import Merged, MergeFailed, MergeResult, Replicate, StartSum

_MAX_PLANS = 4
_MAX_PARENT_SOURCES = 3
# Early seals share one weighing of their lineage, until its saved contributions have grown by this factor.
_REWEIGHING_RATIO = 1.25


@dataclass
class _Request:
    """What all plans of one merge have in common."""

    lineage: int
    saved_share: float
    # Contributions that came too late, or that an earlier plan could not read.
    excluded: set[str]
    plan_count: int = 1


@dataclass(eq=False)
class _Merge:
    request: _Request
    plan: MergePlan
    attempt: Attempt
    clipped: dict[str, float]
    norm_history: NormHistory
    remainders: Remainders
    unavailable_counts: Counter[str] = field(default_factory=Counter)

    @cached_property
    def holder_sets(self) -> list[set[str]]:
        """The holders of each input. A whole group of contributions has one entry."""
        holder_lists = {term.holders for term in self.attempt.terms}
        holder_lists.update(source.holders for source in self.plan.list_sources() if source.holders)
        return [{holder.name for holder in holders} for holders in holder_lists]

    @cached_property
    def keeper_sets(self) -> list[dict[str, int]]:
        """The seeds of each holder of each masked input, likewise."""
        terms = {(term.holders, term.known_seeds): term for term in self.attempt.terms if term.known_seeds}
        return [term.get_keepers() for term in terms.values()]


@dataclass(frozen=True)
class MergeOutcome:
    """Either `record` or `failure` is set."""

    lineage: int
    record: VersionCommitted | None = None
    clipped: dict[str, float] = field(default_factory=dict)
    failure: str | None = None


class MergeTracker:
    def __init__(
        self,
        context: Context,
        registry: AttemptRegistry,
        on_outcome: Callable[[MergeOutcome], None],
    ) -> None:
        self._context = context
        self._state = context.state
        self._registry = registry
        self._on_outcome = on_outcome
        self._merges: dict[int, _Merge] = {}
        # lineage -> until when its authors may replace lost holders, or it waits for space; and what follows
        self._retries: dict[int, tuple[float, Callable[[], None]]] = {}
        # A contribution that a retry awaits -> its key shares at the last request
        self._share_counts: dict[Pin, int] = {}
        self._early = EarlyBatches(context)
        # lineage -> the round and the number of saves of its last early weighing, and the result
        self._early_scales: dict[int, tuple[int, int, MergeScale]] = {}
        self._checked_absences: set[str] = set()

    def list_awaited_clinics(self) -> set[str]:
        authors = {pin.clinic for lineage in self._retries for pin in self._list_author_only_pins(lineage)}
        authors = set(filter(self._context.fleet.is_live, authors))
        return authors.union(*(merge.attempt.roots for merge in self._merges.values()))

    def list_merging_lineages(self) -> set[int]:
        return self._merges.keys() | self._retries.keys()

    def is_folding(self, lineage: int) -> bool:
        return lineage in self._merges and self._merges[lineage].plan.folds

    def has_mergeable_contributions(self, lineage: int) -> bool:
        return bool(self._list_mergeable_contributions(lineage, (), self._context.fleet.is_reachable))

    def _list_mergeable_contributions(
        self, lineage: int, excluded: Container[str], is_usable: Callable[[str], bool]
    ) -> list[HeldContribution]:
        """Return the unmasked ones with a live holder, and the masked ones that `is_usable` peers open."""
        pending = self._state.lineages[lineage].pending
        included = [item for key, item in pending.items() if key not in excluded]
        items = [item for item in included if not item.record.masking]
        if (fleet := self._context.fleet).revocations:
            items = [item for item in items if not fleet.is_retiring(item.record.clinic)]
        masked = list_openable_contributions(self._context, lineage, included, is_usable)
        return list_held_contributions(self._context, items) + masked

    def seal_complete_groups(
        self, lineage: int, awaited: Set[str], list_absent_counts: Callable[[], Mapping[str, int]]
    ) -> None:
        """Seal and open the groups without an `awaited` author, so that the merge has only the others left.

        `list_absent_counts` returns the example counts of all that are expected and have not saved. With
        them, a coefficient is the one that the merge would choose.
        """
        context, pending = self._context, self._state.lineages[lineage].pending
        if not (complete := self._early.take_complete_groups(lineage, awaited)):
            return
        held = list_openable_contributions(context, lineage, complete, context.fleet.is_reachable)
        if not held:
            return
        held_ids = {item.pending.record.contribution_id for item in held}
        clinics = {item.pending.record.clinic for item in held}
        others = [
            item for key, item in pending.items() if item.record.clinic in clinics and key not in held_ids
        ]
        scale = self._estimate_scale(lineage, list_absent_counts)
        terms, roots = (
            self._weigh_contributions(lineage, held, 1.0, scale, others)[0],
            self._choose_roots(lineage),
        )
        nodes = plan_batches(context, lineage, terms, roots)
        self._early.add_batches(lineage, nodes)
        start_sums(context, nodes)
        for message in (StartSum(node, compute_topic(context.step_key, lineage)) for node in nodes):
            for root in roots:
                context.outbox.send_message(root, message)

    def _estimate_scale(
        self, lineage: int, list_absent_counts: Callable[[], Mapping[str, int]]
    ) -> MergeScale:
        state, pending = self._state, self._state.lineages[lineage].pending
        known = self._early_scales.get(lineage)
        if (
            known
            and known[0] == state.round_number
            and known[1] <= len(pending) < _REWEIGHING_RATIO * known[1]
        ):
            return known[2]
        merge_count = state.get_head(lineage).merge_count
        inputs = [item.build_merge_input(merge_count) for item in pending.values()]
        inputs += [MergeInput(clinic, count, 0.0, 0) for clinic, count in list_absent_counts().items()]
        scale = measure_scale(inputs, state.get_norm_context(lineage))
        self._early_scales[lineage] = state.round_number, len(pending), scale
        return scale

    def _choose_roots(self, lineage: int) -> list[str]:
        holders = self._context.placement.list_first_holders(lineage)
        return self._context.placement.complete_roots(holders, self._registry.list_full_roots())

    def start_merge(self, lineage: int, saved_share: float = 1.0) -> None:
        """`saved_share` is the share of the expected examples that is saved. It scales every coefficient."""
        self._early_scales.pop(lineage, None)
        self._send_plan(_Request(lineage, saved_share, self._early.list_latecomers(lineage)))

    def _await_author_copies(self, request: _Request) -> bool:
        """Return False if no author is asked for a copy."""
        context, upload_times_s = self._context, []
        for pin in filter(self._request_author_copy, self._list_author_only_pins(request.lineage)):
            reports = context.holdings.get_reports(pin)
            senders = map(context.fleet.members.__getitem__, filter(context.fleet.is_live, reports))
            upload_times_s.append(
                reports.size / BYTES_PER_MEGABIT / min(item.uplink_mbps for item in senders)
            )
        if upload_times_s:
            deadline = context.fleet.now + STALL_S + max(upload_times_s)
            self._retries[request.lineage] = deadline, partial(self._send_plan, request, False)
        return bool(upload_times_s)

    def _list_author_only_pins(self, lineage: int) -> list[Pin]:
        """Return the saved contributions that no merge can read until a live keeper sends them again."""
        context, is_live = self._context, self._context.fleet.is_live
        pins = []
        for item in self._state.lineages[lineage].pending.values():
            if item.record.masking:
                is_needed = needs_further_keeper(context, item)
            else:
                is_needed = not any(map(is_live, item.holders)) and [item.record.clinic] == list(
                    filter(is_live, context.holdings.get_reports(get_pending_pin(item)))
                )
            pins += [get_pending_pin(item)] if is_needed else []
        return pins

    def _count_whole_shares(self, pin: Pin) -> int:
        """A recipient with one seed still awaits the other sender."""
        return len(list_keepers(self._context.holdings.get_reports(pin), lambda _: True))

    def _request_author_copy(self, pin: Pin) -> bool:
        context, pending = self._context, self._state.find_pending(pin.clinic, pin.expert, pin.base_version)
        assert pending
        self._share_counts[pin] = self._count_whole_shares(pin)
        if pending.record.masking:
            return bool(request_share(context, pending, 0))
        if candidates := context.placement.rank_holders(pin.clinic, pending.record.lineage):
            context.outbox.send_message(pin.clinic, Replicate([pin], candidates, 2))
        return bool(candidates)

    def _send_plan(self, request: _Request, awaits_authors: bool = True) -> None:
        context, lineage, excluded = self._context, request.lineage, request.excluded
        chain, head = self._state.lineages[lineage], self._state.get_head(lineage)
        mergeable = self._list_mergeable_contributions(lineage, excluded, context.fleet.is_reachable)
        if awaits_authors and len(mergeable) < len(chain.pending) and self._await_author_copies(request):
            return
        parent = self._find_parent(chain.expert, head)
        roots = self._choose_roots(lineage)
        if parent is None and (isolated := self._list_isolated_roots(chain.expert, head)):
            roots, peers = isolated, tuple(context.fleet.list_peers(isolated))
            parent = BlobSource(head.blob_digest, self._get_package_size(head), peers)
            names = context.fleet.isolated_names
            mergeable = self._list_mergeable_contributions(lineage, excluded, names.__contains__)
            mergeable = [held for held in mergeable if names.intersection(held.reports)]
        if not mergeable:
            failure = self._describe_unmergeable(lineage)
        elif parent is None:
            failure = f"no holder of the head is reachable ({', '.join(head.holders)})"
        elif len(roots) < 2:
            busy_experts = self._registry.list_experts()
            if context.fleet.capacities and (context.holdings.free_space(busy_experts) or busy_experts):
                self._retries[lineage] = context.fleet.now, partial(self._send_plan, request)
                return
            failure = "fewer than two peers in different domains can hold the result"
        else:
            if self._start_plan(request, mergeable, parent, roots):
                return
            failure = self._describe_unmergeable(lineage)
        self._on_outcome(MergeOutcome(lineage, failure=failure))

    def _start_plan(
        self, request: _Request, mergeable: list[HeldContribution], parent: BlobSource, roots: list[str]
    ) -> bool:
        """Return False if `mergeable` forms no batch."""
        context, lineage = self._context, request.lineage
        chain, head = self._state.lineages[lineage], self._state.get_head(lineage)
        share = request.saved_share * self._compute_mergeable_share(lineage, mergeable)
        terms, clipped, norm_history = self._weigh_contributions(lineage, mergeable, share)
        early, batches = self._early.split_batches(lineage, plan_batches(context, lineage, terms, roots))
        root = plan_reduction(context, [term for term in terms if not term.known_seeds], roots, batches)
        root = replace(root, children=(*early, *root.children))
        if not (root.terms or root.children):
            return False
        remainders, folds = (
            find_remainders(context, chain.expert, head),
            self._is_fold_due(lineage, mergeable),
        )
        plan = MergePlan(chain.expert, parent, remainders.sources, root, lineage, head.number, folds=folds)
        attempt = self._registry.start_attempt(plan, roots, len(early))
        self._merges[lineage] = _Merge(request, plan, attempt, clipped, norm_history, remainders)
        return True

    def _is_fold_due(self, lineage: int, mergeable: list[HeldContribution]) -> bool:
        """Staggered by expert. A merge of only API deltas must not round the trainers' coordinates again."""
        interval = choose_fold_interval(self._state.genesis.model) * self._context.codec.has_coordinates
        is_trained = not all(held.pending.record.is_external for held in mergeable)
        chain, head = self._state.lineages[lineage], self._state.get_head(lineage)
        is_due = bool(interval) and is_trained and (head.merge_count + 1 + chain.expert) % interval == 0
        return is_due and not blocks_fold(chain.pending, head.generation)

    def _describe_unmergeable(self, lineage: int) -> str:
        pending = self._state.lineages[lineage].pending.values()
        is_unsealed = all(item.record.masking and not item.batch for item in pending)
        if is_unsealed and len({item.record.clinic for item in pending}) < MIN_TERM_COUNT:
            return "the saved contributions await further authors for a batch"
        return "no holder of a saved contribution is reachable"

    def _get_package_size(self, head: Version) -> int:
        return head.package_size or self._context.codec.layout.file_size

    def _find_parent(self, expert: int, head: Version) -> BlobSource | None:
        """While the head's holders are absent, any inbound clinic that serves it is a source."""
        size = self._get_package_size(head)
        if source := find_source(self._context, expert, head.blob_digest, size):
            return source
        fleet = self._context.fleet
        reachable = (member for member in fleet.members.values() if fleet.is_reachable(member.name))
        members = sorted(reachable, key=lambda member: -member.uplink_mbps)
        serving = (member.peer for member in members if member.served_versions.get(expert) == head.number)
        peers = tuple(islice(filter(None, serving), _MAX_PARENT_SOURCES))
        return BlobSource(head.blob_digest, size, peers) if peers else None

    def _list_isolated_roots(self, expert: int, head: Version) -> list[str]:
        """If only the cut-off side of a partition has the head, only that side can merge on it."""
        fleet = self._context.fleet
        holders = self._context.holdings.find_digest_holders(expert, head.blob_digest)
        # An absent holder may bring the head back to the other side, which a further merge would prevent.
        return (
            sorted(holders)
            if fleet.domains.count_domains(holders) >= 2 and holders <= fleet.isolated_names
            else []
        )

    def handle_merged(self, clinic: str, message: Merged) -> None:
        if attempt := self._registry.find_attempt(clinic, message.plan_hash):
            attempt.handle_result(clinic, message.result)
            if merge := self._find_merge(attempt):
                self._advance_merge(merge)

    def handle_failure(self, clinic: str, message: MergeFailed) -> None:
        if (attempt := self._registry.find_attempt(clinic, message.plan_hash)) is None:
            return
        attempt.failed_roots[clinic] = message.reason
        fleet, merge = self._context.fleet, self._find_merge(attempt)
        # A plan without terms is a migration's.
        if merge or not attempt.terms:
            fleet.record_problem(
                fleet.members[clinic], self._state.round_number, "merge_failed", message.reason
            )
        if merge is None:
            return
        if (unavailable := message.unavailable_contribution) and not self._replan_for_lost_holders(merge):
            merge.unavailable_counts[unavailable] += 1
            # Fewer roots may be the ones that are cut off.
            if merge.unavailable_counts[unavailable] >= ROOT_COUNT and not attempt.results:
                self._exclude_contributions(merge, {unavailable})
                self._replan_merge(merge, f"{unavailable} is unreachable")

    def advance_merges(self) -> None:
        fleet = self._context.fleet
        has_changed = fleet.absent_names != self._checked_absences
        self._checked_absences = set(fleet.absent_names)
        for lineage, (deadline, send_plan) in list(self._retries.items()):
            if fleet.now >= deadline or not (pins := self._list_author_only_pins(lineage)):
                del self._retries[lineage]
                send_plan()
                continue
            for pin in pins:
                # The recipient of a copy, or a further holder, may be the one that has failed. And without
                # any live holder, one share is not enough.
                if has_changed or self._share_counts.get(pin) != self._count_whole_shares(pin):
                    self._request_author_copy(pin)
        if not self._retries:
            self._share_counts.clear()
        for merge in list(self._merges.values()):
            if has_changed or merge.attempt.needs_polling():
                self._advance_merge(merge)

    def abandon_merges(self, reason: str) -> None:
        for merge in self._merges.values():
            self._registry.end_attempt(merge.attempt)
        lineages, self._merges, self._retries = sorted(self.list_merging_lineages()), {}, {}
        for lineage in lineages:
            self._on_outcome(MergeOutcome(lineage, failure=reason))

    def _find_merge(self, attempt: Attempt) -> _Merge | None:
        merge = self._merges.get(attempt.plan.lineage)
        return merge if merge and merge.attempt is attempt else None

    def _compute_mergeable_share(self, lineage: int, mergeable: list[HeldContribution]) -> float:
        """Saved contributions without a reachable holder enter a later merge, and keep their weight."""
        if len(pending := self._state.lineages[lineage].pending) == len(mergeable):
            return 1.0
        merged = {held.pending.record.contribution_id: held.pending.record for held in mergeable}
        is_lost = self._context.holdings.is_contribution_lost
        unmerged = [item.record for key, item in pending.items() if not (key in merged or is_lost(item))]
        return compute_present_share(
            [(record.clinic, record.example_count) for record in merged.values()],
            [(record.clinic, record.example_count) for record in unmerged],
        )

    def _weigh_contributions(
        self,
        lineage: int,
        mergeable: list[HeldContribution],
        saved_share: float,
        scale: MergeScale | None = None,
        others: Sequence[Pending] = (),
    ) -> tuple[list[Term], dict[str, float], NormHistory]:
        """Return the terms, the clip factors and the next history.

        For a part of a merge, `scale` is the whole merge's, and `others` are the same clinics' other saves.
        """
        merge_count = self._state.get_head(lineage).merge_count
        inputs = [held.pending.build_merge_input(merge_count) for held in mergeable]
        norm_context = self._state.get_norm_context(lineage)
        scale = scale or measure_scale(inputs, norm_context)
        all_inputs = inputs + [item.build_merge_input(merge_count) for item in others]
        coefficients = compute_coefficients(all_inputs, norm_context, scale=scale)
        del coefficients[len(inputs) :]
        # The ledger records exactly the float32 value that the reducers multiply by.
        scaled = [saved_share * item.value for item in coefficients]
        if min(scaled) < MIN_COEFFICIENT or max(scaled) > 1:
            scaled = [min(max(value, MIN_COEFFICIENT), 1) for value in scaled]
        values = array("f", scaled)
        clipped = {
            held.pending.record.contribution_id: coefficient.clip_factor
            for held, coefficient in zip(mergeable, coefficients, strict=True)
            if coefficient.clip_factor < 1
        }
        # A running variance that later merges have already lowered would be lowered again, below zero.
        has_buffers = bool(self._context.codec.buffer_names)
        terms = [
            held.create_term(value, has_buffers and entry.staleness > 0 and not entry.is_external)
            for held, value, entry in zip(mergeable, values, inputs, strict=True)
        ]
        return terms, clipped, advance_history(inputs, norm_context, scale)

    def _exclude_contributions(self, merge: _Merge, unavailable: Collection[str]) -> None:
        """If one is on the cut-off side of a partition, exclude all there: each would use up a plan."""
        isolated = self._context.fleet.isolated_names.difference(merge.attempt.roots)
        cut_off = {
            term.contribution_id
            for term in merge.attempt.terms
            if all(peer.name in isolated for peer in term.holders)
        }
        merge.request.excluded.update(unavailable, () if cut_off.isdisjoint(unavailable) else cut_off)

    def _advance_merge(self, merge: _Merge) -> None:
        attempt = merge.attempt
        result, holders = attempt.find_agreement()
        if len(holders) >= 2 and result:
            self._commit_merge(merge, result, holders[:2])
            return
        # Its roots would only fail after a timeout at each of the absent holders.
        if not attempt.results and merge.request.plan_count < _MAX_PLANS - 1 and self._has_lost_input(merge):
            self._replan_for_lost_holders(merge)
            return
        missing_count = attempt.count_missing_roots(len(holders))
        if missing_count > 0 and not (
            self._replan_for_lost_holders(merge) or attempt.add_roots(missing_count)
        ):
            self._exclude_contributions(merge, merge.unavailable_counts)
            self._replan_merge(merge, f"no two peers completed the merge ({attempt.describe_failures()})")

    def _replan_for_lost_holders(self, merge: _Merge) -> bool:
        """A further root would time out on each failed holder. The last plan ends only if it must."""
        has_lost_holder = not all(map(self._context.fleet.absent_names.isdisjoint, merge.holder_sets))
        if not (
            has_lost_holder if merge.request.plan_count < _MAX_PLANS - 1 else self._has_lost_input(merge)
        ):
            return False
        self._replan_merge(merge, "the holders of an input are unreachable")
        return True

    def _has_lost_input(self, merge: _Merge) -> bool:
        if not (absent := self._context.fleet.absent_names):
            return False
        return any(map(absent.issuperset, merge.holder_sets)) or not all(
            can_unmask(seeds for name, seeds in keepers.items() if name not in absent)
            for keepers in merge.keeper_sets
            if not absent.isdisjoint(keepers)
        )

    def _replan_merge(self, merge: _Merge, reason: str) -> None:
        lineage = merge.plan.lineage
        self._registry.end_attempt(self._merges.pop(lineage).attempt)
        merge.request.plan_count += 1
        if merge.request.plan_count <= _MAX_PLANS:
            self._send_plan(merge.request)
        else:
            self._on_outcome(MergeOutcome(lineage, failure=reason))

    def _commit_merge(self, merge: _Merge, result: MergeResult, holders: list[str]) -> None:
        plan, pending = merge.plan, self._state.lineages[merge.plan.lineage].pending
        coefficients = {term.contribution_id: term.coefficient for term in merge.attempt.terms}
        is_current = self._state.get_head(plan.lineage).number == plan.parent_version
        fleet = self._context.fleet
        if not (is_current and coefficients.keys() <= pending.keys()) or (
            fleet.revocations
            and any(
                fleet.is_retiring(pending[key].record.clinic) and not pending[key].batch
                for key in coefficients
            )
        ):
            self._replan_merge(merge, "a rollback or a revocation overtook the plan")
            return
        self._registry.end_attempt(self._merges.pop(plan.lineage).attempt, is_decided=True)
        has_sizes = self._context.codec.has_variable_sizes
        record = VersionCommitted(
            expert=plan.expert,
            lineage=plan.lineage,
            version=self._state.last_numbers[plan.expert] + 1,
            parent_version=plan.parent_version,
            digest=result.digest,
            round=self._state.round_number,
            holders=tuple(holders),
            contributions=tuple(
                [MergedContribution(key, coefficients[key]) for key in pending if key in coefficients]
            ),
            step_digest=result.step_digest,
            remainder_digest=result.remainder_digest,
            step_size=result.step_size if has_sizes else 0,
            remainder_size=result.remainder_size if has_sizes else 0,
            norm_history=merge.norm_history,
            package_digest=result.package_digest,
            package_size=result.package_size,
            added_remainder_ids=merge.remainders.added_ids,
            defers_parent_remainder=merge.remainders.defers_parent,
            folds=plan.folds,
        )
        self._context.outbox.append_record(record)
        self._context.heads.publish_head(plan.lineage, working_roots=merge.attempt.list_progressing_roots())
        self._on_outcome(MergeOutcome(plan.lineage, record, merge.clipped))
