"""Seals masked contributions into batches, and plans who opens each. See journal/sealed-batches.md."""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field
from operator import attrgetter

from msgspec.structs import replace

from peermoe.blobs.coordinates import choose_multipliers
from peermoe.blobs.plan import SumNode, Term, create_batch_node
from peermoe.coordinator.core.attempts import HeldContribution
from peermoe.coordinator.core.context import Context
from peermoe.coordinator.core.keepers import Keepers, list_keepers
from peermoe.coordinator.core.saves import get_pending_pin
from peermoe.ledger.pending import Pending
from peermoe.ledger.records import BatchSealed, ContributionLost
from peermoe.ledger.seals import compute_batch_coefficients
from peermoe.masking.batches import (
    MAX_BATCH_SIZE,
    MAX_MULTIPLIER_SUM,
    is_batch_concealing,
    limit_coefficients,
)
from peermoe.masking.shares import can_unmask
from peermoe.model.aggregation import MIN_TERM_COUNT, SHARE_COUNT
from peermoe.transport.endpoint import Peer

# Fewer clinics with the same holders join another batch, because a larger sum hides more.
_MIN_SEPARATE_CLINIC_COUNT = 5
# So do fewer contributions whose holders differ from another batch's in only one.
_MAX_VARIANT_SIZE = 12
# Each root downloads every early sum itself. Further groups wait for the merge, whose sums form a tree.
_MAX_EARLY_GROUP_COUNT = 96
# Each early seal weighs the whole lineage, so in a larger one several groups share it.
_MAX_EARLY_SEAL_COUNT = 48
_MIN_MERGED_PER_LATECOMER = 200

_Sources = tuple[tuple[Peer, ...], tuple[int, ...]]
_get_clinic = attrgetter("record.clinic")
_get_seal_fields = attrgetter("record.contribution_id", "record.clinic", "record.masking.unit", "record.norm")
_get_placement = attrgetter("record.masking.generation", "record.masking.key_holders")


@dataclass
class _EarlySeals:
    round_number: int
    group_indices: set[int] = field(default_factory=set)
    sealed_members: set[str] = field(default_factory=set)
    # The first contribution of each batch.
    first_ids: set[str] = field(default_factory=set)


class EarlyBatches:
    """The batches that the open round has sealed before their lineages. See journal/early-batches.md."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._seals: dict[int, _EarlySeals] = {}

    def take_complete_groups(self, lineage: int, awaited: Set[str]) -> list[Pending]:
        """Return the unsealed contributions of the groups that have just lost their last `awaited` author."""
        state, groups = self._context.state, self._context.placement.list_group_members(lineage)
        if len(groups) < 2 or not state.genesis.is_masked:
            return []
        seals = self._get_seals(lineage)
        taken = seals.group_indices
        complete = [i for i, authors in enumerate(groups) if i not in taken and authors.isdisjoint(awaited)]
        if _MAX_EARLY_SEAL_COUNT * len(complete) < len(groups) or len(taken) >= _MAX_EARLY_GROUP_COUNT:
            return []
        unsealed = self._list_unsealed(lineage)
        remaining = set(map(_get_clinic, unsealed))
        for index in complete:
            # The last authors need further clinics for their batch.
            if len(remaining) - len(remaining & groups[index]) >= _MIN_SEPARATE_CLINIC_COUNT:
                taken.add(index)
                remaining -= groups[index]
                seals.sealed_members |= groups[index]
        return [item for item in unsealed if item.record.clinic not in remaining]

    def list_latecomers(self, lineage: int) -> set[str]:
        """Return the contributions that were not awaited and have missed their group's seal, if they are few.

        They wait for its next one. In another group's batch, their transfers would delay the whole merge.
        """
        if not (members := self._get_seals(lineage).sealed_members):
            return set()
        unsealed = (item.record for item in self._list_unsealed(lineage))
        late = {record.contribution_id for record in unsealed if record.clinic in members}
        pending_count = len(self._context.state.lineages[lineage].pending)
        return late if _MIN_MERGED_PER_LATECOMER * len(late) <= pending_count else set()

    def add_batches(self, lineage: int, nodes: Iterable[SumNode]) -> None:
        self._get_seals(lineage).first_ids.update(node.terms[0].contribution_id for node in nodes)

    def split_batches(self, lineage: int, nodes: list[SumNode]) -> tuple[list[SumNode], list[SumNode]]:
        """Return the early ones of `nodes`, and the others."""
        first_ids = self._get_seals(lineage).first_ids
        early = [node for node in nodes if node.terms[0].contribution_id in first_ids]
        return early, [node for node in nodes if node.terms[0].contribution_id not in first_ids]

    def _get_seals(self, lineage: int) -> _EarlySeals:
        round_number = self._context.state.round_number
        if lineage not in self._seals or self._seals[lineage].round_number != round_number:
            self._seals[lineage] = _EarlySeals(round_number)
        return self._seals[lineage]

    def _list_unsealed(self, lineage: int) -> list[Pending]:
        """Return those on the head's bases."""
        generation = self._context.state.get_head(lineage).generation
        return [
            item
            for item in self._context.state.lineages[lineage].pending.values()
            if not item.batch and (masking := item.record.masking) and masking.generation == generation
        ]


