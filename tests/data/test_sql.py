"""The rows of a SQL query give the notes of the equivalent CSV file. The rows are synthetic."""

import itertools
import os
import signal
import time
from contextlib import ExitStack
from types import SimpleNamespace

import psycopg
import pytest
import sqlalchemy

from peermoe.clinic.ingestion import IngestionProgress
from peermoe.columns.declaration import parse_declaration
from peermoe.config import NoteFormat
from peermoe.data.exports import ExportDirectory, check_exports
from peermoe.data.notes import _NoteParser, parse_notes
from peermoe.data.schema import bind_columns
from peermoe.data.sql import SqlSource, fetch_result
from peermoe.errors import InputError
from tests.data.test_visits import LABELS
from tests.support.postgresql import INITDB, PASSWORD, execute_sql, run_postgresql

QUERY = "SELECT * FROM visits WHERE text NOT LIKE '%:draft%' ORDER BY visit_id;"


@pytest.fixture(scope="module")
def server_url():
    if not INITDB:
        pytest.skip("PostgreSQL is not installed")
    with run_postgresql() as url:
        yield url


@pytest.fixture
def url(server_url):
    execute_sql(server_url, "DROP TABLE IF EXISTS visits")
    execute_sql(server_url, "CREATE TABLE visits (visit_id int, text text, temp numeric, label int)")
    execute_sql(server_url, "INSERT INTO visits VALUES (1, 'cough', 38.50, 4), (2, 'chest pain', NULL, 2)")
    return server_url


class Follower:
    def __init__(self, directory, url, query=QUERY, sql_directory=None):
        self._now = time.time()
        note_format = NoteFormat(sql_url=url, sql_query=query)
        self._exports = ExportDirectory(directory, LABELS, note_format, lambda: self._now, sql_directory)

    def poll_notes(self):
        """Return the last snapshot of a query and of the read that follows it."""
        snapshots = []
        for _ in range(2):
            self._now += 1000
            snapshots.append(self._exports.poll_notes())
        return snapshots[1] or snapshots[0]


def test_rows_read_like_a_table(url, tmp_path):
    text = 'fi\u00e8vre, 2" cut,3\nrash,2'
    execute_sql(url, "INSERT INTO visits VALUES (3, :text, 37, 3), (4, 'limp', 37, NULL)", {"text": text})
    columns = list(map(parse_declaration, ["text:text", "temp:number"]))
    note_format = bind_columns(NoteFormat(encoding="cp1252", sql_url=url, sql_query=QUERY), columns)
    table = 'text,temp,label\ncough,38.50,4\nchest pain,,2\n"fi\u00e8vre, 2"" cut,3\nrash,2",37,3\nlimp,37,\n'
    expected = parse_notes(tmp_path / "train.csv", table, LABELS, note_format)
    assert len(expected.texts) == 3
    assert check_exports(tmp_path / "sql", LABELS, note_format).train == expected
    for _ in ("queried", "stored"):
        assert ExportDirectory(tmp_path / "sql", LABELS, note_format).poll_notes().train == expected


def test_insertions_corrections_and_deletions_apply(url, tmp_path, monkeypatch):
    follower, parsed_texts, add_text = Follower(tmp_path, url), [], _NoteParser.add_text
    assert list(follower.poll_notes().train.texts) == ["cough", "chest pain"]
    assert follower.poll_notes() is None
    monkeypatch.setattr(
        _NoteParser, "add_text", lambda s, t, **k: parsed_texts.append(t) or add_text(s, t, **k)
    )
    execute_sql(url, "INSERT INTO visits VALUES (3, 'rash', 37, 5)")
    assert list(follower.poll_notes().train.label_indices) == [3, 1, 4]
    assert "".join(parsed_texts) == '"3","rash","37","5"\r\n'
    (tmp_path / ".sql_query.csv.interrupted").write_text("cough")
    execute_sql(url, "UPDATE visits SET label = 1 WHERE visit_id = 2; DELETE FROM visits WHERE visit_id = 1")
    notes = follower.poll_notes().train
    assert (list(notes.texts), list(notes.label_indices)) == (["chest pain", "rash"], [0, 4])
    assert [b"cough" in path.read_bytes() for path in tmp_path.iterdir()] == [False]
    execute_sql(url, "DELETE FROM visits")
    assert not follower.poll_notes().train.texts


