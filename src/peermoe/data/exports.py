"""Follows a clinic's export directory, so that new and changed files are used without a restart."""

import os
import re
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Literal, TypeVar

import numpy as np
from numpy.typing import NDArray

from peermoe.config import NoteFormat
from peermoe.data.chronology import AmbiguousOrderError, resolve_field_order, sort_rows
from peermoe.data.duplicates import DATE_COLUMN, Keys, VisitKeys, find_duplicates, find_test_notes
from peermoe.data.fhir.encounters import EncounterTable
from peermoe.data.fhir.reader import FHIR_SUFFIX, ResourceFile, ResourceReader
from peermoe.data.note_store import LazySequence
from peermoe.data.notes import NoteReader, Notes
from peermoe.data.replacements import ReusedIdentifierError, VisitIndex, sort_exports
from peermoe.data.sql import SqlSource, fetch_result
from peermoe.data.table import MissingHeaderError
from peermoe.data.workbook import WORKBOOK_SUFFIXES
from peermoe.errors import InputError
from peermoe.progress import ProgressCallback, ignore_progress

T = TypeVar("T")

# How long a file must be unchanged before it is read.
DEBOUNCE_SECONDS = 2.0
# The same for a file without a final line break, whose writer may have stalled in the middle of a row.
UNTERMINATED_DEBOUNCE_SECONDS = 30.0
# A failed file is read again even if it is unchanged, because an I/O error may be transient.
RETRY_SECONDS = 2 * UNTERMINATED_DEBOUNCE_SECONDS

_EXPORT_SUFFIXES = (".csv", ".tsv", ".tab", ".txt", FHIR_SUFFIX, *WORKBOOK_SUFFIXES)
# Formats that may hold notes and cannot be read. Such a file is reported, so that it is not missed.
_UNSUPPORTED_SUFFIXES = (
    *(".xls", ".xlsb", ".ods", ".numbers", ".json", ".jsonl", ".xml", ".parquet", ".dat"),
    *(".zip", ".gz", ".7z", ".pdf", ".docx", ".rtf", ".sav", ".dta", ".sas7bdat", ".hl7"),
)
# Hidden files, office lock files, documentation, and files that are still being written.
_IGNORED_NAME_PATTERN = re.compile(
    r"\.|~\$|(readme|licen[cs]e|changelog|sha\d+sums)(\.txt|\.md)?$|(thumbs\.db|desktop\.ini|lost\+found)$"
    r"|.*\.(part|tmp)$",
    re.I,
)
_VISIT_ID_KEY = "visit identifier"

ExportProblem = Literal["missing", "empty", "unreadable", "invalid_rows"]
# By the file name of a symbolic link, the inode of its target's directory, or None if that is missing.
LinkInodes = dict[bytes, int | None]


@dataclass(frozen=True)
class ExportSnapshot:
    train: Notes
    test: Notes | None
    # One message per file that failed or has invalid rows. A failed file's last valid content stays in use.
    errors: list[str]
    # One message per file that has replaced or repeated notes, and per other entry that is not read.
    notices: list[str] = field(default_factory=list)
    # The kind of the worst fault. Unlike the messages, it may leave the clinic.
    problem: ExportProblem | None = None
    # The Unix time of the newest file's last change.
    modified_at: float | None = None
    # Differs between a mounted file system and its mount point. A device number would change at a reboot.
    directory_inode: int | None = None
    # Of all links to training files, and of those whose target is missing.
    link_inodes: LinkInodes = field(default_factory=dict)
    dangling_link_inodes: LinkInodes = field(default_factory=dict)
    # Why the last run of `sql_query` failed. It is also among `errors`.
    sql_error: str = ""


@dataclass
class _ExportFile:
    reader: NoteReader | ResourceReader
    fingerprint: tuple[int, ...] = ()
    # By this machine's clock, and by the file system's.
    changed_at: float = 0.0
    modified_at: float = 0.0
    size: int = 0
    # None once the content with this fingerprint has been read.
    read_at: float | None = None
    notes: Notes | None = None
    # When the content that `notes` holds was written.
    notes_modified_at_ns: int = 0
    error: str | None = None


def _is_export_name(name: str) -> bool:
    has_suffix = name.lower().endswith(_EXPORT_SUFFIXES + _UNSUPPORTED_SUFFIXES)
    return has_suffix and not _IGNORED_NAME_PATTERN.match(name)


