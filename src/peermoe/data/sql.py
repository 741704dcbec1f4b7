"""Copies the result of `sql_query` to a CSV file, for the export reader. See journal/sql-source.md."""

import csv
import io
import os
import re
import socket
import sqlite3
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, InvalidStateError
from contextlib import ExitStack, suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any, Final, NamedTuple

from peermoe.config import NoteFormat
from peermoe.data.notes import NoteReader
from peermoe.errors import InputError, convert_input_errors
from peermoe.progress import ProgressCallback, ignore_progress
from peermoe.storage.files import replace_file
from peermoe.text import normalise_text

_MIN_INTERVAL_S, _MAX_INTERVAL_S = 5.0, 600.0
# The share of the time in which the query loads the database.
_DUTY_CYCLE: Final = 0.02
_BATCH_ROW_COUNT: Final = 2000
_MAX_RESULT_BYTES: Final = 512 << 20
_READ_ONLY: Final = "SET TRANSACTION READ ONLY"
# By dialect. SQL Server has no read-only transaction, and relies on the rollback.
_SESSION_STATEMENTS: Final[dict[str, list[str]]] = {
    "postgresql": [
        _READ_ONLY,
        "SET LOCAL lock_timeout = '10s'",
        "SET LOCAL statement_timeout = '10min'",
        "SET LOCAL DateStyle = ISO",
    ],
    "sqlite": ["PRAGMA query_only = ON"],
    "mssql": [],
}
_POSTGRESQL_OPTIONS: Final = {"connect_timeout": "10", "keepalives_idle": "30", "keepalives_interval": "5"}
# A `SQL_ASCII` database would otherwise return bytes.
_POSTGRESQL_OPTIONS["client_encoding"] = "utf8"
_QUERY_TIMEOUT_S = 900.0
# Its callback must not sleep, because the query holds read locks.
QUERY_ACTIVITY: Final = "running sql_query"
# An error of a running query may quote any value. So only these words are shown, and those of the query.
_ERROR_WORDS: Final = (
    "a ambiguous an array at attempt be binary by canceling cannot cast closed column commands connection "
    "database denied does due error execute exist failed for function in incomplete input insert into "
    "invalid is it lock locked malformed multiple must near no not of only operator or permission "
    "prepared read readonly reference relation schema server statement such syntax table the timeout to "
    "transaction type unexpectedly unknown view write "
)


class QueryResult(NamedTuple):
    # The rows as CSV.
    content: bytes
    # Without the driver's import and the connection, which can take seconds on a busy machine.
    duration_s: float


def _prepare_postgresql(stack: ExitStack, connection: Any, _: object) -> None:
    """Ends `connection` after the timeout, because a frozen server enforces none of its own."""
    from psycopg.types.string import TextLoader

    # Python's types have no `infinity`, and count an interval's years as days.
    for type_name in ("date", "timestamp", "timestamptz", "interval"):
        connection.adapters.register_loader(type_name, TextLoader)
    duplicate = stack.enter_context(socket.socket(fileno=os.dup(connection.fileno())))
    _start_timer(stack, partial(duplicate.shutdown, socket.SHUT_RDWR))


def _start_timer(stack: ExitStack, end_query: Callable[[], None]) -> None:
    timer = threading.Timer(_QUERY_TIMEOUT_S, end_query)
    timer.daemon = True
    timer.start()
    stack.callback(timer.cancel)


def _redact_message(message: str, query: str) -> str:
    words = set(re.findall(r"\w+", _ERROR_WORDS + query.lower()))
    redacted = re.sub(r"\w+", lambda match: match[0] if match[0].lower() in words else "*", message)
    return re.sub(r"\*(?:\W*\*)*", "...", redacted)


def _join_lines(value: object) -> object:
    """The reader could take a note's lines for separate rows."""
    return normalise_text(value) if isinstance(value, str) and ("\n" in value or "\r" in value) else value


def fetch_result(note_format: NoteFormat, on_progress: ProgressCallback = ignore_progress) -> QueryResult:
    """Run `sql_query`. Raises InputError, which quotes neither the password nor a value."""
    result = Future[QueryResult]()

    def report_progress(activity: str, completed_count: int, total_count: int) -> None:
        if result.cancelled():
            raise TimeoutError
        on_progress(activity, completed_count, total_count)

    def run_query() -> None:
        with suppress(InvalidStateError):
            try:
                result.set_result(_run_query(note_format, report_progress))
            except Exception as error:
                result.set_exception(error)

    # Not every driver has a timeout, and an executor's thread would block the process's exit.
    threading.Thread(target=run_query, name="sql", daemon=True).start()
    try:
        return result.result(_QUERY_TIMEOUT_S)
    except TimeoutError:
        result.cancel()
        raise InputError(f"sql_query failed: no result within {_QUERY_TIMEOUT_S:g} s") from None


