"""Keeps at least two roots working on a plan, until two of them agree on its result."""

import statistics
from collections import Counter, defaultdict, deque
from collections.abc import Container, Iterable, Sequence
from functools import cache

import msgspec

from peermoe.blobs.plan import (
    MAX_SMALL_CONTRIBUTION_BYTES,
    ROOT_COUNT,
    BlobSource,
    MergePlan,
    SumNode,
    Term,
    build_reduction,
    compute_plan_hash,
)
from peermoe.config import BYTES_PER_MEGABIT
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.holdings import Reports
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.durations import STALL_S
from peermoe.ledger.pending import Pending
from peermoe.protocol.control import AuthoriseBatch, Merge, MergeResult, StartSum
from peermoe.transport.endpoint import Peer

# The fan-in is chosen so that a tree node downloads its partial sums within this many seconds. One more tree
# level would cost as much in round trips, encoding and TCP slow start.
_MAX_GATHER_TIME_S = 0.8
_MIN_FAN_IN, _MAX_FAN_IN = 3, 32
_MAX_ROOTS = 6
# Another root is added once a live one has reported nothing for this multiple of the expected duration.
_TIMEOUT_RATIO = 3


class HeldContribution(msgspec.Struct, gc=False):
    pending: Pending
    reports: Reports
    holders: tuple[Peer, ...]
    # If it is masked, the seeds of each holder.
    known_seeds: tuple[int, ...] = ()

    def create_term(self, coefficient: float, omits_buffers: bool = False) -> Term:
        record, reports = self.pending.record, self.reports
        return Term(
            record.contribution_id,
            record.digest,
            reports.size,
            coefficient,
            self.holders,
            reports.access_key,
            omits_buffers,
            known_seeds=self.known_seeds,
        )


def list_held_contributions(context: Context, contributions: Iterable[Pending]) -> list[HeldContribution]:
    """Return those that have a live holder."""
    holdings, held = context.holdings, []
    # A whole group has the same holders.
    list_peers = cache(lambda *names: tuple(context.fleet.list_peers(sorted(names))))
    for pending in contributions:
        reports = holdings.get_reports(get_pending_pin(pending))
        if names := holdings.list_contribution_holders(reports.pin):
            held.append(HeldContribution(pending, reports, list_peers(*names[:ROOT_COUNT])))
    return held


def find_source(context: Context, expert: int, digest: str, size: int) -> BlobSource | None:
    """Return None unless a reachable peer holds the blob, or every clinic can compute it."""
    genesis, fleet = context.state.genesis, context.fleet
    peers = fleet.list_peers(
        sorted(filter(fleet.is_reachable, context.holdings.find_digest_holders(expert, digest)))
    )
    is_seeded = genesis.model.seeded and digest == genesis.initial_digests[expert]
    return BlobSource(digest, size, tuple(peers)) if peers or is_seeded else None


def plan_reduction(
    context: Context, terms: Sequence[Term], roots: Sequence[str], batches: Sequence[SumNode] = ()
) -> SumNode:
    sum_size, members = context.codec.typical_sum_size, context.fleet.members
    downlink = min(members[root].downlink_mbps for root in roots[:2]) * BYTES_PER_MEGABIT
    fan_in = int(min(max(_MAX_GATHER_TIME_S * downlink / sum_size, _MIN_FAN_IN), _MAX_FAN_IN))
    return build_reduction(terms, roots, fan_in, sum_size, batches)


def start_sums(
    context: Context, nodes: Iterable[SumNode], started_count: int = 0, started_names: Container[str] = ()
) -> None:
    """Authorise all nodes, and have the first reducer of each after the first `started_count` start."""
    for index, node in enumerate(nodes):
        if index >= started_count and node.reducers[0].name not in started_names:
            context.outbox.send_message(node.reducers[0].name, StartSum(node))
        _authorise_batches(context, node)


def _authorise_batches(context: Context, node: SumNode) -> None:
    """Unlike a plan, this message leaves only after the commit of the batch's seal."""
    if node.batch:
        message = AuthoriseBatch(compute_plan_hash(node))
        for name in node.batch.keys:
            context.outbox.send_message(name, message)
    for child in node.children:
        _authorise_batches(context, child)


class RootTimes:
    """What earlier plans say about the time that a root needs."""

    def __init__(self) -> None:
        self.reported_at: dict[str, float] = defaultdict(float)
        # The measured duration over the estimated one.
        self.slowdowns: deque[float] = deque([1.0], maxlen=15)


