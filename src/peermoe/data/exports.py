"""Follows a clinic's export directory, so that new and changed files are used without a restart."""

import math
import os
import re
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from itertools import permutations
from pathlib import Path
from typing import Literal, NamedTuple

from peermoe.config import NoteFormat
from peermoe.data.chronology import find_latest_day
from peermoe.data.fhir.encounters import EncounterTable
from peermoe.data.fhir.reader import FHIR_SUFFIX, ResourceFile, ResourceReader
from peermoe.data.file_order import FileOrder
from peermoe.data.notes import NoteReader, Notes
from peermoe.data.selection import NoteSelection
from peermoe.data.sql import SqlSource, fetch_result
from peermoe.data.table import MissingHeaderError
from peermoe.data.workbook import WORKBOOK_SUFFIXES
from peermoe.errors import InputError, convert_input_errors
from peermoe.progress import ProgressCallback, ignore_progress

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
    # The last valid notes, and when they were written in nanoseconds.
    export: tuple[Notes, int] | None = None
    error: str | None = None
    # Whether it may be something else than an export.
    is_other: bool = False


class _Listing(NamedTuple):
    statuses: dict[Path, os.stat_result]
    # A message for each subdirectory, and for each other file.
    unread_entries: list[str]
    link_inodes: LinkInodes
    inode: int | None = None
    error: str = ""


def _list_directory(directory: Path) -> _Listing:
    listing = _Listing({}, [], {}, _read_inode(directory))
    try:
        for entry in sorted(os.scandir(directory), key=lambda entry: entry.name):
            if _IGNORED_NAME_PATTERN.match(entry.name):
                continue
            path, is_export = (
                directory / entry.name,
                entry.name.lower().endswith(_EXPORT_SUFFIXES + _UNSUPPORTED_SUFFIXES),
            )
            if is_export and entry.is_symlink() and not _is_test_file(path):
                listing.link_inodes[os.fsencode(entry.name)] = _read_inode(
                    Path(os.path.realpath(entry)).parent
                )
            if is_export and entry.is_file():
                listing.statuses[path] = entry.stat()
            else:
                listing.unread_entries.append(
                    f"{path} is not read; expected .csv, .tsv, .txt, .xlsx or .ndjson files in {directory}"
                )
    except OSError as error:
        return listing._replace(error=f"cannot read export directory {directory}: {error.strerror}")
    return listing


def list_exports(directory: Path) -> dict[Path, os.stat_result]:
    if (listing := _list_directory(directory)).error:
        raise InputError(listing.error)
    return listing.statuses


def _read_inode(path: Path) -> int | None:
    with suppress(OSError):
        return path.stat().st_ino
    return None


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


def _may_be_other_file(path: Path, error: InputError) -> bool:
    """An NDJSON file, or a text file or workbook without the columns, may be no export."""
    suffix = path.suffix.lower()
    return suffix == FHIR_SUFFIX or (isinstance(error, MissingHeaderError) and suffix not in (".csv", ".tsv"))


def _describe_unsupported_file(path: Path) -> str | None:
    if path.suffix.lower() not in _UNSUPPORTED_SUFFIXES:
        return None
    return f"{path} is not read, because {path.suffix} is not supported; save it as .csv or .xlsx, or move it"


