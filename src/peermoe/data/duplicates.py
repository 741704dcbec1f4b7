"""Finds the notes that one export repeats from another.

Equal notes alone prove nothing, because many visits have the same complaint and label. A note is a duplicate
only if its file is a copy of an earlier file, or if it lies in a run of notes that an earlier file also has.
"""

import re
from collections import Counter
from collections.abc import Hashable, Iterator, Mapping, Sequence
from pathlib import Path

_RUN_LENGTH = 6
# What browsers and file managers add to the name of a copy.
_COPY_MARKER_PATTERN = re.compile(r"^copy of |[ _-]*(\((another )?(\d+|copy)\)|\bcopy( \d+)?|_copy)")


def _find_copied_indices(keys: Sequence[Hashable], original: Counter[Hashable]) -> set[int]:
    """The indices of the notes in `original`, if those are at least half of the shorter file."""
    remaining, indices = original.copy(), set()
    for index, key in enumerate(keys):
        if remaining[key] > 0:
            remaining[key] -= 1
            indices.add(index)
    return indices if 2 * len(indices) >= min(len(keys), original.total()) else set()


def _hash_runs(keys: Sequence[Hashable]) -> Iterator[tuple[int, int]]:
    for start in range(len(keys) - _RUN_LENGTH + 1):
        run = tuple(keys[start : start + _RUN_LENGTH])
        # In sorted files, unrelated runs of one common complaint are equal.
        if 2 * len(set(run)) > _RUN_LENGTH:
            yield start, hash(run)


def find_duplicates(files: Mapping[Path, Sequence[Hashable]]) -> dict[Path, set[int]]:
    """For each file's notes, return the indices of those that an earlier file already has."""
    duplicates: dict[Path, set[int]] = {path: set() for path in files}
    if len(files) < 2:
        return duplicates
    counts_by_name: dict[str, Counter[Hashable]] = {}
    content_hashes: set[int] = set()
    run_hashes: set[int] = set()
    # The shortest name first, so that the original precedes its copies.
    for path in sorted(files, key=lambda path: (len(path.name), path.name)):
        keys, indices = files[path], duplicates[path]
        original = counts_by_name.setdefault(_COPY_MARKER_PATTERN.sub("", path.stem.lower()), Counter())
        content_hash = hash(frozenset(Counter(keys).items()))
        indices.update(
            range(len(keys)) if content_hash in content_hashes else _find_copied_indices(keys, original)
        )
        runs = list(_hash_runs(keys))
        if not indices:
            for start, run_hash in runs:
                if run_hash in run_hashes:
                    indices.update(range(start, start + _RUN_LENGTH))
        original.update(key for index, key in enumerate(keys) if index not in indices)
        content_hashes.add(content_hash)
        run_hashes.update(run_hash for _, run_hash in runs)
    return duplicates
