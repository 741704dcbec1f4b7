"""Follows a clinic's export directory, so that new and changed files are used without a restart."""

import os
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from peermoe.config import NoteFormat
from peermoe.data.notes import Notes, collect_notes, parse_rows, read_notes
from peermoe.data.table import read_text
from peermoe.errors import InputError

# How long a file must be unchanged before it is read.
SETTLE_SECONDS = 2.0
# The same for a file without a final line break, whose writer may have stalled in the middle of a row.
UNTERMINATED_SETTLE_SECONDS = 30.0
# A failed file is read again even if it is unchanged, because an I/O error may be transient.
RETRY_SECONDS = 60.0


@dataclass(frozen=True)
class ExportSnapshot:
    train: Notes
    test: Notes | None
    # One message per file that failed. The file's last valid content stays in `train` or `test`.
    errors: list[str]


@dataclass
class _ExportFile:
    fingerprint: tuple[int, ...] = ()
    changed_at: float = 0.0
    # None once the content with this fingerprint has been read.
    read_at: float | None = None
    notes: Notes | None = None
    error: str | None = None


def _list_exports(directory: Path) -> dict[Path, os.stat_result]:
    """Hidden files and office lock files are not exports."""
    try:
        with os.scandir(directory) as entries:
            return {
                directory / entry.name: entry.stat()
                for entry in sorted(entries, key=lambda entry: entry.name)
                if entry.name.lower().endswith((".csv", ".tsv"))
                and not entry.name.startswith((".", "~$"))
                and entry.is_file()
            }
    except OSError as error:
        raise InputError(f"cannot read export directory {directory}: {error.strerror}") from None


def _concatenate_notes(parts: Sequence[Notes]) -> Notes:
    return Notes(
        [text for part in parts for text in part.texts],
        [index for part in parts for index in part.label_indices],
        sum(part.skipped_row_count for part in parts),
    )


def _build_snapshot(files: dict[Path, Notes], errors: list[str]) -> ExportSnapshot:
    train = [notes for path, notes in files.items() if path.stem.lower() != "test"]
    test = [notes for path, notes in files.items() if path.stem.lower() == "test"]
    return ExportSnapshot(_concatenate_notes(train), _concatenate_notes(test) if test else None, errors)


class ExportDirectory:
    def __init__(
        self,
        directory: Path,
        labels: Sequence[str],
        note_format: NoteFormat,
        clock: Callable[[], float] = time.time,
    ) -> None:
        self._directory = directory
        self._labels = labels
        self._note_format = note_format
        self._clock = clock
        self._files: dict[Path, _ExportFile] = {}
        self._directory_error: str | None = None
        self._is_first_poll = True

    def poll_notes(self) -> ExportSnapshot | None:
        """Return all notes if anything changed since the last call. An idle call only lists the files."""
        previous_error, self._directory_error = self._directory_error, None
        try:
            has_changed = self._update_files()
        except InputError as error:
            has_changed, self._directory_error = False, str(error)
        has_changed |= self._is_first_poll or self._directory_error != previous_error
        self._is_first_poll = False
        if not has_changed:
            return None
        errors = [self._directory_error, *(file.error for file in self._files.values())]
        files = {path: file.notes for path, file in self._files.items() if file.notes}
        return _build_snapshot(files, [error for error in errors if error])

    def _update_files(self) -> bool:
        statuses = _list_exports(self._directory)
        has_changed = bool(self._files.keys() - statuses.keys())
        self._files = {path: self._files.get(path) or _ExportFile() for path in statuses}
        now = self._clock()
        for path, file in self._files.items():
            status = statuses[path]
            fingerprint = (status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)
            if fingerprint != file.fingerprint:
                # A file server's clock may be ahead of this machine's.
                file.fingerprint, file.changed_at = fingerprint, min(status.st_mtime, now)
                file.read_at = now if self._is_first_poll else file.changed_at + SETTLE_SECONDS
            if file.read_at is not None and now >= file.read_at:
                has_changed |= self._read_file(path, file, now)
        return has_changed

    def _read_file(self, path: Path, file: _ExportFile, now: float) -> bool:
        """Return whether the notes or the error changed. A file that appears half-written changes neither."""
        content, rows, error_message = "", [], None
        try:
            content = read_text(path, self._note_format.encoding)
            rows = list(parse_rows(path, content, self._labels, self._note_format))
        except InputError as error:
            error_message = str(error)
        # At start there are no earlier notes to train on, so a valid last row counts as the end.
        is_complete = content.endswith(("\n", "\r")) or (self._is_first_poll and bool(rows and rows[-1]))
        file.read_at = file.changed_at + UNTERMINATED_SETTLE_SECONDS
        if not is_complete and now < file.read_at:
            return False
        previous_error, file.error = file.error, error_message
        if error_message:
            file.read_at = now + RETRY_SECONDS
            return error_message != previous_error
        file.read_at, file.notes = None, collect_notes(rows)
        return True


def check_exports(directory: Path, labels: Sequence[str], note_format: NoteFormat) -> ExportSnapshot:
    """Read every export now, and raise InputError for the first that is invalid."""
    files = {path: read_notes(path, labels, note_format) for path in _list_exports(directory)}
    if all(path.stem.lower() == "test" for path in files):
        raise InputError(f"{directory} has no train.csv, and no other .csv or .tsv file of training notes")
    snapshot = _build_snapshot(files, [])
    if snapshot.train.skipped_row_count and not snapshot.train.texts:
        raise InputError(
            f"{directory}: none of the {snapshot.train.skipped_row_count} training rows has both text in "
            f"column {note_format.text_columns[0]!r} and a label in column {note_format.label_column!r}"
        )
    return snapshot
