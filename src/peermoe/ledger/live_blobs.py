"""Lists the blobs that a head, the retention window, a release or a pending contribution reaches."""

from collections.abc import Callable

import msgspec

from peermoe.ledger.blobs import HeldBlob
from peermoe.ledger.pending import Pending
from peermoe.ledger.releases import ReleasedVersion
from peermoe.ledger.state import LedgerState, Version


class LiveBlob(msgspec.Struct, gc=False):
    expert: int
    # The expert's root lineage, unless a contribution or a retained version reaches the blob.
    lineage: int
    digest: str
    # 0 if the network's encoding implies it, and for a contribution.
    size: int
    holders: tuple[str, ...]
    contribution: Pending | None = None
    # The newest version that has the blob. None for a contribution, and for a part of a `Remainder`.
    version: Version | ReleasedVersion | None = None
    # True for an unmerged contribution and for a head's blob.
    is_merge_input: bool = False
    is_released: bool = False

    @property
    def author(self) -> str:
        return self.contribution.record.clinic if self.contribution else ""

    @property
    def masked_contribution(self) -> Pending | None:
        return self.contribution if self.contribution and self.contribution.record.masking else None

    def list_possible_keepers(self) -> list[str]:
        return self.contribution.list_possible_keepers() if self.contribution else []

    @property
    def key(self) -> str:
        """Contributions with equal digests have separate pins and holders."""
        return self.contribution.record.contribution_id if self.contribution else self.digest

    @property
    def is_package(self) -> bool:
        return self.version is not None and self.digest == self.version.blob_digest


def describe_contribution(lineage: int, pending: Pending, is_unmerged: bool = True) -> LiveBlob:
    record = pending.record
    return LiveBlob(record.expert, lineage, record.digest, 0, pending.holders, pending, None, is_unmerged)


def describe_blob(
    state: LedgerState, lineage: int, digest: str, version: Version | ReleasedVersion | None
) -> LiveBlob:
    """The table lacks initial weights without a holder, and until the upgrade every version's blobs."""
    expert = state.lineages[lineage].expert
    entry = state.get_blob_table(expert).blobs.get(digest) or HeldBlob(
        digest, 0, version.holders if version else ()
    )
    return LiveBlob(expert, lineage, digest, entry.size, entry.holders, None, version)


def list_public_blobs(state: LedgerState, expert: int) -> list[LiveBlob]:
    """Return each blob once, heads first. Every clinic can compute version 0 of a seeded model."""
    lineages, blobs = state.list_lineages(expert), dict[str, LiveBlob]()
    versions: list[tuple[int, Version | ReleasedVersion]] = [(key, state.get_head(key)) for key in lineages]
    versions += [(key, item) for key in lineages for item in reversed(state.list_retained_versions(key))]
    versions += [(expert, item) for item in state.releases.versions.get(expert, {}).values()]
    for index, (lineage, version) in enumerate(versions):
        for digest in () if state.is_seeded(version) else version.list_blobs():
            if digest not in blobs:
                blobs[digest] = describe_blob(state, lineage, digest, version)
                blobs[digest].is_merge_input = index < len(lineages)
            blobs[digest].is_released |= isinstance(version, ReleasedVersion)
    for remainder in state.get_blob_table(expert).remainders.values():
        for digest in remainder.list_digests():
            if digest not in blobs and (blob := describe_blob(state, expert, digest, None)).holders:
                blobs[digest] = blob
    return list(blobs.values())


def list_live_blobs(
    state: LedgerState, expert: int, is_included: Callable[[Pending], bool] | None = None
) -> list[LiveBlob]:
    """`is_included` selects among the unmerged contributions."""
    blobs = [
        describe_contribution(lineage, pending)
        for lineage in state.list_lineages(expert)
        for pending in filter(is_included, state.lineages[lineage].pending.values())
    ]
    merged = state.get_blob_table(expert).list_contributions()
    blobs += [describe_contribution(expert, pending, is_unmerged=False) for pending in merged]
    return blobs + list_public_blobs(state, expert)