def list_exports(directory: Path) -> dict[Path, os.stat_result]:
    try:
        with os.scandir(directory) as entries:
            return {
                directory / entry.name: entry.stat()
                for entry in sorted(entries, key=lambda entry: entry.name)
                if _is_export_name(entry.name) and entry.is_file()
            }
    except OSError as error:
        raise InputError(f"cannot read export directory {directory}: {error.strerror}") from None


def _describe_unread_entries(directory: Path) -> list[str]:
    """Name each subdirectory, and each file that `list_exports` omits."""
    with suppress(OSError), os.scandir(directory) as entries:
        return sorted(
            f"{entry.path} is not read; expected .csv, .tsv, .txt, .xlsx or .ndjson files in {directory}"
            for entry in entries
            if not (
                _IGNORED_NAME_PATTERN.match(entry.name) or (_is_export_name(entry.name) and entry.is_file())
            )
        )
    return []


def _read_inode(path: Path) -> int | None:
    with suppress(OSError):
        return path.stat().st_ino
    return None


def _read_link_inodes(directory: Path) -> LinkInodes:
    with suppress(OSError), os.scandir(directory) as entries:
        return {
            os.fsencode(entry.name): _read_inode(Path(os.path.realpath(entry)).parent)
            for entry in entries
            if entry.is_symlink() and _is_export_name(entry.name) and not _is_test_file(Path(entry))
        }
    return {}


def _get_fingerprint(status: os.stat_result) -> tuple[int, ...]:
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def _fingerprint_directory(directory: Path) -> object:
    """Return a value that changes with any entry, or None if a link or an error may hide a change."""
    with suppress(OSError), os.scandir(directory) as iterator:
        entries = list(iterator)
        if not any(entry.is_symlink() for entry in entries):
            return directory.stat().st_ino, {entry.name: _get_fingerprint(entry.stat()) for entry in entries}
    return None


def _has_changed(path: Path, fingerprint: tuple[int, ...]) -> bool:
    try:
        return _get_fingerprint(path.stat()) != fingerprint
    except OSError:
        return True


def _is_test_file(path: Path) -> bool:
    """`test (1).csv` and `triage_test.csv` are test files, and `latest.csv` is not."""
    words = re.findall(r"[a-z]+", path.stem.lower())
    return bool({"test", "testset"}.intersection(words)) and "train" not in words


def _describe_unsupported_file(path: Path) -> str | None:
    if path.suffix.lower() not in _UNSUPPORTED_SUFFIXES:
        return None
    return f"{path} is not read, because {path.suffix} is not supported; save it as .csv or .xlsx, or move it"


def _create_reader(path: Path, labels: Sequence[str], note_format: NoteFormat) -> NoteReader | ResourceReader:
    is_fhir = path.suffix.lower() == FHIR_SUFFIX
    return ResourceReader(path, note_format) if is_fhir else NoteReader(path, labels, note_format)


def _create_encounter_tables(
    directory: Path, labels: Sequence[str], note_format: NoteFormat
) -> list[EncounterTable]:
    """One for the training files, and one for the test files."""
    return [
        EncounterTable(directory / f"{name}{FHIR_SUFFIX}", labels, note_format) for name in ("*", "*test*")
    ]


