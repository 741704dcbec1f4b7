"""Copies the result of `sql_query` to a CSV file, for the export reader. See journal/sql-source.md."""

import csv
import io
import os
import socket
import threading
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any, Final, NamedTuple

from peermoe.config import NoteFormat
from peermoe.data.notes import NoteReader
from peermoe.errors import InputError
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
_POSTGRESQL_TIMEOUT_S = 900.0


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
    timer = threading.Timer(_POSTGRESQL_TIMEOUT_S, duplicate.shutdown, [socket.SHUT_RDWR])
    timer.daemon = True
    timer.start()
    stack.callback(timer.cancel)


def _join_lines(value: object) -> object:
    """The reader could take a note's lines for separate rows."""
    return normalise_text(value) if isinstance(value, str) and ("\n" in value or "\r" in value) else value


def fetch_result(note_format: NoteFormat, on_progress: ProgressCallback = ignore_progress) -> QueryResult:
    """Run `sql_query`. Raises InputError, which quotes neither the password nor a value."""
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
    started_at, is_postgresql = time.monotonic(), url.drivername == "postgresql+psycopg"
    try:
        engine, stack = sqlalchemy.create_engine(url, poolclass=sqlalchemy.NullPool), ExitStack()
        if is_postgresql:
            sqlalchemy.event.listen(engine, "connect", partial(_prepare_postgresql, stack), insert=True)
        with stack, engine.connect() as connection:
            connected_at = time.monotonic()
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
                    on_progress("running sql_query", 0, 1)
    # Drivers also raise exceptions that SQLAlchemy does not wrap, such as ImportError.
    except Exception as error:
        if is_postgresql and time.monotonic() - started_at >= _POSTGRESQL_TIMEOUT_S:
            raise InputError(f"sql_query failed: no result within {_POSTGRESQL_TIMEOUT_S:g} s") from None
        cause = getattr(error, "orig", None) or error
        # A failed conversion quotes the value.
        has_value = isinstance(error, sqlalchemy.exc.DataError) or "with text '" in str(cause)
        message = type(cause).__name__ if has_value else str(cause).partition("\n")[0]
        for password in filter(None, (url.password, *url.normalized_query.get("password", ()))):
            message = message.replace(password, "***")
        raise InputError(f"sql_query failed: {message}") from None
    output.flush()
    return QueryResult(content.getvalue(), time.monotonic() - connected_at)


class SqlSource:
    def __init__(self, directory: Path, labels: Sequence[str], note_format: NoteFormat) -> None:
        self.path = directory / "sql_query.csv"
        # It also reads the file, so that each new row is parsed once.
        self.reader = NoteReader(self.path, labels, note_format)
        # Of the last query.
        self.error = ""
        self._note_format = note_format
        self._due_at: float | None = None

    def update_file(self, now: float, on_progress: ProgressCallback) -> None:
        """Run the query if it is due. Only a result that `reader` accepts replaces the file."""
        # A start reads the stored result first, so that it never waits for the database.
        is_due = not os.path.exists(self.path) if self._due_at is None else now >= self._due_at
        if not (is_due and self._note_format.sql_url):
            self._due_at = self._due_at or now
            return
        started_at, query_s = time.monotonic(), 0.0
        try:
            content, query_s = fetch_result(self._note_format, on_progress)
            if not _has_content(self.path, content):
                self.reader.read_content(content, on_progress)
                # A write that a crash has interrupted leaves notes that no later deletion would reach.
                with suppress(OSError):
                    for temporary_file in self.path.parent.glob(f".{self.path.name}.*"):
                        temporary_file.unlink()
                replace_file(self.path, content)
            self.error = ""
        except InputError as error:
            self.error = str(error)
        interval_s = min(max(query_s / _DUTY_CYCLE, _MIN_INTERVAL_S), _MAX_INTERVAL_S)
        self._due_at = now + time.monotonic() - started_at + interval_s


def _has_content(path: Path, content: bytes) -> bool:
    with suppress(OSError):
        return path.stat().st_size == len(content) and path.read_bytes() == content
    return False
