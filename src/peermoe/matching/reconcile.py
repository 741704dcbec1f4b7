"""Turns a target partition of one expert's clinics into few splits and moves."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

from peermoe.matching.protocol import Move, Split


def reconcile_partition(
    expert: int, parts: Sequence[Sequence[str]], lineages: Mapping[str, int]
) -> list[Split | Move]:
    """`parts` is sorted by descending size, and `lineages` has each clinic's current lineage.

    Each part keeps the lineage that it overlaps most. A new lineage's number is unknown until its split is
    committed, so a new part's members on other lineages follow in a later call.
    """
    overlaps = [Counter(lineages[clinic] for clinic in part) for part in parts]
    destinations: dict[int, int] = {0: expert} if len(parts) == 1 else {}
    if all(lineage == expert for lineage in lineages.values()):
        destinations = {0: expert}
    ranked = [
        (-count, i, lineage) for i, overlap in enumerate(overlaps) for lineage, count in overlap.items()
    ]
    for _, index, lineage in sorted(ranked):
        if index not in destinations and lineage not in destinations.values():
            destinations[index] = lineage

    splits: list[Split | Move] = []
    moves = defaultdict(list)
    for index, part in enumerate(parts):
        if index in destinations:
            moves[destinations[index]] = [c for c in part if lineages[c] != destinations[index]]
        elif part:
            source = overlaps[index].most_common(1)[0][0]
            splits.append(Split(expert, source, [clinic for clinic in part if lineages[clinic] == source]))
    return splits + [Move(expert, destination, clinics) for destination, clinics in moves.items() if clinics]