class _ExportReader:
    """Creates the files' readers, and combines their notes."""

    def __init__(
        self,
        directory: Path,
        labels: Sequence[str],
        note_format: NoteFormat,
        sql_directory: Path | None = None,
    ) -> None:
        self._labels, self._note_format = labels, note_format
        self.sql = SqlSource(directory, labels, note_format, sql_directory)
        # One for the training files, and one for the test files.
        self._tables = [
            EncounterTable(directory / f"{name}{FHIR_SUFFIX}", labels, note_format)
            for name in ("*", "*test*")
        ]

    def create_reader(self, path: Path) -> NoteReader | ResourceReader:
        if path.suffix.lower() == FHIR_SUFFIX:
            return ResourceReader(path, self._note_format)
        return self.sql.readers.get(path) or NoteReader(path, self._labels, self._note_format)

    def build_snapshot(
        self,
        exports: Mapping[Path, tuple[Notes, int]],
        errors: list[str],
        unread_entries: Sequence[str],
        on_progress: ProgressCallback = ignore_progress,
    ) -> ExportSnapshot:
        """`exports` has each file's notes, and when they were written in nanoseconds."""
        notices, is_id_declared = list(unread_entries), bool(self._note_format.id_column)
        order = FileOrder(
            {path: written_at for path, (_, written_at) in exports.items()},
            {path: find_latest_day(notes.timestamps) for path, (notes, _) in exports.items()},
        )
        paths = list(order.paths)
        files = {path: exports[path][0] for path in paths}
        for path in files.keys() & self.sql.readers.keys():
            files[path] = replace(files[path], has_row_order=self.sql.has_row_order)
        visit_ids = [file.visit_ids for file in files.values()]
        for table in self._tables:
            parts = {
                path: file
                for path, file in files.items()
                if isinstance(file, ResourceFile) and _is_test_file(path) == _is_test_file(table.path)
            }
            table.update_notes(parts, order, on_progress)
            if parts:
                paths[paths.index(list(parts)[-1])] = table.path
                paths = [path for path in paths if path not in parts]
                files[table.path] = replace(table.match_visits(visit_ids), file_ranks=table.rank_notes(order))
                errors, notices = errors + table.errors, notices + table.notices
        errors = errors + [problem for path in sorted(paths) for problem in files[path].problems]
        test_files = {path: files[path] for path in paths if _is_test_file(path)}
        train_files = {path: files[path] for path in paths if path not in test_files}
        train = NoteSelection(train_files, is_id_declared, errors, notices, order)
        if not test_files:
            return ExportSnapshot(train.concatenate_notes(), None, errors, notices)
        test = NoteSelection(test_files, is_id_declared, [], notices, order)
        train.remove_test_notes(test)
        return ExportSnapshot(train.concatenate_notes(), test.concatenate_notes(), errors, notices)


