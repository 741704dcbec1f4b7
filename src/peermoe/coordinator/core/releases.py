"""Pauses training, and creates and deletes named releases and daily checkpoints."""

import math
import re
from collections.abc import Container, Iterable, Iterator

import numpy as np

from peermoe.coordinator.core.context import Context
from peermoe.durations import HTTP_TIMEOUT_S
from peermoe.errors import RefusalError
from peermoe.ledger.models import compute_model_id
from peermoe.ledger.promotions import format_scheduled_name
from peermoe.ledger.records import (
    DAILY_PREFIX,
    ReleaseCreated,
    ReleaseDeleted,
    RoundOpened,
    TrainingPaused,
    TrainingResumed,
)
from peermoe.ledger.releases import ReleasedVersion
from peermoe.ledger.state import LedgerState, Version

_NAME_PATTERN = re.compile(r"[A-Za-z0-9][\w.+-]{0,63}", re.ASCII)
# Limited because each ledger snapshot contains every release. The policy keeps only a few, and is exempt.
_MAX_NAMED_COUNT = 100
_DAY_S = 86_400


def set_training_paused(context: Context, is_paused: bool) -> None:
    if context.state.is_paused != is_paused:
        record_type = TrainingPaused if is_paused else TrainingResumed
        context.outbox.append_record(record_type(round=context.state.round_number))
    context.outbox.require_commit()


def create_release(context: Context, name: str, wall_time: float) -> None:
    """Keep the current heads and cohorts. A repeat is accepted while no head has changed."""
    state = context.state
    if not _NAME_PATTERN.fullmatch(name) or name.startswith(DAILY_PREFIX):
        raise RefusalError(
            "bad_request",
            f"the name is {name[:80]!r}; expected up to 64 letters, digits and . _ + -, starting with a "
            f"letter or digit, and not with {DAILY_PREFIX!r}",
        )
    named_count = sum(not release.is_daily for release in state.releases.by_name.values())
    if existing := state.releases.by_name.get(name):
        heads = {lineage: state.get_head(lineage).digest for lineage in state.lineages}
        is_same_model = existing.model_id == compute_model_id(state.genesis)
        if not is_same_model or heads != {item.lineage: item.digest for item in existing.lineages}:
            raise RefusalError(
                "name_in_use", f"release {name!r} already names the model of round {existing.round}"
            )
    elif named_count >= _MAX_NAMED_COUNT and name != format_scheduled_name(state.round_number):
        raise RefusalError("bad_request", f"there are {_MAX_NAMED_COUNT} named releases; delete one first")
    elif not state.are_heads_available():
        raise RefusalError("peers_unreachable", "the initial weights are not on two holders yet")
    else:
        append_release(context, name, wall_time, is_daily=False)


def append_release(context: Context, name: str, wall_time: float, *, is_daily: bool) -> None:
    """Releases share the entry of equal weights. Replacing it would release an earlier release's blobs."""
    state, kept_digests = context.state, set()
    for lineage, chain in state.lineages.items():
        head = state.get_head(lineage)
        earlier = state.releases.find_version(chain.expert, head.digest)
        # Only its own model decodes a package, but every model reads a converted head's weights file.
        if earlier and earlier.package_digest and not head.package_digest and state.genesis.earlier_models:
            continue
        if earlier and earlier.list_blobs().keys() != head.list_blobs().keys():
            has_copy = context.holdings.find_digest_holders(chain.expert, earlier.blob_digest)
            is_unreported = any(
                name in state.joined_sequences and name not in context.fleet.members
                for name in earlier.holders
            )
            if has_copy or is_unreported:
                kept_digests.add(head.digest)
    context.outbox.append_record(
        ReleaseCreated(
            name=name,
            round=state.round_number,
            created_at=wall_time,
            is_daily=is_daily,
            kept_digests=tuple(sorted(kept_digests)),
            separate_lineages=tuple(_iterate_separate_lineages(state, kept_digests)),
        )
    )


def _iterate_separate_lineages(state: LedgerState, kept_digests: Container[str]) -> Iterator[int]:
    """A merge that rounds to zero changes only the remainder, which a rollback must restore too."""
    shared: dict[tuple[int, str], Version | ReleasedVersion] = {}
    for lineage, chain in state.lineages.items():
        head = state.get_head(lineage)
        kept = state.releases.find_version(chain.expert, head.digest) if head.digest in kept_digests else None
        other = shared.setdefault((chain.expert, head.digest), kept or head)
        if (other.remainder_digest, other.remainder_ids) != (head.remainder_digest, head.remainder_ids):
            yield lineage


def delete_release(context: Context, name: str) -> None:
    release = context.state.releases.get_release(name)
    if context.state.is_promoted(name):
        raise RefusalError("release_promoted", f"release {name!r} is promoted; promote another one first")
    # The ledger's rule permits this deletion, because release 0.2.0 did.
    if clinic := context.state.promotions.find_named_clinic(name):
        raise RefusalError(
            "release_promoted",
            f"release {name!r} is promoted for the revoked clinic {clinic!r}, whose name may join again; "
            "promote another one for it, or for all clinics, first",
        )
    context.outbox.append_record(ReleaseDeleted(name=name))
    context.rollback_times.pop(name, None)
    for expert in {item.expert for item in release.lineages}:
        context.holdings.release_obsolete_pins(expert)


def list_expiring_checkpoints(state: LedgerState) -> list[str]:
    """Oldest first."""
    releases, promoted = state.releases.by_name.items(), state.promotions.list_releases()
    return [name for name, release in releases if release.is_daily and name not in promoted]


def count_kept_checkpoints(retention_days: int) -> int:
    """Today's checkpoint is kept besides those of `retention_days` earlier days."""
    return retention_days + 1 if retention_days else 0


def rotate_checkpoints(
    context: Context,
    wall_time: float,
    retention_days: int,
    recent_rounds: Iterable[RoundOpened] = (),
    *,
    keeps_count: bool = False,
) -> None:
    """Call when a round closes. The first call of a UTC day creates that day's checkpoint.

    Checkpoints expire by count, not by age, so that a wrong clock or a long pause cannot delete them all.
    With `keeps_count` their number does not fall, because a standby's `retention_days` may be outdated.
    """
    state = context.state
    min_count = len(list_expiring_checkpoints(state)) if keeps_count else 0
    kept_count = max(count_kept_checkpoints(retention_days), min_count)
    if retention_days and (name := _choose_checkpoint_name(state, wall_time, recent_rounds)):
        append_release(context, name, wall_time, is_daily=True)
    daily_names = list_expiring_checkpoints(state)
    for name in daily_names[: max(len(daily_names) - kept_count, 0)]:
        # The rollback may be waiting for this round to close.
        if context.fleet.now - context.rollback_times.get(name, -math.inf) > HTTP_TIMEOUT_S:
            delete_release(context, name)


def _choose_checkpoint_name(
    state: LedgerState, wall_time: float, recent_rounds: Iterable[RoundOpened]
) -> str | None:
    """Return None if the day of `wall_time` has its checkpoint.

    If a round after that checkpoint opened on an earlier day, the clock was wrong at one of the two times.
    The day then gets a further checkpoint, because the first may have the weights of an earlier day.
    """
    day = int(wall_time // _DAY_S)
    name, releases = f"{DAILY_PREFIX}{np.datetime64(day, 'D')}", state.releases.by_name
    round_numbers = [release.round for other, release in releases.items() if other.startswith(name)]
    if not round_numbers:
        return name
    if any(item.round > max(round_numbers) and item.opened_at < day * _DAY_S for item in recent_rounds):
        return f"{name}.{state.round_number}"
    return None
