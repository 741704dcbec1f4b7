"""The ledger's state about releases: models that stay held as rollback targets until they are deleted."""

import msgspec

from peermoe.blobs.merge_rule import NormHistory
from peermoe.errors import RefusalError
from peermoe.ledger.models import FOUNDING_MODEL_ID
from peermoe.ledger.records import BlobDigestMixin


class ReleasedVersion(msgspec.Struct, BlobDigestMixin, gc=False, omit_defaults=True):
    """Weights that at least one release names. Snapshots of 0.1.0 lack the fields with defaults."""

    number: int
    digest: str
    holders: tuple[str, ...]
    remainder_digest: str | None = None
    remainder_size: int = 0
    package_digest: str | None = None
    package_size: int = 0
    remainder_ids: tuple[str, ...] = ()
    norm_history: NormHistory | None = None
    generation: int = 0


class ReleasedLineage(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    expert: int
    lineage: int
    digest: str
    # Empty for a root lineage, whose members are all other clinics.
    clinics: tuple[str, ...]
    # The version's number if it has its own entry, because that of its weights has another remainder.
    own_number: int | None = None

    @property
    def version_key(self) -> str:
        """A rollback restores this entry. Clinics serve that of `digest`."""
        return format_version_key(self.digest, self.own_number)


def format_version_key(digest: str, own_number: int | None) -> str:
    return digest if own_number is None else f"{digest}/{own_number}"


class Release(msgspec.Struct, frozen=True):
    round: int
    created_at: float
    is_daily: bool
    lineages: list[ReleasedLineage]
    model_id: str = FOUNDING_MODEL_ID

    def map_cohort_digests(self, expert: int) -> dict[str, str]:
        """Map each clinic to its cohort's digest. The empty name stands for the root lineage's clinics."""
        return {
            name: item.digest
            for item in self.lineages
            if item.expert == expert
            for name in (("",) if item.lineage == expert else item.clinics)
        }


class ReleaseIndex(msgspec.Struct):
    # Oldest first.
    by_name: dict[str, Release] = {}
    # expert -> digest or `version_key` -> version
    versions: dict[int, dict[str, ReleasedVersion]] = {}

    def get_release(self, name: str) -> Release:
        if name not in self.by_name:
            raise RefusalError(
                "unknown_release", f"there is no release named {name[:80]!r}; see `peermoe release`"
            )
        return self.by_name[name]

    def find_version(self, expert: int, digest: str, number: int | None = None) -> ReleasedVersion | None:
        versions = self.versions.get(expert, {})
        return versions.get(format_version_key(digest, number)) or versions.get(digest)

    def delete_release(self, name: str) -> None:
        del self.by_name[name]
        in_use = {
            (item.expert, key)
            for release in self.by_name.values()
            for item in release.lineages
            for key in (item.digest, item.version_key)
        }
        for expert, versions in self.versions.items():
            self.versions[expert] = {key: item for key, item in versions.items() if (expert, key) in in_use}
