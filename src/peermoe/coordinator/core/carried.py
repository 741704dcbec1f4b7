"""Chooses the rounding errors that a merge adds back. One without a live holder waits for a later merge."""

from typing import NamedTuple

from peermoe.blobs.plan import BlobSource
from peermoe.coordinator.core.attempts import find_source
from peermoe.coordinator.core.context import Context
from peermoe.ledger.state import Version


class Remainders(NamedTuple):
    sources: tuple[BlobSource, ...] = ()
    added_ids: tuple[str, ...] = ()
    defers_parent: bool = False


def find_remainders(context: Context, expert: int, head: Version) -> Remainders:
    table = context.state.get_blob_table(expert)

    def find_sum(digest: str) -> BlobSource | None:
        size = table.blobs[digest].size if digest in table.blobs else 0
        return find_source(context, expert, digest, size or context.codec.implied_remainder_size)

    own = find_sum(head.remainder_digest) if head.remainder_digest else None
    sources, added_ids = [own] if own else [], []
    for key in head.remainder_ids:
        # Only a migration adds one that has inputs.
        parts = (
            [] if table.remainders[key].inputs else list(map(find_sum, table.remainders[key].list_digests()))
        )
        if parts and all(parts):
            sources += filter(None, parts)
            added_ids.append(key)
    return Remainders(tuple(sources), tuple(added_ids), bool(head.remainder_digest) and own is None)
