"""A segment is a witness's compact form of consecutive old batches. It decodes to the same chain. No I/O."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import msgspec

from peermoe.ledger.batch import Batch, compress_content
from peermoe.ledger.columns import decode_columns, encode_columns


class Segment(NamedTuple):
    first_index: int
    last_index: int
    previous_hash: bytes
    last_hash: bytes
    content: bytes


def encode_segment(batches: Sequence[Batch]) -> Segment:
    """Drops the content of snapshots. `batches` must be a verified chain."""
    first, last = batches[0], batches[-1]
    bounds = (first.index, last.index, first.previous_hash, last.compute_hash())
    segment = Segment(
        *bounds, encode_columns([_describe_batch(batch, splits_records=True) for batch in batches])
    )
    # Equal values can have different bytes, such as 0.0 and -0.0, and the columns keep only one of them.
    if decode_segment(segment)[-1].compute_hash() == segment.last_hash:
        return segment
    return Segment(
        *bounds, encode_columns([_describe_batch(batch, splits_records=False) for batch in batches])
    )


def decode_segment(segment: Segment) -> list[Batch]:
    batches, previous_hash = [], segment.previous_hash
    for index, fields in enumerate(decode_columns(segment.content), segment.first_index):
        if isinstance(fields["payload"], list):
            fields["payload"] = compress_content(msgspec.msgpack.encode(fields["payload"]))
        batches.append(Batch(**fields, index=index, previous_hash=previous_hash))
        previous_hash = batches[-1].compute_hash()
    return batches


def _describe_batch(batch: Batch, *, splits_records: bool) -> dict[str, Any]:
    """The hash of a format 1 batch covers its compressed bytes, so those are kept."""
    fields = msgspec.structs.asdict(batch.prune_snapshot())
    del fields["index"], fields["previous_hash"]
    if splits_records and batch.format_version > 1 and not batch.is_snapshot:
        fields["payload"] = msgspec.msgpack.decode(batch.decompress_payload())
    return fields
