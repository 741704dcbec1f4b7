"""Merge plans and the shape of their reduction. Pure functions."""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence

import msgspec
from blake3 import blake3

from peermoe.blobs.access import PUBLIC, AccessKey
from peermoe.blobs.store import Digest
from peermoe.transport.endpoint import Peer

# A root that is still training defers a merge for at most this long.
MAX_ROOT_DELAY_S = 2.0

# Contributions that the two roots hold themselves stay direct terms up to this multiple of the size of a
# partial sum, because only the spare root has to download them.
_OWN_BYTES_RATIO = 3
# A prepared partial sum is used even if its contributions have only this fraction (1/N) of its size: it saves
# the roots the matrix products, which take several times as long as its transfer.
_PREPARED_RATIO = 4


class Term(msgspec.Struct, frozen=True, array_like=True, gc=False):
    contribution_id: str
    digest: Digest
    size: int
    coefficient: float
    holders: tuple[Peer, ...]
    access_key: AccessKey = PUBLIC


class PreparedTerms(msgspec.Struct, frozen=True, array_like=True):
    """`scale` x the sum of `batches` and `children`, which may be ready before the scale is known."""

    batches: tuple[tuple[Term, ...], ...] = ()
    scale: float = 1.0
    children: tuple["SumNode", ...] = ()

    def list_terms(self) -> list[Term]:
        nested = (child.list_terms() for child in self.children)
        return [term for terms in (*self.batches, *nested) for term in terms]


NOT_PREPARED = PreparedTerms()


class SumNode(msgspec.Struct, frozen=True, array_like=True):
    """The sum of `prepared`, `terms` and `children`, in order. It does not depend on who computes it."""

    terms: tuple[Term, ...] = ()
    children: tuple["SumNode", ...] = ()
    # Who is asked, in order. The requester computes the node itself if none answers.
    reducers: tuple[Peer, ...] = ()
    prepared: PreparedTerms = NOT_PREPARED

    def list_terms(self) -> list[Term]:
        nested = (term for child in self.children for term in child.list_terms())
        return [*self.prepared.list_terms(), *self.terms, *nested]


class MergePlan(msgspec.Struct, frozen=True, array_like=True):
    expert: int
    lineage: int
    parent_version: int
    parent_digest: Digest
    remainder_digest: Digest | None
    remainder_size: int
    parent_holders: tuple[Peer, ...]
    root: SumNode


def compute_plan_hash(plan: MergePlan | SumNode) -> bytes:
    return blake3(msgspec.msgpack.encode(plan)).digest(16)


def build_reduction(
    terms: Sequence[Term],
    roots: Collection[str],
    fan_in: int,
    sum_size: int,
    prepared: Mapping[Peer, PreparedTerms] | None = None,
) -> SumNode:
    """Sum each contribution on a peer that already holds it.

    Contributions go to the roots as they are if that takes fewer bytes than their partial sum of `sum_size`
    bytes. No node of the tree has more than `fan_in` children. `prepared` has some of `terms`, by reducer.
    """
    prepared = prepared or {}
    held_counts = Counter(holder for term in terms for holder in term.holders)
    ranks = {
        peer: (peer in prepared, peer.name in roots, count, peer.name) for peer, count in held_counts.items()
    }
    prepared_reducers = {
        term.contribution_id: reducer for reducer, entry in prepared.items() for term in entry.list_terms()
    }
    terms_by_reducer: dict[Peer, list[Term]] = defaultdict(list)
    for term in terms:
        reducer = prepared_reducers.get(term.contribution_id) or max(term.holders, key=ranks.__getitem__)
        terms_by_reducer[reducer].append(term)
    direct_terms: list[Term] = []
    direct_prepared, nodes = NOT_PREPARED, []
    for reducer, held in sorted(terms_by_reducer.items(), key=lambda item: -len(item[1])):
        unprepared = [term for term in held if term.contribution_id not in prepared_reducers]
        is_own = all(holder.name in roots for term in held for holder in term.holders)
        limit = sum_size * (_OWN_BYTES_RATIO if is_own else 1)
        if reducer.name in roots and reducer in prepared and direct_prepared is NOT_PREPARED:
            direct_prepared = prepared[reducer]
            direct_terms += unprepared
        elif len(held) == 1 or sum(term.size for term in held) < limit // (
            _PREPARED_RATIO if reducer in prepared else 1
        ):
            direct_terms += held
        else:
            others = Counter(holder for term in held for holder in term.holders if holder != reducer)
            reducers = (reducer, *dict(others.most_common(1)))
            nodes.append(SumNode(tuple(unprepared), (), reducers, prepared.get(reducer, NOT_PREPARED)))
    while len(nodes) > fan_in:
        parent_count = math.ceil(len(nodes) / fan_in)
        groups = [nodes[index::parent_count] for index in range(parent_count)]
        # A parent runs where its first child does, which saves that child's transfer.
        nodes = [SumNode(children=tuple(group), reducers=group[0].reducers) for group in groups]
    return SumNode(tuple(direct_terms), tuple(nodes), prepared=direct_prepared)
