"""Finds the notes that one export repeats from another.

Equal notes alone prove nothing, because many visits have the same complaint and label. A note is a duplicate
only if its file is a copy of an earlier file, or if it lies in a run of notes that an earlier file also has.
Even then it is none if its visit's date or identifier differs. A long run outweighs the identifiers, because
some systems assign those anew in each export.
"""

import re
from collections import Counter
from collections.abc import Mapping, Sequence, Set
from itertools import product
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from peermoe.data.dates import search_date

# One hash of text and label per note.
Keys = NDArray[np.int64]
Mask = NDArray[np.bool_]
# By column: one hash per note of its visit's date or identifier.
VisitKeys = Mapping[str, Keys]

DATE_COLUMN = "date"
_RUN_LENGTH, _LONG_RUN_LENGTH = 6, 24
_RUN_MULTIPLIER = 0x2545F4914F6CDD1D
# What browsers and file managers add to the name of a copy.
_COPY_MARKER_PATTERN = re.compile(
    r"^copy of |[ _-]*(\((another )?(\d{1,3}|copy)\)|\bcopy( \d{1,3}\b)?|_copy)"
)


def _match_notes(keys: Keys, original: Keys) -> Mask:
    """Mark each note as often as `original` has it."""
    order, original = np.argsort(keys, kind="stable"), np.sort(original)
    keys = keys[order]
    occurrence_indices = np.arange(len(keys)) - np.searchsorted(keys, keys)
    original_counts = np.searchsorted(original, keys, "right") - np.searchsorted(original, keys)
    is_matched = np.zeros(len(keys), bool)
    is_matched[order] = occurrence_indices < original_counts
    return is_matched


def _find_copied_notes(keys: Keys, original: Keys) -> Mask:
    """Mark the notes in `original`, if those are at least half of the shorter file."""
    is_matched = _match_notes(keys, original)
    return is_matched & (2 * int(is_matched.sum()) >= min(len(keys), len(original)))


def _hash_runs(keys: Keys, run_length: int) -> tuple[Mask, Keys]:
    """Return which notes start a distinctive run, and the hashes of those runs."""
    if (run_count := len(keys) - run_length + 1) < 1:
        return np.zeros(0, bool), keys[:0]
    columns = [keys[offset : offset + run_count] for offset in range(run_length)]
    hashes, distinct_counts = np.zeros(run_count, np.int64), np.zeros(run_count, np.uint8)
    for offset, column in enumerate(columns):
        hashes ^= hashes >> 29
        hashes *= _RUN_MULTIPLIER
        hashes += column
        distinct_counts += np.all([column != earlier for earlier in columns[:offset]], axis=0)
    # In sorted files, unrelated runs of one common complaint are equal.
    is_distinctive = 2 * distinct_counts > run_length
    return is_distinctive, hashes[is_distinctive]


def _find_repeated_runs(files: Sequence[Keys], run_length: int) -> list[Mask]:
    """Mark each file's notes that lie in a run of an earlier file."""
    start_masks, file_hashes = zip(*(_hash_runs(keys, run_length) for keys in files), strict=True)
    run_counts, hashes = list(map(len, file_hashes)), np.concatenate(file_hashes)
    order = np.argsort(hashes, kind="stable")
    hashes, file_indices = hashes[order], np.repeat(np.arange(len(files), dtype=np.int32), run_counts)[order]
    is_repeated = np.zeros(len(hashes), bool)
    is_repeated[order] = file_indices > file_indices[np.searchsorted(hashes, hashes)]
    masks = [np.zeros(len(keys), bool) for keys in files]
    parts = np.split(is_repeated, np.cumsum(run_counts)[:-1])
    for mask, is_start, part in zip(masks, start_masks, parts, strict=True):
        starts = np.flatnonzero(is_start)[part]
        for offset in range(run_length if len(starts) else 0):
            mask[starts + offset] = True
    return masks


def _combine_keys(keys: Keys, visits: VisitKeys, columns: Set[str]) -> Keys:
    for column in sorted(columns):
        keys = keys * _RUN_MULTIPLIER + visits[column]
    return keys