@pytest.mark.parametrize(
    ("query", "cause"),
    [
        ("SELECT * FROM visit", 'relation "visit" does not exist'),
        ("SELECT text FROM visits", "lacks the column 'label'"),
        ("SELECT text, 9 AS label FROM visits", "unknown label '9'"),
        ("SELECT text, text::int AS label FROM visits", "InvalidTextRepresentation"),
        ("SELECT text, label FROM visits WHERE to_tsquery(text || ' a') IS NULL", "SyntaxError"),
        ("SELECT text::regclass AS text, label FROM visits", 'relation "..." does not exist'),
        ("SELECT text::bytea, label FROM visits", "cast it to text"),
        ("SELECT * FROM visits FOR UPDATE", "read-only transaction"),
        ("DELETE FROM visits RETURNING *", "sql_query failed"),
        ("SELECT 1; COMMIT; DELETE FROM visits", "multiple commands"),
    ],
)
def test_bad_query_is_reported_and_a_restart_keeps_the_notes(url, tmp_path, query, cause):
    expected, content = Follower(tmp_path, url).poll_notes().train, (tmp_path / "sql_query.csv").read_bytes()
    for _ in range(2):
        snapshot = Follower(tmp_path, url, query).poll_notes()
        assert (snapshot.train, snapshot.problem) == (expected, "unreadable")
        assert cause in snapshot.sql_error and "cough" not in snapshot.sql_error
    assert fetch_result(NoteFormat(sql_url=url, sql_query=QUERY)).content == content


def test_infinite_dates_and_intervals_read_as_postgresql_prints_them(url):
    query = "SELECT 'infinity'::timestamp, '2026-01-02'::date, age('2026-01-02'::date, '1980-01-02')"
    content, _ = fetch_result(NoteFormat(sql_url=f"{url}?options=-cDateStyle%3DGerman", sql_query=query))
    assert content.splitlines()[1] == b'"infinity","2026-01-02","46 years"'


def test_database_without_an_encoding_is_read_as_utf8(url):
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE DATABASE legacy ENCODING 'SQL_ASCII' TEMPLATE template0")
    note_format = NoteFormat(sql_url=f"{url.rpartition('/')[0]}/legacy", sql_query="SELECT 'fi\u00e8vre'")
    assert "fi\u00e8vre".encode() in fetch_result(note_format).content


@pytest.mark.timeout(60)
def test_frozen_server_ends_the_query(url, monkeypatch):
    monkeypatch.setattr("peermoe.data.sql._QUERY_TIMEOUT_S", 2)
    note_format = NoteFormat(sql_url=url, sql_query="SELECT generate_series(1, 5000)")
    with psycopg.connect(url, autocommit=True) as connection, ExitStack() as stack:

        def pause_backend(*_):
            query = "SELECT pid FROM pg_stat_activity WHERE query LIKE 'FETCH%'"
            for (pid,) in connection.execute(query):
                os.kill(pid, signal.SIGSTOP)
                stack.callback(os.kill, pid, signal.SIGCONT)

        with pytest.raises(InputError, match="no result within 2 s"):
            fetch_result(note_format, pause_backend)


def test_error_ends_when_the_table_returns(url, tmp_path):
    expected = (follower := Follower(tmp_path, url)).poll_notes().train
    execute_sql(url, "ALTER TABLE visits RENAME TO moved")
    assert follower.poll_notes().sql_error
    execute_sql(url, "ALTER TABLE moved RENAME TO visits")
    snapshot = follower.poll_notes()
    assert (snapshot.train, snapshot.problem, snapshot.errors) == (expected, None, [])


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        (PASSWORD, "wrong-secret", "password authentication failed"),
        (PASSWORD, "a@secret", "%40"),
        ("://", ":", "DIALECT://"),
        ("postgresql", "unknown", "unknown"),
    ],
)
def test_bad_url_is_reported_without_its_password(url, old, new, cause):
    with pytest.raises(InputError, match=cause) as error:
        fetch_result(NoteFormat(sql_url=url.replace(old, new), sql_query=QUERY))
    assert "secret" not in str(error.value)


def test_sqlite_is_neither_created_nor_written(tmp_path):
    url = f"sqlite:///{tmp_path}/ehr 1.sqlite"
    with pytest.raises(InputError, match="unable to open"):
        fetch_result(NoteFormat(sql_url=url, sql_query=QUERY))
    assert not list(tmp_path.iterdir())
    execute_sql(url, "CREATE TABLE visits AS SELECT 1 AS visit_id, 'cough' AS text, 4 AS label")
    with pytest.raises(InputError, match="readonly"):
        fetch_result(NoteFormat(sql_url=url, sql_query="DROP TABLE visits"))
    assert list(Follower(tmp_path / "sql", url).poll_notes().train.texts) == ["cough"]