class ExportDirectory:
    def __init__(
        self,
        directory: Path,
        labels: Sequence[str],
        note_format: NoteFormat,
        clock: Callable[[], float] = time.time,
        sql_directory: Path | None = None,
    ) -> None:
        """`sql_directory` has the result of `sql_query` while `directory` cannot. Only it is ever created."""
        self._directory, self._clock = directory, clock
        self._reader = _ExportReader(directory, labels, note_format, sql_directory)
        self._has_sql = bool(note_format.sql_url)
        # Of the directory when it last had other exports than the result of `sql_query`.
        self._inode: int | None = None
        self._snapshot = ExportSnapshot(Notes([], []), None, [])
        self._files: dict[Path, _ExportFile] = {}
        self._is_first_poll = True
        # Whether the last poll has only listed the files.
        self.is_idle = False
        # As of the last poll.
        self._fingerprint: object = None
        self._listing, self._sql_error = _Listing({}, [], {}), ""

    def poll_notes(self, on_progress: ProgressCallback = ignore_progress) -> ExportSnapshot | None:
        """Return all notes if anything changed since the last call. No export makes this raise."""
        previous = self._snapshot
        try:
            with convert_input_errors(self._directory):
                snapshot = self._poll_changes(on_progress)
        except InputError as error:
            failure = replace(previous, errors=[str(error)], problem="unreadable")
            snapshot = None if previous.errors == failure.errors else failure
        self._snapshot = snapshot or previous
        return snapshot

    def get_read_delay_s(self) -> float:
        """Return the time until a changed file is due. After a longer wait, it may have changed again."""
        times = (file.read_at for file in self._files.values() if file.read_at is not None)
        return math.inf if self._listing.error else min(times, default=math.inf) - self._clock()

    def _list_exports(self) -> _Listing:
        listing, sql = _list_directory(self._directory), self._reader.sql
        if not self._has_sql or listing.error:
            return listing
        if listing.statuses.keys() - {sql.path}:
            self._inode = listing.inode
        elif self._inode not in (None, listing.inode):
            # The result of the query must not hide that the other notes are gone.
            return listing._replace(
                error=f"export directory {self._directory} has been replaced by one without exports; mount "
                "it again, or restart the clinic"
            )
        with suppress(FileNotFoundError):
            status = sql.state_path.stat()
            listing.statuses.pop(sql.path, None)
            listing.statuses[sql.state_path] = status
        return listing

    def _poll_changes(self, on_progress: ProgressCallback) -> ExportSnapshot | None:
        sql = self._reader.sql
        has_written = sql.update_file(self._clock(), on_progress, lambda: not self._list_exports().error)
        previous, self._fingerprint, now = None if has_written else self._fingerprint, None, self._clock()
        fingerprint = _fingerprint_directory(self._directory)
        is_due = any(file.read_at is not None and now >= file.read_at for file in self._files.values())
        is_due |= self._reader.sql.error != self._sql_error
        self.is_idle = bool(fingerprint and fingerprint == previous and not (is_due or self._listing.error))
        snapshot = (
            None if self.is_idle or not self._read_changes(on_progress) else self._build_snapshot(on_progress)
        )
        self._fingerprint = fingerprint
        return snapshot

    def _read_changes(self, on_progress: ProgressCallback) -> bool:
        """Return whether the snapshot has changed."""
        # The links are listed before the files are read, because their share can vanish during a long read.
        previous, listing = self._listing, self._list_exports()
        has_changed = not listing.error and self._update_files(listing.statuses, on_progress)
        has_changed |= self._is_first_poll or listing.error != previous.error
        has_changed |= self._reader.sql.error != self._sql_error
        has_changed |= not self._files and listing.inode != previous.inode
        has_changed |= listing.link_inodes != previous.link_inodes and all(map(_is_test_file, self._files))
        self._is_first_poll, self._listing, self._sql_error = False, listing, self._reader.sql.error
        return has_changed or not set(previous.unread_entries).issuperset(listing.unread_entries)

    def _build_snapshot(self, on_progress: ProgressCallback) -> ExportSnapshot:
        files, listing = self._files, self._listing
        errors = list(
            filter(None, [self._sql_error, listing.error, *(file.error for file in files.values())])
        )
        exports = {path: file.export for path, file in files.items() if file.export}
        snapshot = self._reader.build_snapshot(exports, errors, listing.unread_entries, on_progress)
        unread_tests = [
            p
            for p, file in files.items()
            if _is_test_file(p) and file.size and not (file.export or file.is_other)
        ]
        # Notes that are in use stay so.
        if unread_tests and not self._snapshot.train.texts:
            message = f"no note is trained on until {unread_tests[0]} is read, because it may have its visit"
            snapshot = replace(snapshot, train=Notes([], []), errors=[*snapshot.errors, message])
        return replace(
            snapshot,
            problem=self._classify_problem(snapshot),
            sql_error=self._sql_error,
            modified_at=max((file.modified_at for file in files.values()), default=None),
            directory_inode=listing.inode,
            link_inodes=listing.link_inodes,
            dangling_link_inodes={
                name: inode
                for name, inode in listing.link_inodes.items()
                if self._directory / os.fsdecode(name) not in files
            },
        )

    def _classify_problem(self, snapshot: ExportSnapshot) -> ExportProblem | None:
        failed_files = [file for file in self._files.values() if file.error]
        if self._listing.error or all(map(_is_test_file, self._files)):
            return "missing"
        if self._sql_error or any(file.size for file in failed_files):
            return "unreadable"
        if failed_files or not snapshot.train.texts:
            return "empty"
        return "invalid_rows" if snapshot.errors else None

    def _update_files(self, statuses: Mapping[Path, os.stat_result], on_progress: ProgressCallback) -> bool:
        has_changed, now = bool(self._files.keys() - statuses.keys()), self._clock()
        # The result of `sql_query` keeps its notes when it moves to the other directory.
        sql = self._reader.sql
        for source, target in permutations(sql.readers, 2):
            if source in self._files and target in statuses and target not in self._files:
                self._files[target] = replace(self._files[source], reader=sql.readers[target])
        self._files = {
            path: self._files.get(path) or _ExportFile(self._reader.create_reader(path)) for path in statuses
        }
        for path, file in self._files.items():
            status = statuses[path]
            if (fingerprint := _get_fingerprint(status)) != file.fingerprint:
                # A file server's clock may differ from this machine's, so it counts only at the first poll.
                file.fingerprint, file.modified_at = fingerprint, min(status.st_mtime, now)
                file.changed_at = file.modified_at if self._is_first_poll else now
                file.size = status.st_size
                is_whole = self._is_first_poll or (self._has_sql and path in sql.readers)
                file.read_at = now if is_whole else file.changed_at + DEBOUNCE_SECONDS
            if file.read_at is not None and now >= file.read_at:
                has_changed |= self._read_file(path, file, status, now, on_progress)
        return has_changed

    def _read_file(
        self, path: Path, file: _ExportFile, status: os.stat_result, now: float, on_progress: ProgressCallback
    ) -> bool:
        """Return whether the notes or the error changed. A file that appears half-written changes neither."""
        if error_message := _describe_unsupported_file(path):
            file.read_at, file.error, file.is_other = None, error_message, True
            return True
        notes = None
        try:
            with convert_input_errors(path):
                notes = file.reader.read_notes(on_progress)
        except InputError as error:
            error_message, file.is_other = str(error), _may_be_other_file(path, error)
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
        if notes is None:
            file.read_at = now + RETRY_SECONDS
            return error_message != previous_error
        file.read_at, file.export = None, (notes, status.st_mtime_ns)
        return True


