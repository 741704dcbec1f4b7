"""Recognises labels that are an acuity scale."""

from collections.abc import Sequence


def find_urgent_indices(labels: Sequence[str]) -> list[int]:
    """Return the indices of acuity 1 and 2, or none if `labels` are not 1 to 3, 4 or 5."""
    return [0, 1] if ",".join(labels) in ("1,2,3", "1,2,3,4", "1,2,3,4,5") else []


def count_acuities(labels: Sequence[str]) -> int:
    """Return how many of the first `labels` are 1, 2, 3 and so on. Further labels may have been appended."""
    return next((index for index, label in enumerate(labels) if label != str(index + 1)), len(labels))
