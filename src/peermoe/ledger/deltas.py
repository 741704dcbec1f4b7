"""What the ledger has decided about each delta that came through the API, whichever clinic submitted it."""

from collections.abc import Collection

import msgspec

from peermoe.ledger.records import ContributionRefused, ContributionSaved


class DeltaHistory(msgspec.Struct):
    """The latest save and the latest refusal of one delta on one base, each with its sequence."""

    save: tuple[int, ContributionSaved] | None = None
    refusal: tuple[int, ContributionRefused] | None = None


class DeltaIndex(msgspec.Struct):
    """A base is named by its digest, because an empty version gives the same weights another number."""

    # expert -> base digest -> delta digest -> history
    histories: dict[int, dict[str, dict[str, DeltaHistory]]] = {}

    def get_history(self, expert: int, base_digest: str, digest: str) -> DeltaHistory:
        return self.histories.get(expert, {}).get(base_digest, {}).get(digest) or DeltaHistory()

    def add_record(self, sequence: int, record: ContributionSaved | ContributionRefused) -> None:
        histories = self.histories.setdefault(record.expert, {}).setdefault(record.base_digest, {})
        history = histories.setdefault(record.digest, DeltaHistory())
        if isinstance(record, ContributionSaved):
            history.save = sequence, record
        else:
            history.refusal = sequence, record

    def forget_save(self, record: ContributionSaved) -> None:
        """A retired contribution is never merged, so another clinic may submit its delta."""
        history = self.get_history(record.expert, record.base_digest, record.digest)
        if history.save and history.save[1] == record:
            history.save = None

    def prune_bases(self, expert: int, base_digests: Collection[str]) -> None:
        histories = self.histories.get(expert, {})
        for digest in histories.keys() - base_digests:
            del histories[digest]
