"""The saves of one group are checked together, and stored as one entry. See journal/group-saves.md."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from operator import attrgetter

import msgspec

from peermoe.ledger.records import ContributionSaved, Masking, Record, format_contribution_id

# The fields that all saves of a group have in common.
get_group_key = attrgetter("expert", "lineage", "base_version", "base_digest", "holders", "is_external")
_get_columns = attrgetter("clinic", "digest", "example_count", "norm", "masking")


class GroupSaved(msgspec.Struct, frozen=True, tag_field="type", tag="group_saved"):
    """Stands for `record_count` consecutive `ContributionSaved` records, each with its own sequence."""

    record_count: int
    expert: int
    lineage: int
    base_version: int
    base_digest: str
    holders: tuple[str, ...]
    is_external: bool
    # Each distinct value once.
    maskings: tuple[Masking | None, ...]
    # One item for each record.
    clinics: tuple[str, ...]
    digests: tuple[str, ...]
    example_counts: tuple[int, ...]
    norms: tuple[float, ...]
    masking_indices: tuple[int, ...]

    def __post_init__(self) -> None:
        columns = self.clinics, self.digests, self.example_counts, self.norms, self.masking_indices
        if set(map(len, columns)) != {self.record_count}:
            raise ValueError(f"each column must have record_count ({self.record_count}) items")
        if not 0 <= min(self.masking_indices) <= max(self.masking_indices) < len(self.maskings):
            raise ValueError(f"masking_indices must be 0 to {len(self.maskings) - 1}")

    def list_records(self) -> list[ContributionSaved]:
        columns = self.clinics, self.digests, self.example_counts, self.norms, self.masking_indices
        return [
            ContributionSaved(
                contribution_id=format_contribution_id(clinic, self.expert, self.base_version),
                clinic=clinic,
                expert=self.expert,
                lineage=self.lineage,
                base_version=self.base_version,
                base_digest=self.base_digest,
                digest=digest,
                holders=self.holders,
                example_count=example_count,
                norm=norm,
                is_external=self.is_external,
                masking=self.maskings[index],
            )
            for clinic, digest, example_count, norm, index in zip(*columns, strict=True)
        ]


def split_groups(records: Iterable[Record]) -> Iterator[Record | list[ContributionSaved]]:
    """Yield `records` in order, with consecutive saves of one `get_group_key` as one list."""
    for record_type, run in groupby(records, type):
        if record_type is ContributionSaved:
            saves = (record for record in run if type(record) is ContributionSaved)
            yield from (list(group) for _, group in groupby(saves, get_group_key))
        else:
            yield from run


def pack_records(records: Iterable[Record]) -> list[Record | GroupSaved]:
    return [_pack_group(item) if isinstance(item, list) else item for item in split_groups(records)]


def unpack_records(entries: Iterable[Record | GroupSaved]) -> list[Record]:
    records: list[Record] = []
    for entry in entries:
        if isinstance(entry, GroupSaved):
            records += entry.list_records()
        else:
            records.append(entry)
    return records


def _pack_group(saves: Sequence[ContributionSaved]) -> ContributionSaved | GroupSaved:
    if len(saves) == 1:
        return saves[0]
    clinics, digests, example_counts, norms, maskings = zip(*map(_get_columns, saves), strict=True)
    indices = {masking: index for index, masking in enumerate(dict.fromkeys(maskings))}
    expert, lineage, base_version, base_digest, holders, is_external = get_group_key(saves[0])
    return GroupSaved(
        len(saves),
        expert,
        lineage,
        base_version,
        base_digest,
        holders,
        is_external,
        tuple(indices),
        clinics,
        digests,
        example_counts,
        norms,
        tuple(map(indices.__getitem__, maskings)),
    )
