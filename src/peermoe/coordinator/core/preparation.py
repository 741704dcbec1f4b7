"""Lets holders sum low-rank contributions while the rest of their cohort is still uploading.

A coefficient is the merge's common scale times a weight that is known on arrival, unless the contribution
is clipped or capped. Contributions that may be are left for the seal. See journal/reduction.md.
"""

import math
import statistics
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from itertools import islice, takewhile

from msgspec.structs import replace

from peermoe.blobs.plan import PreparedTerms, SumNode, Term
from peermoe.coordinator.core.context import Context
from peermoe.ledger.state import Pending
from peermoe.protocol.control import Prepare
from peermoe.transport.endpoint import Peer

# Each batch costs a pass over the expert, a tenth of the time of its product.
_BATCH_SIZE = 16
# Multiples of the medians so far, a margin below the merge rule's limits of 3 and 10. The medians are
# almost final when the partial sums leave.
_EARLY_RATIOS, _FINAL_RATIOS = (2.5, 7), (2.8, 9)
# Further groups send their partial sums once this few contributions are missing, which the roots then fetch
# and multiply themselves. Each costs a root a fifth of the CPU time of a partial sum.
_MAX_LATE_COUNT = 32
# Coefficients are rounded to float32.
_WEIGHT_TOLERANCE = 1e-6


@dataclass(slots=True)
class _Chain:
    """The contributions of one group."""

    holders: tuple[str, ...]
    recipients: list[str]
    is_root: bool
    batches: list[tuple[Term, ...]] = field(default_factory=list)
    waiting: list[Pending] = field(default_factory=list)
    # Contributions whose norm or example count is so large that the merge rule may clip or cap them.
    near_limit: list[Pending] = field(default_factory=list)
    children: list[SumNode] = field(default_factory=list)


@dataclass(slots=True)
class _Progress:
    round_number: int
    seen_count: int = 0
    # Once set, every further contribution joins this chain.
    gathering_chain: _Chain | None = None
    chains: dict[tuple[bool, frozenset[str]], _Chain] = field(default_factory=dict)


