"""Merge plans and the shape of their reduction. Pure functions."""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Sequence

import msgspec
from blake3 import blake3

from peermoe.blobs.access import PUBLIC, AccessKey
from peermoe.blobs.store import Digest
from peermoe.transport.endpoint import Peer

# Only a spare root has to download what the other roots hold, so that may be larger than a partial sum.
_OWN_BYTES_RATIO = 3


class Term(msgspec.Struct, frozen=True, array_like=True, gc=False):
    contribution_id: str
    digest: Digest
    size: int
    coefficient: float
    holders: tuple[Peer, ...]
    access_key: AccessKey = PUBLIC


class SumNode(msgspec.Struct, frozen=True, array_like=True):
    """The sum of `terms`, then `children`, in order. The result does not depend on who computes it."""

    terms: tuple[Term, ...] = ()
    children: tuple["SumNode", ...] = ()
    # Who is asked, in order. The requester computes the node itself if none answers.
    reducers: tuple[Peer, ...] = ()

    def list_terms(self) -> list[Term]:
        return [*self.terms, *(term for child in self.children for term in child.list_terms())]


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


def build_reduction(terms: Sequence[Term], roots: Collection[str], fan_in: int, sum_size: int) -> SumNode:
    """Sum each contribution on a peer that already holds it.

    Contributions go to the roots as they are if that takes fewer bytes than their partial sum of `sum_size`
    bytes. No node of the tree has more than `fan_in` children.
    """
    held_counts = Counter(holder for term in terms for holder in term.holders)
    ranks = {peer: (peer.name in roots, count, peer.name) for peer, count in held_counts.items()}
    terms_by_reducer: dict[Peer, list[Term]] = defaultdict(list)
    for term in terms:
        terms_by_reducer[max(term.holders, key=ranks.__getitem__)].append(term)
    direct_terms: list[Term] = []
    nodes = []
    for reducer, held in terms_by_reducer.items():
        limit = sum_size * (_OWN_BYTES_RATIO if reducer.name in roots else 1)
        if len(held) == 1 or sum(term.size for term in held) < limit:
            direct_terms += held
        else:
            others = Counter(holder for term in held for holder in term.holders if holder != reducer)
            nodes.append(SumNode(tuple(held), reducers=(reducer, *dict(others.most_common(1)))))
    while len(nodes) > fan_in:
        parent_count = math.ceil(len(nodes) / fan_in)
        groups = [nodes[index::parent_count] for index in range(parent_count)]
        # A parent runs where its first child does, which saves that child's transfer.
        nodes = [SumNode(children=tuple(group), reducers=group[0].reducers) for group in groups]
    return SumNode(tuple(direct_terms), tuple(nodes))
