"""Chooses the clinics that send a shared update in a round, and those that unmask their sum."""

import random
from collections.abc import Mapping, Sequence

from peermoe.coordinator.core.fleet import Member
from peermoe.masking.shared_parts import UNMASKER_COUNT
from peermoe.model.aggregation import MIN_TERM_COUNT

# Unmaskers rotate among this share of the clinics, those with the fastest uplinks.
_UNMASKER_POOL_SHARE = 0.1
# With fewer, the shipped trainers send no shared update by default.
_MIN_NOTE_COUNT = 5


def _may_train(member: Member) -> bool:
    if (health := member.health) is None:
        return True
    return health.is_training and (health.note_count is None or health.note_count >= _MIN_NOTE_COUNT)


def choose_sample(
    live: Sequence[Member], round_number: int, size: int, domains: Mapping[str, str]
) -> tuple[set[str], dict[str, bytes]]:
    """Return the sample, and each unmasker's public key. Both are empty if the clinics are too few."""
    members = sorted(live, key=lambda member: member.name)
    candidates = sorted((member for member in members if member.unmasking_key), key=lambda m: -m.uplink_mbps)
    if min(size, len(members)) < MIN_TERM_COUNT or len(candidates) < UNMASKER_COUNT:
        return set(), {}
    generator = random.Random(round_number)
    # Other clinics only fill a sample that has room, because their `Health` may be outdated.
    trainers = [member for member in members if _may_train(member)]
    sample = {member.name for member in generator.sample(trainers, min(size, len(trainers)))}
    others = [member.name for member in members if not _may_train(member)]
    sample.update(generator.sample(others, min(size - len(sample), len(others))))
    min_uplink_mbps = candidates[
        max(UNMASKER_COUNT, int(_UNMASKER_POOL_SHARE * len(members))) - 1
    ].uplink_mbps
    pool = [member for member in candidates if member.uplink_mbps >= min_uplink_mbps]
    unmaskers = generator.sample(pool, UNMASKER_COUNT)
    if domains:
        # A domain gets a second unmasker, and so all seeds, only if it contains every author.
        by_domain: dict[str | tuple[str], Member] = {}
        for member in (*unmaskers, *candidates):
            by_domain.setdefault(domains.get(member.name) or (member.name,), member)
        unmaskers = list(by_domain.values())[:UNMASKER_COUNT] if len(by_domain) >= 2 else unmaskers
    return sample, {member.name: member.unmasking_key for member in unmaskers}
