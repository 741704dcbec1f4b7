"""Finds the notes that one export repeats from another.

Equal notes alone prove nothing, because many visits have the same complaint and label. A note is a duplicate
only if its file is a copy of an earlier file, or if it lies in a run of notes that an earlier file also has.
"""

import re
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

# One hash of text and label per note.
Keys = NDArray[np.int64]
Mask = NDArray[np.bool_]

_RUN_LENGTH = 6
_RUN_MULTIPLIER = 0x2545F4914F6CDD1D
# What browsers and file managers add to the name of a copy.
_COPY_MARKER_PATTERN = re.compile(r"^copy of |[ _-]*(\((another )?(\d+|copy)\)|\bcopy( \d+)?|_copy)")


def _find_copied_notes(keys: Keys, original: Keys) -> Mask:
    """Mark the notes in `original`, if those are at least half of the shorter file."""
    order, original = np.argsort(keys, kind="stable"), np.sort(original)
    keys = keys[order]
    occurrence_indices = np.arange(len(keys)) - np.searchsorted(keys, keys)
    original_counts = np.searchsorted(original, keys, "right") - np.searchsorted(original, keys)
    is_copied = np.zeros(len(keys), bool)
    if 2 * np.count_nonzero(occurrence_indices < original_counts) >= min(len(keys), len(original)):
        is_copied[order] = occurrence_indices < original_counts
    return is_copied


def _hash_runs(keys: Keys) -> tuple[Mask, Keys]:
    """Return which notes start a distinctive run, and the hashes of those runs."""
    run_count = max(len(keys) - _RUN_LENGTH + 1, 0)
    columns = [keys[offset : offset + run_count] for offset in range(_RUN_LENGTH)]
    hashes, distinct_counts = np.zeros(run_count, np.int64), np.zeros(run_count, np.uint8)
    for offset, column in enumerate(columns):
        hashes ^= hashes >> 29
        hashes *= _RUN_MULTIPLIER
        hashes += column
        distinct_counts += np.all([column != earlier for earlier in columns[:offset]], axis=0)
    # In sorted files, unrelated runs of one common complaint are equal.
    is_distinctive = 2 * distinct_counts > _RUN_LENGTH
    return is_distinctive, hashes[is_distinctive]


def _find_repeated_runs(files: Sequence[Keys]) -> list[Mask]:
    """Mark each file's notes that lie in a run of an earlier file."""
    start_masks, file_hashes = zip(*map(_hash_runs, files), strict=True)
    run_counts, hashes = list(map(len, file_hashes)), np.concatenate(file_hashes)
    order = np.argsort(hashes, kind="stable")
    hashes, file_indices = hashes[order], np.repeat(np.arange(len(files), dtype=np.int32), run_counts)[order]
    is_repeated = np.zeros(len(hashes), bool)
    is_repeated[order] = file_indices > file_indices[np.searchsorted(hashes, hashes)]
    masks = [np.zeros(len(keys), bool) for keys in files]
    parts = np.split(is_repeated, np.cumsum(run_counts)[:-1])
    for mask, is_start, part in zip(masks, start_masks, parts, strict=True):
        starts = np.flatnonzero(is_start)[part]
        for offset in range(_RUN_LENGTH):
            mask[starts + offset] = True
    return masks


def find_duplicates(files: Mapping[Path, Keys]) -> dict[Path, Mask]:
    """For each file's notes, mark those that an earlier file already has."""
    if len(files) < 2:
        return {path: np.zeros(len(keys), bool) for path, keys in files.items()}
    # The shortest name first, so that the original precedes its copies.
    paths = sorted(files, key=lambda path: (len(path.name), path.name))
    duplicates = dict(zip(paths, _find_repeated_runs([files[path] for path in paths]), strict=True))
    file_counts_by_length = Counter(map(len, files.values()))
    paths_by_name: dict[str, list[Path]] = {}
    content_hashes: set[int] = set()
    for path in paths:
        keys = files[path]
        if originals := paths_by_name.setdefault(_COPY_MARKER_PATTERN.sub("", path.stem.lower()), []):
            original = np.concatenate([files[other][~duplicates[other]] for other in originals])
            if (is_copied := _find_copied_notes(keys, original)).any():
                duplicates[path] = is_copied
        if file_counts_by_length[len(keys)] > 1:
            content_hash = hash(np.sort(keys).tobytes())
            duplicates[path] |= content_hash in content_hashes
            content_hashes.add(content_hash)
        originals.append(path)
    return {path: duplicates[path] for path in files}