class Attempt:
    def __init__(self, context: Context, times: RootTimes, plan: MergePlan, roots: Sequence[str]) -> None:
        self.plan = plan
        self.plan_hash = compute_plan_hash(plan)
        self.terms = plan.root.list_terms()
        # root -> when it was given the plan
        self.roots: dict[str, float] = {}
        self.failed_roots: dict[str, str] = {}
        self.results: dict[str, MergeResult] = {}
        self._context = context
        self._times = times
        self._inputs: list[Term | BlobSource] = [*self.terms, *plan.list_sources()]
        self._inputs += [released.term for released in plan.released_terms]
        self._input_bytes = sum([item.size for item in self._inputs])
        self._started_at = context.fleet.now
        self._add_roots(roots)

    def needs_polling(self) -> bool:
        """Until its first report or timeout, only a change of liveness concerns an attempt."""
        return bool(self.results or self.failed_roots) or self._context.fleet.now - self._started_at > STALL_S

    def handle_result(self, root: str, result: MergeResult) -> None:
        self.results[root] = result
        self._times.slowdowns.append(self._get_silence_s(root) / self._estimate_duration_s(root))
        self._times.reported_at[root] = self._context.fleet.now

    def forget_clinic(self, clinic: str) -> None:
        """The clinic's connection ended, and with it its work and its reports."""
        if clinic in self.roots:
            self.results.pop(clinic, None)
            self.failed_roots[clinic] = "it disconnected"

    def find_agreement(self) -> tuple[MergeResult | None, list[str]]:
        """Return the result that most live roots hold, and up to two of them as its holders."""
        holdings, agreeing = self._context.holdings, defaultdict(list)
        for root, result in self.results.items():
            if self._context.fleet.is_live(root) and all(
                root in holdings.find_digest_holders(self.plan.expert, digest)
                for digest in result.list_blobs()
            ):
                agreeing[result].append(root)
        agreed, roots = max(agreeing.items(), key=lambda item: len(item[1]), default=(None, []))
        return agreed, list(self._context.fleet.domains.choose_holders(roots))

    def count_missing_roots(self, agreeing_count: int) -> int:
        return 2 - agreeing_count - len(self.list_progressing_roots())

    def add_roots(self, count: int) -> bool:
        """Return False if no root is working, and no further one may be added."""
        kept = [*self.find_agreement()[1], *self.list_progressing_roots()]
        replacements = self._context.placement.choose_further_peers(count, kept, self.roots)
        if len(self.roots) < _MAX_ROOTS:
            self._add_roots(replacements)
        return bool(self._list_working_roots())

    def describe_failures(self) -> str:
        return "; ".join([f"{root}: {reason}" for root, reason in self.failed_roots.items()][:2])

    def list_progressing_roots(self) -> list[str]:
        return [root for root in self._list_working_roots() if not self._has_timed_out(root)]

    def list_input_digests(self) -> set[str]:
        return {item.digest for item in self._inputs}

    def _add_roots(self, roots: Sequence[str]) -> None:
        message = Merge(self.plan, self._context.step_key)
        for root in roots:
            self.roots[root] = self._context.fleet.now
            self._context.outbox.send_message(root, message)

    def _list_working_roots(self) -> list[str]:
        is_live = self._context.fleet.is_live
        return [
            root
            for root in self.roots
            if root not in self.results and root not in self.failed_roots and is_live(root)
        ]

    def _get_silence_s(self, root: str) -> float:
        """A root works through its plans in turn, so a report on any of them shows progress."""
        return self._context.fleet.now - max(self.roots[root], self._times.reported_at[root])

    def _estimate_duration_s(self, root: str) -> float:
        return self._input_bytes / BYTES_PER_MEGABIT / self._context.fleet.members[root].downlink_mbps

    def _has_timed_out(self, root: str) -> bool:
        silence_s = self._get_silence_s(root) - STALL_S
        if silence_s <= 0:
            return False
        slowdown = max(statistics.median_high(self._times.slowdowns), 1.0)
        return silence_s > _TIMEOUT_RATIO * slowdown * self._estimate_duration_s(root)


class AttemptRegistry:
    """Routes the roots' reports. A decided attempt stays until its third root has left a third copy."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._attempts: dict[bytes, Attempt] = {}
        self._decided: list[Attempt] = []
        self._times = RootTimes()

    def start_attempt(self, plan: MergePlan, roots: Sequence[str], early_count: int = 0) -> Attempt:
        """The roots have already requested the first `early_count` partial sums."""
        # A root starts small sums with its plan. With large ones, the plan may wait for a slot.
        is_small = self._context.codec.typical_size <= MAX_SMALL_CONTRIBUTION_BYTES
        start_sums(self._context, plan.root.children, early_count, roots if is_small else ())
        attempt = Attempt(self._context, self._times, plan, roots)
        self._attempts[attempt.plan_hash] = attempt
        return attempt

    def list_experts(self) -> set[int]:
        return {attempt.plan.expert for attempt in self._attempts.values()}

    def list_full_roots(self) -> set[str]:
        """Return those whose space for a further merge is reserved for their running ones."""
        fleet = self._context.fleet
        attempts = self._attempts.values() if fleet.capacities else ()
        counts = Counter(root for attempt in attempts for root in attempt.list_progressing_roots())
        return {root for root, count in counts.items() if not fleet.has_space(root, count + 1)}

    def find_attempt(self, root: str, plan_hash: bytes) -> Attempt | None:
        attempt = self._attempts.get(plan_hash)
        return attempt if attempt and root in attempt.roots else None

    def forget_clinic(self, clinic: str) -> None:
        for attempt in self._attempts.values():
            attempt.forget_clinic(clinic)

    def end_attempt(self, attempt: Attempt, is_decided: bool = False) -> None:
        if is_decided and attempt.list_progressing_roots():
            self._decided.append(attempt)
            inputs = attempt.plan.expert, attempt.list_input_digests()
            self._context.holdings.inputs_in_use[attempt.plan_hash] = inputs
        else:
            del self._attempts[attempt.plan_hash]

    def release_inputs(self) -> None:
        """Release the inputs of each decided attempt that no root is working on any longer."""
        holdings = self._context.holdings
        for attempt in [attempt for attempt in self._decided if not attempt.list_progressing_roots()]:
            self._decided.remove(attempt)
            del self._attempts[attempt.plan_hash], holdings.inputs_in_use[attempt.plan_hash]
            holdings.changed_experts.add(attempt.plan.expert)