def list_openable_contributions(
    context: Context, lineage: int, candidates: Collection[Pending], is_usable: Callable[[str], bool]
) -> list[HeldContribution]:
    """Return the `candidates` in whole batches that usable peers can open, or that can form new ones."""
    chain, fleet = context.state.lineages[lineage], context.fleet
    holder_lists = {masking.key_holders for item in candidates if (masking := item.record.masking)}
    openers = {name for names in holder_lists for name in names[:SHARE_COUNT]}

    def is_source(name: str) -> bool:
        return name in fleet.inbound_names and is_usable(name)

    def find_sources(reports: Keepers) -> _Sources | None:
        """Return the usable keepers and their seeds, if those can unmask."""
        keepers = list_keepers(dict(sorted(reports.items())), is_source)
        seed_sets = tuple(keepers.values())
        return (tuple(fleet.list_peers(keepers)), seed_sets) if can_unmask(seed_sets) else None

    # A group's contributions follow each other, and have the same holders.
    previous_holders, previous_sources, get_reports = dict[str, int](), None, context.holdings.get_reports
    # By the sequence of their batch, which is 0 until they are sealed, and by their generation.
    groups: dict[tuple[int, int], list[HeldContribution]] = defaultdict(list)
    for pending in candidates:
        author, masking = pending.record.clinic, pending.record.masking
        if not masking:
            continue
        if fleet.revocations and not pending.batch and fleet.is_retiring(author):
            continue
        reports = get_reports(get_pending_pin(pending))
        holders = reports.copy()
        # A listed author costs a message. An unlisted one that opens the batch needs two responders.
        if author not in openers:
            holders.pop(author, None)
        if holders != previous_holders:
            previous_holders, previous_sources = holders, find_sources(holders)
        if sources := previous_sources or find_sources(reports):
            groups[pending.batch, masking.generation].append(HeldContribution(pending, reports, *sources))

    def is_complete(sequence: int, group: list[HeldContribution]) -> bool:
        if not sequence:
            return _count_clinics([held.pending for held in group]) >= MIN_TERM_COUNT
        return sequence in chain.batches and len(group) == len(chain.batches[sequence].contribution_ids)

    return [held for (sequence, _), group in groups.items() if is_complete(sequence, group) for held in group]


