"""One expert's table of blobs: what peers must hold, besides unmerged contributions, and who holds it."""

from collections.abc import Collection, Iterable

import msgspec

from peermoe.ledger.pending import Pending


class HeldBlob(msgspec.Struct, gc=False):
    digest: str
    # 0 if the network's encoding implies it.
    size: int
    holders: tuple[str, ...]


class MergeInputs(msgspec.Struct, kw_only=True):
    """The large matrices of parent + contributions + `added_digests` - package - rounding remainder."""

    parent_digest: str
    contributions: dict[str, Pending]
    coefficients: list[float]
    added_digests: list[str]
    package_digest: str
    remainder_digest: str


class Remainder(msgspec.Struct):
    """Merged work that some versions' weights lack. It is the sum of its digests, or else of `inputs`.

    Unless an earlier release has left it, it is a rounding error that had no live holder.
    """

    inputs: MergeInputs | None = None
    lead_digest: str | None = None
    tail_digest: str | None = None

    def list_digests(self) -> list[str]:
        if item := self.inputs:
            return [item.parent_digest, *item.added_digests, item.package_digest, item.remainder_digest]
        return list(filter(None, (self.lead_digest, self.tail_digest)))

    def get_contributions(self) -> dict[str, Pending]:
        return self.inputs.contributions if self.inputs else {}


class BlobTable(msgspec.Struct):
    # Keyed by the entries of `Version.remainder_ids`.
    remainders: dict[str, Remainder] = msgspec.field(default={}, name="by_id")
    # By digest.
    blobs: dict[str, HeldBlob] = {}

    def is_released(self, remainder_id: str) -> bool:
        """Whether an earlier release has left the remainder. The upgrade names some by their digests."""
        remainder = self.remainders[remainder_id]
        return bool(remainder.inputs or remainder.tail_digest) or remainder_id == remainder.lead_digest

    def set_blob(self, digest: str, size: int, holders: tuple[str, ...]) -> str:
        self.blobs[digest] = HeldBlob(digest, size, holders)
        return digest

    def list_contributions(self) -> list[Pending]:
        """Return the merged contributions that remainders need."""
        return [pending for item in self.remainders.values() for pending in item.get_contributions().values()]

    def find_contribution(self, contribution_id: str) -> Pending | None:
        found = (item.get_contributions().get(contribution_id) for item in self.remainders.values())
        return next(filter(None, found), None)

    def prune_entries(self, remainder_ids: Collection[str], digests: Iterable[str]) -> None:
        """Keep `remainder_ids` with their blobs, and `digests`."""
        self.remainders = {key: item for key, item in self.remainders.items() if key in remainder_ids}
        kept = set(digests).union(*map(Remainder.list_digests, self.remainders.values()))
        self.blobs = {digest: blob for digest, blob in self.blobs.items() if digest in kept}
