"""Fits the retention window and a round in the declared capacities. See journal/declared-capacity.md."""

import math
from collections import Counter
from collections.abc import Collection

from peermoe.blobs.update_codec import UpdateCodec
from peermoe.coordinator.core.context import Context
from peermoe.ledger.records import RetentionChanged
from peermoe.ledger.state import LedgerState
from peermoe.masking.contribution import get_blob_size
from peermoe.masking.ring import Shape
from peermoe.model.aggregation import SHARE_COUNT
from peermoe.model.layout import ModelLayout
from peermoe.model.protocol import SHARED

# Holders are chosen by speed, so their disks fill unevenly.
_USABLE_SHARE = 0.8
# A shorter window cannot be undone, so a clinic counts until it has been absent this long.
_MAX_ABSENCE_S = 300.0


def _holds_copies(capacities: Collection[float], byte_count: float, copy_count: int) -> bool:
    return sum(min(capacity, byte_count) for capacity in capacities) >= copy_count * byte_count


def _count_expert_bytes(state: LedgerState, codec: UpdateCodec) -> int:
    """Return half of what one contribution of every clinic takes, at its author and at three holders."""
    size = codec.typical_size
    if state.genesis.is_masked:
        # A masked value has twice the bytes.
        size = 2 * size + get_blob_size(Shape(0, 0), SHARE_COUNT)
    return 2 * len(state.list_clinics()) * size


def choose_fitting_experts(context: Context) -> set[int] | None:
    """Return the experts whose contributions the free space holds in this round, or None if any will do.

    Otherwise each expert could get too few for a batch, and those would keep their space for good.
    """
    state, fleet, codec = context.state, context.fleet, context.codec
    if not fleet.capacities:
        return None
    free_bytes = [
        max(fleet.capacities.get(name, math.inf) - fleet.held_bytes[name] - codec.merge_size, 0)
        for name in filter(fleet.can_hold, sorted(fleet.inbound_names))
    ]
    max_count, expert_bytes = state.genesis.model.experts_per_round, _count_expert_bytes(state, codec)
    count = next((n for n in range(max_count, 1, -1) if _holds_copies(free_bytes, n * expert_bytes, 2)), 1)
    if count == max_count:
        return None
    user_counts = Counter(expert for member in fleet.members.values() for expert in member.usage)
    min_count = context.authors.get_min_count() if state.genesis.is_masked else 1
    experts = sorted(expert for expert, user_count in user_counts.items() if user_count >= min_count)
    experts = experts or list(range(state.genesis.model.expert_count))
    offset = (state.round_number + state.round_number // len(experts)) * count % len(experts)
    # Earlier contributions may await further authors, and then free their space. Every second round puts
    # them first, so that one which finds none cannot stop the other experts.
    unmerged = [chain.expert for chain in state.lineages.values() if chain.pending and state.round_number % 2]
    return set(list(dict.fromkeys(unmerged + experts[offset:] + experts[:offset]))[:count])


def has_room_to_train(context: Context, clinic: str) -> bool:
    """A nearly full holder's own contribution would take the space in which it could save another's."""
    fleet, codec = context.fleet, context.codec
    free_bytes = fleet.capacities.get(clinic, math.inf) - fleet.held_bytes[clinic] - codec.merge_size
    return clinic not in fleet.inbound_names or free_bytes >= 2 * codec.typical_size


def compute_retention_limit(
    state: LedgerState, codec: UpdateCodec, capacities: Collection[float]
) -> int | None:
    """Return the most merges that fit twice, or None if the whole window fits three times."""
    spec, max_limit = state.genesis.model, state.genesis.retained_versions
    shared_bytes = ModelLayout(spec).shared.file_size

    def count_bytes(expert: int, sizes: Collection[int]) -> int:
        """A size of 0 is implied. The first is that of the package."""
        implied = (shared_bytes if expert == SHARED else codec.layout.file_size, codec.implied_remainder_size)
        return sum(size or default for size, default in zip(sizes, implied, strict=False))

    version_bytes = 0
    for lineage, chain in state.lineages.items():
        if (head := state.get_head(lineage)).holders:
            version_bytes += count_bytes(chain.expert, head.list_blobs().values())
            version_bytes += (head.step_size or codec.implied_step_size) if head.step_digest else 0
    released_bytes = sum(
        count_bytes(expert, version.list_blobs().values())
        for expert, versions in state.releases.versions.items()
        for version in versions.values()
        if not state.is_seeded(version)
    )
    contribution_bytes = min(spec.experts_per_round, spec.expert_count) * _count_expert_bytes(state, codec)
    usable = [_USABLE_SHARE * max(capacity - codec.merge_size, 0) for capacity in capacities]

    def fits(limit: int, copy_count: int) -> bool:
        byte_count = (limit + 1) * version_bytes + released_bytes + contribution_bytes
        return _holds_copies(usable, byte_count, copy_count)

    if fits(max_limit, min(3, len(capacities))):
        return None
    return next((limit for limit in range(max_limit, 0, -1) if fits(limit, 2)), 0)


def update_retention(context: Context) -> None:
    state, fleet = context.state, context.fleet
    if state.retention_limit is None and not fleet.capacities:
        return
    names = [name for name in state.joined_sequences if fleet.get_absence_s(name) < _MAX_ABSENCE_S]
    if not fleet.members.keys() >= set(names):
        return
    holders = [name for name in names if fleet.members[name].peer and not fleet.members[name].is_leaving]
    capacities = [fleet.capacities.get(name, math.inf) for name in holders]
    if len(holders) >= 2 and (
        (limit := compute_retention_limit(state, context.codec, capacities)) != state.retention_limit
    ):
        context.outbox.append_record(RetentionChanged(retained_versions=limit))
        context.holdings.release_obsolete_pins(*state.versions)