@pytest.mark.parametrize(("setup_s", "query_s", "due_s"), [(3, 0, 8), (3, 1, 54)])
def test_interval_follows_the_query_and_not_the_drivers_import(
    tmp_path, monkeypatch, setup_s, query_s, due_s
):
    url, create_engine, durations_s = f"sqlite:///{tmp_path}/ehr.sqlite", sqlalchemy.create_engine, []
    execute_sql(url, "CREATE TABLE visits AS SELECT 1 AS visit_id, 'cough' AS text, 4 AS label")

    def create_engine_slowly(*arguments, **keywords):
        durations_s.append(setup_s)
        return create_engine(*arguments, **keywords)

    def advance_clock(activity, *_):
        durations_s.append(query_s if activity == "running sql_query" else 0)

    monkeypatch.setattr("peermoe.data.sql.time", SimpleNamespace(monotonic=lambda: sum(durations_s)))
    monkeypatch.setattr(sqlalchemy, "create_engine", create_engine_slowly)
    source = SqlSource(tmp_path, LABELS, NoteFormat(sql_url=url, sql_query=QUERY))
    source.update_file(0, advance_clock)
    execute_sql(url, "DELETE FROM visits")
    source.update_file(due_s - 1, advance_clock)
    assert b"cough" in source.path.read_bytes()
    source.update_file(due_s, advance_clock)
    assert b"cough" not in source.path.read_bytes()


@pytest.fixture
def sqlite_url(tmp_path):
    url = f"sqlite:///{tmp_path}/ehr.sqlite"
    execute_sql(url, "CREATE TABLE visits AS SELECT 1 AS visit_id, 'cough' AS text, 4 AS label")
    (tmp_path / "exports").mkdir()
    (tmp_path / "exports" / "train.csv").write_text("text,label\nrash,5\n")
    return url


@pytest.mark.parametrize("has_mount_point", [False, True])
def test_result_does_not_hide_a_missing_export_directory(sqlite_url, tmp_path, has_mount_point):
    directory = tmp_path / "exports"
    follower = Follower(directory, sqlite_url, sql_directory=tmp_path / "sql")
    assert sorted(follower.poll_notes().train.texts) == ["cough", "rash"]
    directory.rename(tmp_path / "unmounted")
    if has_mount_point:
        directory.mkdir()
    execute_sql(sqlite_url, "UPDATE visits SET text = 'fall'")
    snapshot = follower.poll_notes()
    assert (sorted(snapshot.train.texts), snapshot.problem) == (["cough", "rash"], "missing")
    assert directory.exists() == has_mount_point and not list(directory.glob("*"))
    (tmp_path / "unmounted").rename(directory)
    snapshot = follower.poll_notes()
    assert (sorted(snapshot.train.texts), snapshot.problem) == (["fall", "rash"], None)
    assert not list((tmp_path / "sql").iterdir())


def test_result_of_a_read_only_export_directory_is_used_and_survives_a_restart(
    sqlite_url, tmp_path, monkeypatch
):
    # The user may be root, for whom permissions do not apply.
    monkeypatch.setattr("peermoe.data.sql.os.access", lambda *_: False)
    arguments = tmp_path / "exports", sqlite_url, QUERY, tmp_path / "sql"
    assert sorted((follower := Follower(*arguments)).poll_notes().train.texts) == ["cough", "rash"]
    execute_sql(sqlite_url, "UPDATE visits SET text = 'fall'")
    assert sorted(follower.poll_notes().train.texts) == ["fall", "rash"]
    (tmp_path / "ehr.sqlite").unlink()
    assert sorted(Follower(*arguments).poll_notes().train.texts) == ["fall", "rash"]
    assert [path.name for path in (tmp_path / "exports").iterdir()] == ["train.csv"]


def test_sqlite_error_quotes_no_value(sqlite_url):
    with pytest.raises(InputError, match="OperationalError") as error:
        fetch_result(NoteFormat(sql_url=sqlite_url, sql_query="SELECT json_extract('{}', text) FROM visits"))
    assert "cough" not in str(error.value)


@pytest.mark.timeout(60)
def test_endless_sqlite_query_ends_and_releases_its_lock(sqlite_url, monkeypatch):
    monkeypatch.setattr("peermoe.data.sql._QUERY_TIMEOUT_S", 1)
    query = "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM visits, r"
    with pytest.raises(InputError, match="no result within 1 s"):
        fetch_result(NoteFormat(sql_url=sqlite_url, sql_query=query))
    execute_sql(f"{sqlite_url}?timeout=50", "DELETE FROM visits")


def test_throttle_never_sleeps_while_a_query_holds_its_locks(sqlite_url, monkeypatch):
    progress, pauses = IngestionProgress(), []
    progress.is_throttled = lambda: True
    monkeypatch.setattr("peermoe.clinic.ingestion.time.sleep", pauses.append)
    fetch_result(NoteFormat(sql_url=sqlite_url, sql_query=QUERY), progress.report_progress)
    assert (progress.report_count, pauses) == (1, [])


def test_result_that_changes_at_every_poll_is_read(sqlite_url, tmp_path):
    times, note_format = itertools.count(0, 1000), NoteFormat(sql_url=sqlite_url, sql_query=QUERY)
    exports = ExportDirectory(tmp_path / "sql", LABELS, note_format, lambda: next(times))
    for text in ("rash", "fall", "burn"):
        execute_sql(sqlite_url, "UPDATE visits SET text = :text", {"text": text})
        assert list(exports.poll_notes().train.texts) == [text]
