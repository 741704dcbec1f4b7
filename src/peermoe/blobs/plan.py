"""Merge plans and the shape of their reduction. Pure functions."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Literal

import msgspec
from blake3 import blake3

from peermoe.blobs.access import PUBLIC, AccessKey
from peermoe.blobs.store import Digest
from peermoe.transport.endpoint import Peer

ReductionShape = Literal["auto", "tree", "striped"]

# Stripes take ten times a tree's transfers, which pays only where both levels of the tree would be full.
_STRIPED_FAN_IN_RATIO = 4


class Term(msgspec.Struct, frozen=True, array_like=True, gc=False):
    contribution_id: str
    digest: Digest
    coefficient: float
    holders: tuple[Peer, ...]
    access_key: AccessKey = PUBLIC


class SumNode(msgspec.Struct, frozen=True, array_like=True):
    """The sum of `terms`, then `children`, in order. The result does not depend on who computes it."""

    terms: tuple[Term, ...] = ()
    children: tuple["SumNode", ...] = ()
    # Who is asked, in order. The requester computes the node itself if none answers.
    reducers: tuple[Peer, ...] = ()
    # If present, the reducers of each equal range of elements; each sums that range of all children.
    stripes: tuple[tuple[Peer, ...], ...] = ()

    def list_terms(self) -> list[Term]:
        return [*self.terms, *(term for child in self.children for term in child.list_terms())]


class MergePlan(msgspec.Struct, frozen=True, array_like=True):
    expert: int
    lineage: int
    parent_version: int
    parent_digest: Digest
    remainder_digest: Digest | None
    parent_holders: tuple[Peer, ...]
    root: SumNode


def compute_plan_hash(plan: MergePlan | SumNode) -> bytes:
    return blake3(msgspec.msgpack.encode(plan)).digest(16)


def build_reduction(
    terms: Sequence[Term], fan_in: int, min_leaf_size: int, shape: ReductionShape = "tree"
) -> SumNode:
    """Sum each contribution on a peer that already holds it.

    A holder with fewer than `min_leaf_size` contributions sends them as they are, which takes fewer bytes
    than their partial sum. No node of a tree has more than `fan_in` children.
    """
    held_counts = Counter(holder for term in terms for holder in term.holders)
    terms_by_reducer: dict[Peer, list[Term]] = defaultdict(list)
    for term in terms:
        terms_by_reducer[max(term.holders, key=lambda peer: (held_counts[peer], peer.name))].append(term)
    direct_terms: list[Term] = []
    nodes = []
    for reducer, held in terms_by_reducer.items():
        if len(held) < min_leaf_size:
            direct_terms += held
        else:
            others = Counter(holder for term in held for holder in term.holders if holder != reducer)
            nodes.append(SumNode(tuple(held), reducers=(reducer, *dict(others.most_common(1)))))
    if shape != "tree" and len(nodes) > fan_in * (_STRIPED_FAN_IN_RATIO if shape == "auto" else 1):
        stripes = tuple(node.reducers[::-1] for node in nodes[: 2 * fan_in])
        return SumNode(tuple(direct_terms), tuple(nodes), stripes=stripes)
    while len(nodes) > fan_in:
        parent_count = math.ceil(len(nodes) / fan_in)
        groups = [nodes[index::parent_count] for index in range(parent_count)]
        # A parent runs where its first child does, which saves that child's transfer.
        nodes = [SumNode(children=tuple(group), reducers=group[0].reducers) for group in groups]
    return SumNode(tuple(direct_terms), tuple(nodes))