def plan_batches(
    context: Context, lineage: int, terms: Iterable[Term], roots: Collection[str]
) -> list[SumNode]:
    """Seal the masked `terms` that are in no batch yet, and return a node for each of their batches.

    A batch keeps its terms and coefficients for good. Only its openers differ from plan to plan.
    """
    chain, members = context.state.lineages[lineage], context.fleet.members
    masked = {term.contribution_id: term for term in terms if term.known_seeds}
    for group in _partition_contributions(
        [item for item in map(chain.pending.__getitem__, masked) if not item.batch]
    ):
        _seal_batch(context, group, masked)

    def get_uplink_mbps(name: str) -> float:
        return members[name].uplink_mbps

    nodes = []
    for batch in chain.batches.values():
        if batch.contribution_ids[0] not in masked:
            continue
        coefficients = compute_batch_coefficients(batch, chain.pending)
        batch_terms = [
            replace(masked[identity], coefficient=coefficients[identity], multiplier=multiplier)
            for identity, multiplier in zip(batch.contribution_ids, batch.multipliers, strict=True)
        ]
        names = sorted({peer.name for holders in {term.holders for term in batch_terms} for peer in holders})
        generation = chain.pending[batch.contribution_ids[0]].masking.generation
        keys = {name: members[name].unmasking_key for name in names}
        nodes.append(create_batch_node(batch_terms, batch.unit, generation, keys, roots, get_uplink_mbps))
    return nodes


def retire_lost_contribution(context: Context, lost: Pending) -> None:
    """The rest of its batch is retired too, because their sum without it would overlap the sealed one."""
    expert, lineage = lost.record.expert, lost.record.lineage
    for identity, item in list(context.state.lineages[lineage].pending.items()):
        if item is lost or (lost.batch and item.batch == lost.batch):
            context.outbox.append_record(
                ContributionLost(expert=expert, lineage=lineage, contribution_id=identity)
            )


def _seal_batch(context: Context, group: Sequence[Pending], terms: Mapping[str, Term]) -> None:
    identities, clinics, units, norms = zip(*map(_get_seal_fields, group), strict=True)
    limited = limit_coefficients(clinics, [terms[key].coefficient for key in identities], units, norms)
    multipliers, unit = choose_multipliers(limited, units, MAX_MULTIPLIER_SUM)
    # No coefficient may exceed 1, so a term below the sum's unit is rounded to nothing, unless it is needed.
    for sum_unit in (unit, min(unit, *units)):
        capped = multipliers
        if max(multipliers) > min(units) / sum_unit:
            capped = [min(item, int(own / sum_unit)) for item, own in zip(multipliers, units, strict=True)]
        if is_batch_concealing(clinics, capped):
            context.outbox.append_record(
                BatchSealed(
                    expert=group[0].record.expert,
                    lineage=group[0].record.lineage,
                    contribution_ids=identities,
                    multipliers=tuple(capped),
                    unit=sum_unit,
                )
            )
            return


def _partition_contributions(contributions: Iterable[Pending]) -> Iterator[list[Pending]]:
    """Yield one batch for each basis and group of holders, so that an opener has its terms already."""
    by_holders: dict[tuple[int, frozenset[str]], list[Pending]] = defaultdict(list)
    by_ranking: dict[tuple[int, tuple[str, ...]], list[Pending]] = {}
    for item in contributions:
        if (group := by_ranking.get(ranking := _get_placement(item))) is None:
            group = by_ranking[ranking] = by_holders[ranking[0], frozenset(ranking[1][:SHARE_COUNT])]
        group.append(item)
    groups: dict[tuple[int, frozenset[str]], list[Pending]] = {}
    for (generation, holders), group in sorted(by_holders.items(), key=lambda item: -_count_clinics(item[1])):
        ranks = {key: (len(key[1] & holders), -len(groups[key])) for key in groups if key[0] == generation}
        nearest = max(ranks, key=ranks.__getitem__, default=None)
        is_variant = nearest and ranks[nearest][0] >= 2 and len(group) < _MAX_VARIANT_SIZE
        if nearest and (is_variant or _count_clinics(group) < _MIN_SEPARATE_CLINIC_COUNT):
            groups[nearest] += group
        else:
            groups[generation, holders] = group
    for group in groups.values():
        # Each part gets an equal number of every clinic's contributions.
        group.sort(key=_get_clinic)
        part_count = math.ceil(len(group) / MAX_BATCH_SIZE)
        parts = (group[index::part_count] for index in range(part_count))
        yield from (part for part in parts if _count_clinics(part) >= MIN_TERM_COUNT)


def _count_clinics(contributions: Iterable[Pending]) -> int:
    return len(set(map(_get_clinic, contributions)))