class _NoteSelection:
    """The distinct visits of some files."""

    def __init__(
        self, files: dict[Path, Notes], is_id_declared: bool, errors: list[str], notices: list[str]
    ) -> None:
        """`files` are oldest first."""
        try:
            days = resolve_field_order({path: notes.timestamps for path, notes in files.items()})
        except AmbiguousOrderError as error:
            days = {}
            errors.append(str(error))
        self._files, self._days, self._notices = files, days, notices
        # The selected rows of each file, oldest first.
        self.rows: dict[Path, NDArray[np.intp]] = {}
        for path, notes in files.items():
            has_corrections = len(np.unique(notes.visit_ids)) < len(notes.visit_ids)
            self.rows[path] = (
                sort_rows(days[path], has_corrections) if path in days else np.arange(len(notes.texts))
            )
            if days and path not in days and notes.texts:
                notices.append(f"{path} has no visit dates, so its notes count as older than the dated ones")
        try:
            masks = VisitIndex(files, self.rows).find_replaced_rows(is_id_declared)
        except ReusedIdentifierError as error:
            masks = {}
            notices.append(str(error))
        self.identified_paths = list(masks)
        self.remove_notes(masks, "are replaced by a newer row of the same visit")
        if len(files) > 1:
            duplicates = find_duplicates(self.select_keys(), self.select_visit_keys())
            self.remove_notes(duplicates, "repeat another file, and are counted once")

    def select_keys(self) -> dict[Path, Keys]:
        return {path: self._files[path].keys[rows] for path, rows in self.rows.items()}

    def select_visit_keys(self) -> dict[Path, VisitKeys]:
        visits: dict[Path, VisitKeys] = {}
        for path, notes in self._files.items():
            columns, readings = dict(notes.identifiers), list(notes.timestamps.values())
            # A date such as 01/02/26 may be read in another field order than that of its copy.
            if notes.has_visit_dates and readings and all(np.array_equal(readings[0], r) for r in readings):
                columns[DATE_COLUMN] = np.floor(readings[0]).astype(np.int64)
            if notes.id_column and self.identified_paths:
                columns[_VISIT_ID_KEY] = notes.visit_ids
            visits[path] = {name: keys[self.rows[path]] for name, keys in columns.items()}
        return visits

    def remove_notes(self, masks: Mapping[Path, NDArray[np.bool_]], reason: str) -> None:
        for path, mask in masks.items():
            if mask.any():
                self._notices.append(f"{path}: {mask.sum()} of {len(mask)} notes {reason}")
                self.rows[path] = self.rows[path][~mask]

    def concatenate_notes(self) -> Notes:
        """Return the notes oldest first. Files without dates come first, in the order of their names."""
        files, days = dict(sorted(self._files.items(), key=lambda item: item[0].name)), self._days
        kept = {path: self.rows[path] for path in files}
        rows = np.concatenate([np.zeros(0, np.int32), *kept.values()], dtype=np.int32)
        file_indices = np.repeat(np.arange(len(kept), dtype=np.int32), list(map(len, kept.values())))
        if days:
            kept_days = [
                days[path][part] if path in days else np.zeros(len(part)) for path, part in kept.items()
            ]
            order = np.argsort(np.concatenate(kept_days), kind="stable")
            rows, file_indices = rows[order], file_indices[order]

        def merge_sequences(parts: list[Sequence[T]]) -> Sequence[T]:
            return LazySequence(len(rows), lambda index: parts[file_indices.item(index)][rows.item(index)])

        return Notes(
            merge_sequences([notes.texts for notes in files.values()]),
            merge_sequences([notes.label_indices for notes in files.values()]),
            sum(notes.skipped_row_count for notes in files.values()),
        )


