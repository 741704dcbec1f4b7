"""The example counts of a lineage's recent merges, which a new coordinator expects of absent clinics."""

from collections.abc import Iterable
from typing import Final

import msgspec

# An absent clinic's examples are expected for this many rounds after its last Intent.
EXPECTED_ROUND_COUNT: Final = 2
_MIN_MAIN_SHARE: Final = 0.25


class ExampleCountIndex(msgspec.Struct, array_like=True):
    """Minor contributors share one mean, so that the size does not depend on the number of clinics."""

    # clinic -> (round, example count), for trainers with `_MIN_MAIN_SHARE` of a merge's examples
    main_counts: dict[str, tuple[int, int]] = {}
    # Of the other trainers in the latest merge.
    mean_minor_count: int = 0

    def add_merge(self, round_number: int, counts: dict[str, int]) -> None:
        threshold = _MIN_MAIN_SHARE * sum(counts.values())
        self.main_counts = {
            clinic: entry
            for clinic, entry in self.main_counts.items()
            if clinic not in counts and entry[0] > round_number - EXPECTED_ROUND_COUNT
        } | {clinic: (round_number, count) for clinic, count in counts.items() if count >= threshold}
        minor_counts = [count for count in counts.values() if count < threshold]
        self.mean_minor_count = sum(minor_counts) // max(len(minor_counts), 1)

    def list_entries(self, merged_round: int, authors: Iterable[str]) -> dict[str, tuple[int, int]]:
        """Return each clinic's last round and count. `authors` trained for the merge of `merged_round`."""
        return dict.fromkeys(authors, (merged_round, self.mean_minor_count)) | self.main_counts