class Preparation:
    def __init__(
        self, context: Context, create_term: Callable[[Pending, Sequence[str], float], Term]
    ) -> None:
        self._context = context
        self._state = context.state
        self._create_term = create_term
        self._lineages: dict[int, _Progress] = {}

    def send_batches(self, lineage: int) -> None:
        """Call only while the lineage is collecting."""
        pending, progress = self._state.lineages[lineage].pending, self._lineages.get(lineage)
        if len(pending) < _BATCH_SIZE:
            return
        if progress is None or progress.round_number != self._state.round_number:
            progress = self._lineages[lineage] = _Progress(self._state.round_number)
        if len(pending) <= progress.seen_count:
            return
        placement = self._context.placement
        for entry in islice(pending.values(), progress.seen_count, None):
            # By group, not by actual holders: hedged uploads would split a group into many small chains.
            is_root, holders = placement.get_group_holders(entry.record.clinic, lineage)
            if holders and not entry.record.is_external:
                chain = progress.gathering_chain or self._get_chain(lineage, progress, is_root, holders)
                chain.waiting.append(entry)
        progress.seen_count = len(pending)
        if (
            not progress.gathering_chain
            and len(pending) >= placement.count_contributors(lineage) - _MAX_LATE_COUNT
        ):
            self._gather_chains(lineage, progress)
        for chain in progress.chains.values():
            if len(chain.waiting) >= _BATCH_SIZE:
                self._send_waiting(
                    lineage, chain, _FINAL_RATIOS if progress.gathering_chain else _EARLY_RATIOS
                )

    def take_prepared_terms(self, lineage: int, terms: Sequence[Term]) -> dict[Peer, PreparedTerms]:
        """Return, by reducer, the leading batches whose weights agree with the coefficients of `terms`."""
        progress = self._lineages.pop(lineage, None)
        if progress is None:
            return {}
        final_terms = {term.contribution_id: term for term in terms}
        prepared: dict[Peer, PreparedTerms] = {}
        for chain in sorted(progress.chains.values(), key=lambda chain: len(chain.batches)):
            live = self._context.fleet.list_peers(filter(self._context.fleet.is_live, chain.recipients[:2]))
            if live and (matching := _match_chain(chain, final_terms)):
                prepared[live[0]] = matching
        return prepared

    def _get_chain(
        self, lineage: int, progress: _Progress, is_root: bool, holders: tuple[str, ...]
    ) -> _Chain:
        key = is_root, frozenset(holders)
        if key not in progress.chains:
            recipients = self._context.placement.choose_roots(lineage, ()) if is_root else [holders[0]]
            progress.chains[key] = _Chain(holders, recipients, is_root)
        return progress.chains[key]

    def _gather_chains(self, lineage: int, progress: _Progress) -> None:
        """Start the transfers to the roots while the cohort's slowest members are still uploading."""
        context, roots = self._context, self._context.placement.choose_roots(lineage, ())
        if all(chain.is_root for chain in progress.chains.values()) or len(roots) < 2:
            return
        progress.gathering_chain = target = self._get_chain(lineage, progress, True, tuple(roots[:2]))
        for key, chain in list(progress.chains.items()):
            chain.waiting += chain.near_limit
            chain.near_limit = []
            if chain.is_root:
                continue
            del progress.chains[key]
            if chain.batches or len(chain.waiting) >= _BATCH_SIZE:
                self._send_waiting(lineage, chain, _FINAL_RATIOS)
            if chain.batches:
                reducers = tuple(
                    context.fleet.list_peers(
                        sorted(chain.holders, key=lambda name: not context.fleet.is_live(name))
                    )
                )
                target.children.append(
                    SumNode(reducers=reducers, prepared=PreparedTerms(tuple(chain.batches)))
                )
            target.waiting += chain.waiting
        if target.children:
            self._send_message(target, Prepare(self._state.round_number, children=tuple(target.children)))

    def _send_waiting(self, lineage: int, chain: _Chain, ratios: tuple[float, float]) -> None:
        records = [entry.record for entry in self._state.lineages[lineage].pending.values()]
        max_norm = ratios[0] * statistics.median_low([record.norm for record in records])
        max_count = ratios[1] * statistics.median_low([record.example_count for record in records])
        merge_count = self._state.get_head(lineage).merge_count
        terms = []
        for entry in chain.waiting:
            example_count, norm, staleness, _ = entry.build_merge_input(merge_count)
            if norm <= max_norm and example_count <= max_count:
                terms.append(
                    self._create_term(entry, entry.holders, example_count / math.sqrt(1 + staleness))
                )
            else:
                chain.near_limit.append(entry)
        chain.waiting = []
        if terms:
            self._send_batch(chain, tuple(terms))

    def _send_batch(self, chain: _Chain, terms: tuple[Term, ...]) -> None:
        chain.batches.append(terms)
        first_digest, index = chain.batches[0][0].digest, len(chain.batches) - 1
        self._send_message(chain, Prepare(self._state.round_number, first_digest, index, terms))

    def _send_message(self, chain: _Chain, message: Prepare) -> None:
        for name in filter(self._context.fleet.is_live, chain.recipients):
            self._context.outbox.send_message(name, message)


def _match_chain(chain: _Chain, final_terms: dict[str, Term]) -> PreparedTerms | None:
    first = (*chain.batches, *(child.list_terms() for child in chain.children))[:1]
    if not first or first[0][0].contribution_id not in final_terms:
        return None
    scale = final_terms[first[0][0].contribution_id].coefficient / first[0][0].coefficient

    def is_matching(terms: Sequence[Term]) -> bool:
        return all(
            (final := final_terms.get(term.contribution_id))
            and math.isclose(final.coefficient, scale * term.coefficient, rel_tol=_WEIGHT_TOLERANCE)
            for term in terms
        )

    # The final terms name the holders that are live now.
    batches = tuple(
        tuple(replace(final_terms[term.contribution_id], coefficient=term.coefficient) for term in batch)
        for batch in takewhile(is_matching, chain.batches)
    )
    children = tuple(child for child in chain.children if is_matching(child.list_terms()))
    return PreparedTerms(batches, scale, children) if batches or children else None
