"""Finds the clinics that serve a version, which are the last source of a copy."""

from collections import defaultdict

from peermoe.coordinator.core.fleet import Fleet
from peermoe.ledger.live_blobs import LiveBlob
from peermoe.ledger.releases import ReleasedVersion
from peermoe.ledger.state import LedgerState


class ServingIndex:
    """Reads the fleet once for each expert, however many of its versions lack holders."""

    def __init__(self, state: LedgerState, fleet: Fleet) -> None:
        self._state = state
        self._fleet = fleet
        # By expert and the digest of a package. Valid while `_revision` is current.
        self._names: dict[int, dict[str, list[str]]] = {}
        self._revision = (0, 0)

    def list_clinics(self, blob: LiveBlob) -> list[str]:
        """Return the clinics, live or not, that serve weights with this blob in either channel."""
        if not blob.is_package:
            return []
        if (revision := (self._state.sequence, self._fleet.serving_revision)) != self._revision:
            self._names, self._revision = {}, revision
        if blob.expert not in self._names:
            self._names[blob.expert] = self._index_expert(blob.expert)
        return self._names[blob.expert].get(blob.digest, [])

    def _index_expert(self, expert: int) -> dict[str, list[str]]:
        state, names = self._state, defaultdict[str, list[str]](list)
        by_number, by_digest = defaultdict[int | None, set[str]](set), defaultdict[str | None, set[str]](set)
        for version in state.list_versions(expert):
            by_number[version.number].add(version.blob_digest)
            if isinstance(version, ReleasedVersion):
                by_digest[version.digest].add(version.blob_digest)
        cohort_digests: dict[str, dict[str, str]] = {}
        for name, member in self._fleet.members.items():
            if name not in state.joined_sequences:
                continue
            packages = by_number[member.served_versions.get(expert)]
            if (promotion := member.served_promotion) and promotion.release in state.releases.by_name:
                if promotion.release not in cohort_digests:
                    release = state.releases.by_name[promotion.release]
                    cohort_digests[promotion.release] = release.map_cohort_digests(expert)
                digests = cohort_digests[promotion.release]
                packages = packages | by_digest[digests.get(name) or digests.get("")]
            for package in packages:
                names[package].append(name)
        return names