def _run_query(note_format: NoteFormat, on_progress: ProgressCallback) -> QueryResult:
    try:
        import sqlalchemy
    except ImportError:
        raise InputError("sql_url needs the extra `sql`; run pip install 'peermoe[sql]'") from None
    url, url_text = None, note_format.sql_url or ""
    with suppress(sqlalchemy.exc.ArgumentError, ValueError):
        url = sqlalchemy.make_url(url_text)
    # After an unescaped @, the rest of the password would be reported as a host.
    if url is None or url_text.count("@") > 1:
        raise InputError("sql_url is not DIALECT://USER:PASSWORD@HOST/DATABASE, with %40 for any other @")
    if url.drivername in ("postgres", "postgresql", "postgresql+psycopg"):
        url = url.set(drivername="postgresql+psycopg", query={**_POSTGRESQL_OPTIONS, **url.query})
    elif url.drivername == "sqlite" and "uri" not in url.query:
        # Otherwise a missing database would be created.
        url = url.set(database=Path(url.database or "").absolute().as_uri(), query={"mode": "ro", "uri": "1"})
    # The byte-order mark overrides the `encoding` of the other exports.
    output = io.TextIOWrapper(content := io.BytesIO(), "utf-8-sig", newline="")
    writer = csv.writer(output, quoting=csv.QUOTE_ALL)
    connected_at = None
    try:
        engine, stack = sqlalchemy.create_engine(url, poolclass=sqlalchemy.NullPool), ExitStack()
        if url.drivername == "postgresql+psycopg":
            sqlalchemy.event.listen(engine, "connect", partial(_prepare_postgresql, stack), insert=True)
        with stack, engine.connect() as connection:
            connected_at = time.monotonic()
            if isinstance(driver := connection.connection.driver_connection, sqlite3.Connection):
                _start_timer(stack, driver.interrupt)
            for statement in _SESSION_STATEMENTS.get(connection.dialect.name, [_READ_ONLY]):
                connection.exec_driver_sql(statement)
            connection.execution_options(no_parameters=True, yield_per=_BATCH_ROW_COUNT)
            with connection.exec_driver_sql(note_format.sql_query or "") as result:
                writer.writerow(result.keys())
                for rows in result.partitions(_BATCH_ROW_COUNT):
                    if {bytes, memoryview, list, dict}.intersection(map(type, chain.from_iterable(rows))):
                        raise InputError("a column is binary, an array or JSON; omit it, or cast it to text")
                    writer.writerows(map(_join_lines, row) for row in rows)
                    if content.tell() > _MAX_RESULT_BYTES:
                        raise InputError(f"the result exceeds {_MAX_RESULT_BYTES >> 20} MiB")
                    on_progress(QUERY_ACTIVITY, 0, 1)
    # Drivers also raise exceptions that SQLAlchemy does not wrap, such as ImportError.
    except Exception as error:
        cause = getattr(error, "orig", None) or error
        message = str(cause).partition("\n")[0]
        if connected_at is not None and not isinstance(error, InputError):
            message = f"{type(cause).__name__}: {_redact_message(message[:500], note_format.sql_query or '')}"
        for password in filter(None, (url.password, *url.normalized_query.get("password", ()))):
            message = message.replace(password, "***")
        raise InputError(f"sql_query failed: {message}") from None
    output.flush()
    return QueryResult(content.getvalue(), time.monotonic() - connected_at)


class SqlSource:
    def __init__(
        self,
        directory: Path,
        labels: Sequence[str],
        note_format: NoteFormat,
        state_directory: Path | None = None,
    ) -> None:
        # The result is at `state_path` only while `directory` is unavailable or read-only.
        self.path, self.state_path = (
            item / "sql_query.csv" for item in (directory, state_directory or directory)
        )
        # They also read the files, so that each new row is parsed once.
        self.readers = {path: NoteReader(path, labels, note_format) for path in (self.path, self.state_path)}
        # Of the last query.
        self.error = ""
        order = re.findall(r"(?is)\border\s+by\b(?!.*\border\s+by\b)(.*)", note_format.sql_query or "")
        self.has_row_order = not note_format.sql_query or bool(
            order and not re.search(r"(?i)\bdesc\b", order[0])
        )
        self._note_format = note_format
        self._due_at: float | None = None

    def update_file(
        self,
        now: float,
        on_progress: ProgressCallback,
        is_directory_available: Callable[[], bool] = lambda: True,
    ) -> bool:
        """Run the query if it is due, and return whether it was. Only a valid result replaces the file."""
        # A start reads the stored result first, so that it never waits for the database.
        is_due = not any(map(os.path.exists, self.readers)) if self._due_at is None else now >= self._due_at
        if not (is_due and self._note_format.sql_url):
            self._due_at = self._due_at or now
            return False
        started_at, query_s = time.monotonic(), 0.0
        try:
            with convert_input_errors("the result of sql_query"):
                content, query_s = fetch_result(self._note_format, on_progress)
                is_writable = is_directory_available() and os.access(self.path.parent, os.W_OK)
                self._store_result(self.path if is_writable else self.state_path, content, on_progress)
            self.error = ""
        except InputError as error:
            self.error = str(error)
        interval_s = min(max(query_s / _DUTY_CYCLE, _MIN_INTERVAL_S), _MAX_INTERVAL_S)
        self._due_at = now + time.monotonic() - started_at + interval_s
        return True

    def _store_result(self, path: Path, content: bytes, on_progress: ProgressCallback) -> None:
        if not _has_content(path, content):
            self.readers[path].read_content(content, on_progress)
            # A write that a crash has interrupted leaves notes that no later deletion would reach.
            with suppress(OSError):
                for temporary_file in path.parent.glob(f".{path.name}.*"):
                    temporary_file.unlink()
            replace_file(path, content)
        for other in self.readers.keys() - {path}:
            with suppress(OSError):
                other.unlink()


def _has_content(path: Path, content: bytes) -> bool:
    with suppress(OSError):
        return path.stat().st_size == len(content) and path.read_bytes() == content
    return False
