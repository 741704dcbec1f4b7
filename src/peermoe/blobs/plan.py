"""Merge plans and the shape of their reduction. Pure functions."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from itertools import chain
from typing import Literal

import msgspec
from blake3 import blake3

from peermoe.blobs.access import PUBLIC, AccessKey
from peermoe.blobs.store import Digest, Pin
from peermoe.masking.primitives import PublicKey
from peermoe.masking.shares import SeedSet
from peermoe.transport.endpoint import Peer

# The code of a refusal whose message is the id of a contribution that no holder delivers.
UNAVAILABLE_CODE = "contribution_unavailable"

ROOT_COUNT = 3
# Up to this size, a third copy of a contribution costs less than a retry or a root's download.
MAX_SMALL_CONTRIBUTION_BYTES = 256 << 10

# Larger contributions that the roots hold themselves stay direct terms up to this multiple of the size of
# a partial sum, because at most one root has to download them.
_OWN_BYTES_RATIO = 3


class Term(msgspec.Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    contribution_id: str
    digest: Digest
    size: int
    coefficient: float
    holders: tuple[Peer, ...]
    access_key: AccessKey = PUBLIC
    # Set if its change of the model's buffers refers to an older version than the parent.
    omits_buffers: bool = False
    # In a batch: the integer that replaces `coefficient`, and the seeds that each of `holders` has.
    multiplier: int = 0
    known_seeds: tuple[SeedSet, ...] = ()

    @property
    def clinic(self) -> str:
        return self.contribution_id.rsplit(":", 2)[0]

    @property
    def expert(self) -> int:
        return int(self.contribution_id.rsplit(":", 2)[1])

    @property
    def base_version(self) -> int:
        return int(self.contribution_id.rsplit(":", 2)[2])

    def get_keepers(self) -> dict[str, int]:
        return {peer.name: seeds for peer, seeds in zip(self.holders, self.known_seeds, strict=False)}


class Batch(msgspec.Struct, frozen=True, array_like=True):
    """Marks a node whose terms are masked, and were sealed together."""

    # The value of one step of the integer sum.
    unit: float
    generation: int
    # The `Hello.unmasking_key` of each of the terms' holders.
    keys: dict[str, PublicKey]


class SumNode(msgspec.Struct, frozen=True, array_like=True):
    """The sum of `terms` and `children`, in order. It does not depend on who computes it."""

    terms: tuple[Term, ...] = ()
    children: tuple["SumNode", ...] = ()
    # Who is asked, in order. The requester computes the node itself if none answers.
    reducers: tuple[Peer, ...] = ()
    batch: Batch | None = None

    def list_terms(self) -> list[Term]:
        return [*self.terms, *chain.from_iterable(map(SumNode.list_terms, self.children))]


class BlobSource(msgspec.Struct, frozen=True, array_like=True):
    digest: Digest
    size: int
    holders: tuple[Peer, ...]


ReleasedKind = Literal["package", "contribution", "sum"]


class ReleasedTerm(msgspec.Struct, frozen=True, array_like=True):
    """An input of a remainder that release 0.2 has not computed. See `migrations.remainders`."""

    kind: ReleasedKind
    term: Term


class MergePlan(msgspec.Struct, frozen=True, array_like=True):
    expert: int
    parent: BlobSource
    # Sums that are added to those of `root`.
    remainders: tuple[BlobSource, ...]
    root: SumNode
    lineage: int
    parent_version: int
    released_terms: tuple[ReleasedTerm, ...] = ()
    folds: bool = False

    def list_sources(self) -> list[BlobSource]:
        return [self.parent, *self.remainders]

    def create_pin(self, digest: str) -> Pin:
        return Pin(self.expert, self.parent_version, digest, lineage=self.lineage)


def compute_plan_hash(plan: MergePlan | SumNode) -> bytes:
    return blake3(msgspec.msgpack.encode(plan)).digest(16)


def create_batch_node(
    terms: Sequence[Term],
    unit: float,
    generation: int,
    keys: dict[str, bytes],
    roots: Collection[str],
    get_uplink_mbps: Callable[[str], float] = lambda _: 0.0,
) -> SumNode:
    """The fastest peers that hold most of the batch open it: two, or else all roots that are among them."""
    counts = Counter(chain.from_iterable([term.holders for term in terms]))

    def rank_peer(peer: Peer) -> tuple[bool, bool, float, int]:
        return (
            2 * counts[peer] <= len(terms),
            peer.name not in roots,
            -get_uplink_mbps(peer.name),
            -counts[peer],
        )

    ranked = sorted(counts, key=rank_peer)
    reducers = ranked[:2] + [
        peer for peer in ranked[2:] if peer.name in roots and 2 * counts[peer] > len(terms)
    ]
    return SumNode(tuple(terms), (), tuple(reducers), batch=Batch(unit, generation, keys))


def build_reduction(
    terms: Sequence[Term],
    roots: Collection[str],
    fan_in: int,
    sum_size: int,
    batches: Sequence[SumNode] = (),
) -> SumNode:
    """Sum each contribution on a peer that already holds it.

    Contributions go to the roots as they are if that takes fewer bytes than their partial sum of `sum_size`
    bytes. No node of the tree has more than `fan_in` children.
    """
    groups: dict[tuple[Peer, ...], list[Term]] = defaultdict(list)
    for term in terms:
        groups[term.holders].append(term)
    held_counts = _count_held_terms(groups)
    ranks = {peer: (peer.name in roots, count, peer.name) for peer, count in held_counts.items()}
    groups_by_reducer: dict[Peer, dict[tuple[Peer, ...], list[Term]]] = defaultdict(dict)
    direct_terms: list[Term] = []
    for holders, group in groups.items():
        if all(peer.name in roots for peer in holders):
            direct_terms += [term for term in group if term.size <= MAX_SMALL_CONTRIBUTION_BYTES]
            group = [term for term in group if term.size > MAX_SMALL_CONTRIBUTION_BYTES]
        if group:
            groups_by_reducer[max(holders, key=ranks.__getitem__)][holders] = group
    nodes = list(batches)
    for reducer, held_groups in sorted(groups_by_reducer.items(), key=lambda item: -held_counts[item[0]]):
        held, counts = list(chain.from_iterable(held_groups.values())), _count_held_terms(held_groups)
        is_own = all(holder.name in roots for holder in counts)
        if len(held) == 1 or sum([term.size for term in held]) < sum_size * (
            _OWN_BYTES_RATIO if is_own else 1
        ):
            direct_terms += held
        else:
            del counts[reducer]
            others = sorted(counts, key=lambda peer: (counts[peer], ranks[peer]))
            nodes.append(SumNode(tuple(held), (), (reducer, *others[-1:])))
    while len(nodes) > fan_in:
        parent_count = math.ceil(len(nodes) / fan_in)
        siblings = [nodes[index::parent_count] for index in range(parent_count)]
        # A parent runs where its first child does, which saves that child's transfer.
        nodes = [SumNode((), tuple(children), children[0].reducers) for children in siblings]
    return SumNode(tuple(direct_terms), tuple(nodes))


def _count_held_terms(groups: Mapping[tuple[Peer, ...], list[Term]]) -> Counter[Peer]:
    counts: Counter[Peer] = Counter()
    for holders, group in groups.items():
        for holder in holders:
            counts[holder] += len(group)
    return counts
