"""Opens a node's SQLite databases."""

import logging
import os
import sqlite3
import time
from collections.abc import Callable, Sequence
from contextlib import closing
from pathlib import Path

from peermoe.errors import InputError
from peermoe.storage.files import sync_directory

logger = logging.getLogger(__name__)

# One SQL script, or one for each format version: a database of version N runs those after the first N.
Schema = str | Sequence[str]

# Raises sqlite3.DatabaseError if the content is damaged.
ContentCheck = Callable[[sqlite3.Connection], None]

# The sqlite3 module raises the last two for a damaged schema or length.
DATABASE_ERRORS = (sqlite3.DatabaseError, UnicodeDecodeError, MemoryError)
# A valid statement fails with the first if the schema is damaged.
_CORRUPTION_CODES = (sqlite3.SQLITE_ERROR, sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_SHORT_READ)
_WRITE_FAILURE_CODES = (
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR_WRITE,
    sqlite3.SQLITE_IOERR_SHMOPEN,
    sqlite3.SQLITE_IOERR_SHMSIZE,
)
# The databases that this process has opened on a full disk. An ordinary connection would release their lock.
_exclusive_paths: set[Path] = set()


class DatabaseFiles:
    """Detects that another program has removed, replaced or overwritten the files of an open database.

    SQLite itself keeps committing to an unlinked file, and mixes its cached pages with overwritten ones.
    """

    def __init__(self, path: Path) -> None:
        self._paths = (path, path.with_name(f"{path.name}-wal"))
        self._stamps = self._read_stamps()

    def has_changed(self) -> bool:
        return self._read_stamps() != self._stamps

    def accept_writes(self) -> None:
        """Call after each own transaction, also a failed one. A replaced file stays a change."""
        stamps = self._read_stamps()
        if [stamp[:1] for stamp in stamps] == [stamp[:1] for stamp in self._stamps]:
            self._stamps = stamps

    def _read_stamps(self) -> list[tuple[int, ...]]:
        stamps: list[tuple[int, ...]] = []
        for path in self._paths:
            try:
                status = path.stat()
                stamps.append((status.st_ino, status.st_size, status.st_mtime_ns))
            except OSError:
                stamps.append(())
        return stamps


def check_integrity(database: sqlite3.Connection) -> None:
    """Unlike the quick check, the full one finds a damaged key, whose row no statement could delete."""
    if database.execute("PRAGMA integrity_check(1)").fetchone() != ("ok",):
        raise sqlite3.DatabaseError("the integrity check failed")


def is_corruption(error: Exception, path: Path) -> bool:
    """Tell a damaged file from a lack of memory or a failing write. `error` is one of `DATABASE_ERRORS`."""
    if isinstance(error, MemoryError):
        # The integrity check needs little memory, unless a length in the file is damaged.
        try:
            with closing(sqlite3.connect(path)) as database:
                check_integrity(database)
            return False
        except DATABASE_ERRORS as check_error:
            error = check_error
    # A SQLite library that is too old for a statement says nothing about the file.
    if str(error).startswith("near "):
        return False
    return (
        not isinstance(error, sqlite3.OperationalError)
        or getattr(error, "sqlite_errorcode", None) in _CORRUPTION_CODES
        # The sqlite3 module raises this one itself, without a code.
        or str(error).startswith("Could not decode to UTF-8")
    )


def rename_corrupt_database(path: Path, error: Exception) -> None:
    """Close every connection to `path` first."""
    logger.error("%s is corrupt (%s); it is renamed and rebuilt from other nodes", path, error)
    for file in sorted(path.parent.glob(f"{path.name}*")):
        file.rename(file.with_name(f"corrupt-{time.time():.0f}-{file.name}"))


def open_database(
    path: Path, schema: Schema, *, is_durable: bool, check: ContentCheck | None = None
) -> sqlite3.Connection:
    """Open or create a database. With `is_durable`, a commit returns only after an fsync.

    Every database is a replica, so a corrupt one is set aside and the node catches up as from an empty disk.
    """
    try:
        return _connect_database(path, schema, is_durable, check)
    except DATABASE_ERRORS as error:
        if not is_corruption(error, path):
            raise InputError(f"cannot open {path}: {error}") from error
        rename_corrupt_database(path, error)
        return _connect_database(path, schema, is_durable, check)


def prepare_database(
    database: sqlite3.Connection, path: Path, schema: Schema, is_durable: bool, check: ContentCheck | None
) -> bool:
    """Create or migrate the schema, and check the content. Return whether the database is new."""
    (version,) = database.execute("PRAGMA user_version").fetchone()
    scripts = [schema] if isinstance(schema, str) else schema
    if not 0 <= version <= len(scripts):
        raise InputError(f"{path} has format version {version}; this release reads {len(scripts)}")
    database.execute(f"PRAGMA synchronous = {'FULL' if is_durable else 'NORMAL'}")
    database.execute("PRAGMA journal_mode = WAL")
    database.execute("PRAGMA cache_size = -256")
    # This reads the whole file, so a database that grows with history has a check of its own.
    if (
        version
        and is_durable
        and not check
        and database.execute("PRAGMA quick_check(1)").fetchone() != ("ok",)
    ):
        raise sqlite3.DatabaseError("the integrity check failed")
    if remaining := "; ".join(scripts[version:]):
        database.executescript(f"BEGIN; {remaining}; PRAGMA user_version = {len(scripts)}; COMMIT")
    if version and is_durable:
        # A process that was killed before its fsync leaves a commit that is readable but not durable.
        try:
            database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        except sqlite3.OperationalError as error:
            if not _is_write_failure(error):
                raise
            with path.with_name(f"{path.name}-wal").open("rb") as log_file:
                os.fsync(log_file.fileno())
    if check:
        check(database)
    return bool(version == 0)


def _is_write_failure(error: BaseException) -> bool:
    return getattr(error, "sqlite_errorcode", None) in _WRITE_FAILURE_CODES


def _connect_database(
    path: Path, schema: Schema, is_durable: bool, check: ContentCheck | None
) -> sqlite3.Connection:
    # With this VFS, SQLite keeps its log's index in memory instead of a file, and locks other processes out.
    query = "?vfs=unix-excl" if path in _exclusive_paths else ""
    database = sqlite3.connect(path.absolute().as_uri() + query, check_same_thread=False, uri=True)
    try:
        if prepare_database(database, path, schema, is_durable, check):
            sync_directory(path.parent)
            sync_directory(path.parent.parent)
    except BaseException as error:
        database.close()
        if query or not _is_write_failure(error):
            raise
        _exclusive_paths.add(path)
        return _connect_database(path, schema, is_durable, check)
    return database