def check_export_file(path: Path, labels: Sequence[str], note_format: NoteFormat) -> Notes:
    """Read one export as if it were alone in its directory."""
    if path.suffix.lower() == FHIR_SUFFIX:
        raise InputError(f"{path} has only a part of each visit; name its directory, or a CSV file")
    with convert_input_errors(path):
        notes = NoteReader(path, labels, note_format).read_notes()
    problems = list(notes.problems)
    selection = NoteSelection({path: notes}, bool(note_format.id_column), problems, problems)
    return replace(selection.concatenate_notes(), problems=problems)


def check_exports(directory: Path, labels: Sequence[str], note_format: NoteFormat) -> ExportSnapshot:
    """Read every export now, and raise InputError for the first that is invalid."""
    reader, listing = _ExportReader(directory, labels, note_format), _list_directory(directory)
    if listing.error and not (note_format.sql_url and not directory.exists()):
        raise InputError(listing.error)
    exports, errors, sql_error = dict[Path, tuple[Notes, int]](), [], ""
    if note_format.sql_url:
        status = listing.statuses.get(reader.sql.path)
        try:
            with convert_input_errors("the result of sql_query"):
                notes = reader.sql.readers[reader.sql.path].read_content(fetch_result(note_format).content)
            exports[reader.sql.path] = notes, status.st_mtime_ns if status else time.time_ns()
        except InputError as error:
            errors.append(sql_error := str(error))
    for path in sorted(listing.statuses.keys() - exports.keys()):
        try:
            if message := _describe_unsupported_file(path):
                errors.append(message)
            else:
                with convert_input_errors(path):
                    notes = reader.create_reader(path).read_notes()
                exports[path] = notes, listing.statuses[path].st_mtime_ns
        except InputError as error:
            if not _may_be_other_file(path, error):
                raise
            errors += [str(error)] * (str(error) not in errors)
    if all(map(_is_test_file, exports)):
        message = (
            f"{directory} has no train.csv, and no other .csv, .tsv, .txt or .xlsx file of training notes"
        )
        raise InputError(". ".join([message, *errors, *listing.unread_entries]))
    with convert_input_errors(directory):
        snapshot = reader.build_snapshot(exports, errors, listing.unread_entries)
    if snapshot.train.skipped_row_count and not snapshot.train.texts:
        message = (
            f"{directory}: none of the {snapshot.train.skipped_row_count} training rows has both text in "
            f"column {note_format.text_columns[0]!r} and a label in column {note_format.label_column!r}"
        )
        raise InputError(". ".join([message, *snapshot.errors]))
    return replace(snapshot, sql_error=sql_error)