def _find_repeated_visits(files: Sequence[Keys], visits: Sequence[VisitKeys]) -> list[Mask]:
    """Mark the notes that an earlier file has with equal values in the columns of `visits` that both have."""
    masks = [np.zeros(len(keys), bool) for keys in files]
    groups: dict[frozenset[str], list[int]] = {}
    for index, columns in enumerate(visits):
        if len(files[index]):
            groups.setdefault(frozenset(columns), []).append(index)
    for (source_columns, sources), (target_columns, targets) in product(groups.items(), repeat=2):
        keys = {
            index: _combine_keys(files[index], visits[index], source_columns & target_columns)
            for index in {*sources, *targets}
        }
        distinct, positions = np.unique(np.concatenate([keys[index] for index in sources]), return_index=True)
        first_files = np.repeat(sources, [len(keys[index]) for index in sources])[positions]
        for index in targets:
            matches = np.minimum(np.searchsorted(distinct, keys[index]), len(distinct) - 1)
            masks[index] |= (distinct[matches] == keys[index]) & (first_files[matches] < index)
    return masks


def _find_sampled_notes(train: Keys, test: Keys) -> Mask:
    """Mark the notes of `train` that `test` has, if it has far more unique ones than chance explains."""
    distinct, counts = np.unique(train, return_counts=True)
    # Good-Turing: a new visit equals a note that occurred once as often as notes occurred twice.
    expected_count = len(test) * 2 * (np.count_nonzero(counts == 2) + 1) / max(len(train), 1)
    is_sample = np.isin(distinct[counts == 1], test).sum() >= 2 * expected_count + _RUN_LENGTH
    return _match_notes(train, test) & bool(is_sample)


def find_test_notes(
    train: Mapping[Path, Keys], test: Mapping[Path, Keys], visits: Mapping[Path, VisitKeys]
) -> dict[Path, Mask]:
    """For each training file, mark the notes that a test file repeats or was sampled from."""
    # By name, so that the result does not depend on the files' times.
    train, test = dict(sorted(train.items())), dict(sorted(test.items()))
    files = {**test, **train}
    masks = _find_later_duplicates(list(files), files, visits)
    for test_path in test if train else ():
        columns = set(visits[test_path]).intersection(*(visits[path] for path in train))
        test_keys, *train_keys = (_combine_keys(files[p], visits[p], columns) for p in (test_path, *train))
        is_sampled = _find_sampled_notes(np.concatenate(train_keys), test_keys)
        parts = np.split(is_sampled, np.cumsum(list(map(len, train_keys)))[:-1])
        for path, part in zip(train, parts, strict=True):
            masks[path] |= part
    return {path: masks[path] for path in train}


def find_duplicates(files: Mapping[Path, Keys], visits: Mapping[Path, VisitKeys]) -> dict[Path, Mask]:
    """For each file's notes, mark those that an earlier file already has."""
    # The shortest name first, so that the original precedes its copies.
    return _find_later_duplicates(sorted(files, key=lambda path: (len(path.name), path.name)), files, visits)


def _find_later_duplicates(
    paths: Sequence[Path], files: Mapping[Path, Keys], visits: Mapping[Path, VisitKeys]
) -> dict[Path, Mask]:
    if len(files) < 2:
        return {path: np.zeros(len(keys), bool) for path, keys in files.items()}
    ordered_keys = [files[path] for path in paths]
    duplicates = dict(zip(paths, _find_repeated_runs(ordered_keys, _RUN_LENGTH), strict=True))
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
            # Short files of two days may be equal by chance. Long ones are repeated exports of one period.
            date = search_date(path.stem) if len(keys) < _LONG_RUN_LENGTH else ""
            content_hash = hash((np.sort(keys).tobytes(), date))
            duplicates[path] |= content_hash in content_hashes
            content_hashes.add(content_hash)
        originals.append(path)
    masks = _find_repeated_visits(ordered_keys, [visits[path] for path in paths])
    if any(visits[path].keys() - {DATE_COLUMN} for path in paths):
        dates = [{name: keys for name, keys in visits[path].items() if name == DATE_COLUMN} for path in paths]
        long_runs = _find_repeated_runs(ordered_keys, _LONG_RUN_LENGTH)
        for mask, is_in_run, has_equal_date in zip(
            masks, long_runs, _find_repeated_visits(ordered_keys, dates), strict=True
        ):
            mask |= is_in_run & has_equal_date
    is_repeated = dict(zip(paths, masks, strict=True))
    return {path: duplicates[path] & is_repeated[path] for path in files}