def _build_snapshot(
    files: dict[Path, Notes],
    modified_times: Mapping[Path, int],
    note_format: NoteFormat,
    tables: Sequence[EncounterTable],
    errors: list[str],
    unread_entries: Sequence[str],
    on_progress: ProgressCallback = ignore_progress,
) -> ExportSnapshot:
    notices, is_id_declared = list(unread_entries), bool(note_format.id_column)
    files = {path: files[path] for path in sort_exports({path: modified_times[path] for path in files})}
    paths = list(files)
    for table in tables:
        parts = {
            path: file
            for path, file in files.items()
            if isinstance(file, ResourceFile) and _is_test_file(path) == _is_test_file(table.path)
        }
        table.update_notes(parts, lambda: on_progress("joining FHIR resources", 0, 1))
        if parts:
            # The table is as new as its newest file.
            paths[paths.index(list(parts)[-1])] = table.path
            paths, files[table.path] = [path for path in paths if path not in parts], table.notes
            errors, notices = errors + table.errors, notices + table.notices
    errors = errors + [problem for path in sorted(paths) for problem in files[path].problems]
    test_files = {path: files[path] for path in paths if _is_test_file(path)}
    train_files = {path: files[path] for path in paths if path not in test_files}
    train = _NoteSelection(train_files, is_id_declared, errors, notices)
    if not test_files:
        return ExportSnapshot(train.concatenate_notes(), None, errors, notices)
    test = _NoteSelection(test_files, is_id_declared, [], notices)
    reason = "repeat a test file, and are not trained on"
    # Each of the two may number its visits from 1.
    with suppress(ReusedIdentifierError):
        rows = {path: item.rows[path] for item in (train, test) for path in item.identified_paths}
        train.remove_notes(VisitIndex(files, rows).find_replaced_rows(is_id_declared), reason)
    visits = train.select_visit_keys() | test.select_visit_keys()
    train.remove_notes(find_test_notes(train.select_keys(), test.select_keys(), visits), reason)
    return ExportSnapshot(train.concatenate_notes(), test.concatenate_notes(), errors, notices)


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
        # Whether the last poll has only listed the files.
        self.is_idle = False
        self._fingerprint: object = None
        self._inode: int | None = None
        self._link_inodes: LinkInodes = {}
        self._unread_entries: list[str] = []
        self._tables = _create_encounter_tables(directory, labels, note_format)
        self._sql = SqlSource(directory, labels, note_format)
        self._sql_error = ""

    def poll_notes(self, on_progress: ProgressCallback = ignore_progress) -> ExportSnapshot | None:
        """Return all notes if anything changed since the last call."""
        self._sql.update_file(self._clock(), on_progress)
        previous, self._fingerprint, now = self._fingerprint, None, self._clock()
        fingerprint = _fingerprint_directory(self._directory)
        is_due = any(file.read_at is not None and now >= file.read_at for file in self._files.values())
        is_due |= self._sql.error != self._sql_error
        self.is_idle = bool(fingerprint and fingerprint == previous and not (is_due or self._directory_error))
        snapshot = None if self.is_idle else self._read_changes(on_progress)
        self._fingerprint = fingerprint
        return snapshot

    def _read_changes(self, on_progress: ProgressCallback) -> ExportSnapshot | None:
        previous_error, self._directory_error = self._directory_error, None
        # Before the files are read, because their share can vanish during a long read.
        previous_link_inodes, self._link_inodes = self._link_inodes, _read_link_inodes(self._directory)
        try:
            has_changed = self._update_files(on_progress)
        except InputError as error:
            has_changed, self._directory_error = False, str(error)
        has_changed |= self._is_first_poll or self._directory_error != previous_error
        has_changed |= self._sql.error != self._sql_error
        self._is_first_poll, self._sql_error = False, self._sql.error
        previous_inode, self._inode = self._inode, _read_inode(self._directory)
        has_changed |= not self._files and self._inode != previous_inode
        has_changed |= self._link_inodes != previous_link_inodes and all(map(_is_test_file, self._files))
        previous_entries, self._unread_entries = (
            self._unread_entries,
            _describe_unread_entries(self._directory),
        )
        has_changed |= not set(previous_entries).issuperset(self._unread_entries)
        if not has_changed:
            return None
        errors = [self._sql_error, self._directory_error, *(file.error for file in self._files.values())]
        files = {path: file.notes for path, file in self._files.items() if file.notes}
        modified_times = {path: file.notes_modified_at_ns for path, file in self._files.items()}
        snapshot = _build_snapshot(
            files,
            modified_times,
            self._note_format,
            self._tables,
            list(filter(None, errors)),
            self._unread_entries,
            on_progress,
        )
        modified_at = max((file.modified_at for file in self._files.values()), default=None)
        return replace(
            snapshot,
            problem=self._classify_problem(snapshot),
            sql_error=self._sql_error,
            modified_at=modified_at,
            directory_inode=self._inode,
            link_inodes=self._link_inodes,
            dangling_link_inodes={
                name: inode
                for name, inode in self._link_inodes.items()
                if self._directory / os.fsdecode(name) not in self._files
            },
        )

    def _classify_problem(self, snapshot: ExportSnapshot) -> ExportProblem | None:
        if self._directory_error or all(map(_is_test_file, self._files)):
            return "missing"
        if self._sql_error:
            return "unreadable"
        failed_files = [file for file in self._files.values() if file.error]
        if any(file.size for file in failed_files):
            return "unreadable"
        return (
            "empty"
            if failed_files or not snapshot.train.texts
            else "invalid_rows"
            if snapshot.errors
            else None
        )

    def _update_files(self, on_progress: ProgressCallback) -> bool:
        statuses = list_exports(self._directory)
        has_changed = bool(self._files.keys() - statuses.keys())
        self._files = {
            path: self._files.get(path)
            or _ExportFile(
                self._sql.reader
                if path == self._sql.path
                else _create_reader(path, self._labels, self._note_format)
            )
            for path in statuses
        }
        now = self._clock()
        for path, file in self._files.items():
            status = statuses[path]
            if (fingerprint := _get_fingerprint(status)) != file.fingerprint:
                # A file server's clock may differ from this machine's, so it counts only at the first poll.
                file.fingerprint, file.modified_at = fingerprint, min(status.st_mtime, now)
                file.changed_at = file.modified_at if self._is_first_poll else now
                file.size = status.st_size
                file.read_at = now if self._is_first_poll else file.changed_at + DEBOUNCE_SECONDS
            if file.read_at is not None and now >= file.read_at:
                has_changed |= self._read_file(path, file, status, now, on_progress)
        return has_changed

    def _read_file(
        self, path: Path, file: _ExportFile, status: os.stat_result, now: float, on_progress: ProgressCallback
    ) -> bool:
        """Return whether the notes or the error changed. A file that appears half-written changes neither."""
        if error_message := _describe_unsupported_file(path):
            file.read_at, file.error = None, error_message
            return True
        notes = None
        try:
            notes = file.reader.read_notes(on_progress)
        except InputError as error:
            error_message = str(error)
        if not self._is_first_poll and _has_changed(path, file.fingerprint):
            return False
        # At start there are no earlier notes to train on, so a valid last row counts as the end.
        is_complete = file.reader.ends_in_line_break or (
            self._is_first_poll and bool(notes and notes.ends_in_note)
        )
        file.read_at = file.changed_at + UNTERMINATED_DEBOUNCE_SECONDS
        if not is_complete and now < file.read_at:
            return False
        previous_error, file.error = file.error, error_message
        if error_message:
            file.read_at = now + RETRY_SECONDS
            return error_message != previous_error
        file.read_at, file.notes, file.notes_modified_at_ns = None, notes, status.st_mtime_ns
        return True


