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

    def find_sum(digest: str | None) -> BlobSource | None:
        size = table.blobs[digest].size if digest in table.blobs else 0
        return (
            find_source(context, expert, digest, size or context.codec.implied_remainder_size)
            if digest
            else None
        )

    earlier = {
        key: source
        for key in head.remainder_ids
        if not table.remainders[key].is_legacy and (source := find_sum(table.remainders[key].lead_digest))
    }
    own = find_sum(head.remainder_digest)
    sources = (*filter(None, [own]), *earlier.values())
    return Remainders(sources, tuple(earlier), bool(head.remainder_digest) and own is None)