def check_export_file(path: Path, labels: Sequence[str], note_format: NoteFormat) -> Notes:
    """Read one export as if it were alone in its directory."""
    if path.suffix.lower() == FHIR_SUFFIX:
        raise InputError(f"{path} has only a part of each visit; name its directory, or a CSV file")
    notes = NoteReader(path, labels, note_format).read_notes()
    problems = list(notes.problems)
    selection = _NoteSelection({path: notes}, bool(note_format.id_column), problems, problems)
    return replace(selection.concatenate_notes(), problems=problems)


def check_exports(directory: Path, labels: Sequence[str], note_format: NoteFormat) -> ExportSnapshot:
    """Read every export now, and raise InputError for the first that is invalid."""
    files, errors, sql_error = {}, [], ""
    if note_format.sql_url:
        sql = SqlSource(directory, labels, note_format)
        try:
            files[sql.path] = sql.reader.read_content(fetch_result(note_format))
        except InputError as error:
            errors.append(sql_error := str(error))
    statuses = {} if note_format.sql_url and not directory.exists() else list_exports(directory)
    unread_entries = _describe_unread_entries(directory)
    for path in sorted(statuses.keys() - files.keys()):
        try:
            if message := _describe_unsupported_file(path):
                errors.append(message)
            else:
                files[path] = _create_reader(path, labels, note_format).read_notes()
        except MissingHeaderError as error:
            # A text file or workbook without the columns may be something else, so it stops nothing.
            if path.suffix.lower() in (".csv", ".tsv"):
                raise
            errors.append(str(error))
        except InputError as error:
            # An NDJSON file may be something else too.
            if path.suffix.lower() != FHIR_SUFFIX:
                raise
            errors += [str(error)] * (str(error) not in errors)
    if all(map(_is_test_file, files)):
        message = (
            f"{directory} has no train.csv, and no other .csv, .tsv, .txt or .xlsx file of training notes"
        )
        raise InputError(". ".join([message, *errors, *unread_entries]))
    modified_times = {
        path: statuses[path].st_mtime_ns if path in statuses else time.time_ns() for path in files
    }
    tables = _create_encounter_tables(directory, labels, note_format)
    snapshot = _build_snapshot(files, modified_times, note_format, tables, errors, unread_entries)
    if snapshot.train.skipped_row_count and not snapshot.train.texts:
        raise InputError(
            f"{directory}: none of the {snapshot.train.skipped_row_count} training rows has both text in "
            f"column {note_format.text_columns[0]!r} and a label in column {note_format.label_column!r}"
        )
    return replace(snapshot, sql_error=sql_error)
