"""A visit is trained once, with its newest label, and no file is skipped without a report."""

import os

import pytest

from peermoe.config import NoteFormat
from peermoe.data.exports import DEBOUNCE_SECONDS, ExportDirectory, check_export_file, check_exports
from peermoe.data.file_order import FileOrder

LABELS = "12345"


def write_exports(directory, column, files):
    """Each file is modified after the previous one."""
    for index, (name, rows) in enumerate(files.items()):
        (directory / name).write_text(f"{column},text,label\n" + rows.replace(";", "\n") + "\n")
        os.utime(directory / name, (index, index))


def list_visits(notes):
    return sorted((text, LABELS[index]) for text, index in zip(notes.texts, notes.label_indices, strict=True))


def read_visits(directory, column, files, id_column=None):
    write_exports(directory, column, files)
    snapshot = check_exports(directory, LABELS, NoteFormat(id_column=id_column))
    return list_visits(snapshot.train), snapshot


@pytest.mark.parametrize(
    ("column", "id_column"),
    [("visit_id", None), ("Encounter ID", None), ("stay_id", None), ("CSN", None), ("Fall-Nr", "fall nr")],
)
def test_newest_row_replaces_earlier_ones(tmp_path, column, id_column):
    files = {"train.csv": "001,chest pain,5;2,cough,4;2,cough,3", "corrections.csv": "1.0,chest pain. pale,1"}
    visits, snapshot = read_visits(tmp_path, column, files, id_column)
    assert visits == [("chest pain. pale", "1"), ("cough", "3")]
    assert snapshot.errors == []
    assert snapshot.notices == [
        f"{tmp_path}/train.csv: 2 of 3 notes are replaced by a newer row of the same visit"
    ]


@pytest.mark.parametrize("column", ["patient_id", "mrn", "subject_id", "id", "visit_number", "episode_id"])
def test_column_that_may_not_identify_a_visit_replaces_nothing(tmp_path, column):
    visits, _ = read_visits(tmp_path, column, {"train.csv": "17,chest pain,5;17,chest pain,1"})
    assert len(visits) == 2


@pytest.mark.parametrize("cell", ["", "NULL", "UNKNOWN", "0", "1.23E+15", "1234567890123450000"])
def test_cell_without_an_identifier_replaces_nothing(tmp_path, cell):
    visits, _ = read_visits(tmp_path, "visit_id", {"train.csv": f"{cell},cough,5;{cell},cough,4"})
    assert len(visits) == 2


def test_row_without_a_label_replaces_nothing(tmp_path):
    assert read_visits(tmp_path, "visit_id", {"a.csv": "7,cough,5", "b.csv": "7,cough,"})[0] == [
        ("cough", "5")
    ]


def test_first_row_of_a_newest_first_file_is_the_newest(tmp_path):
    rows = "7,2026-03-02,cough,2;8,2026-03-01,rash,4;7,2026-03-01,cough,5;6,2026-02-27,fall,3"
    write_exports(tmp_path, "visit_id,triage_time", {"train.csv": rows})
    notes = check_export_file(tmp_path / "train.csv", LABELS, NoteFormat())
    assert list_visits(notes) == [("cough", "2"), ("fall", "3"), ("rash", "4")]


@pytest.mark.parametrize(
    "names",
    [
        ["hour_9.csv", "hour_10.csv"],
        ["ed 31.01.2026.csv", "ed 01.02.2026.csv"],
        ["ed_Dec_2025.xlsx", "ed_Jan_2026.csv", "ed_Feb_2026.csv"],
        ["2026-03-01 23.csv", "2026-03-02 00.csv"],
    ],
)
def test_names_order_a_series_whatever_its_times(tmp_path, names):
    paths = [tmp_path / name for name in names]
    times = {path: -index for index, path in enumerate(paths)}
    corrections = tmp_path / "corrections.csv"
    assert FileOrder(times | {corrections: 1}).paths == [*paths, corrections]


@pytest.mark.parametrize(("id_column", "expected_count"), [(None, 6), ("visit_id", 3)])
def test_visits_that_each_export_numbers_anew_are_kept_and_reported(tmp_path, id_column, expected_count):
    files = {"march.csv": "1,cough,4;2,rash,5;3,fall,3", "april.csv": "1,burn,4;2,fever,3;3,stroke,1"}
    visits, snapshot = read_visits(tmp_path, "visit_id", files, id_column)
    assert len(visits) == expected_count
    assert ["'visit_id' has equal values" in notice for notice in snapshot.notices] == [not id_column]


def test_equal_notes_of_different_visits_are_no_copies(tmp_path):
    files = {"train.csv": "A,cough,4;B,rash,5", "train (1).csv": "C,cough,4;D,rash,5"}
    assert len(read_visits(tmp_path, "ticket", files, "ticket")[0]) == 4


def test_visit_of_a_test_file_is_not_trained_on(tmp_path):
    files = {"test.csv": "7,chest pain,1", "train.csv": "7,chest pain,5;8,cough,4"}
    visits, snapshot = read_visits(tmp_path, "visit_id", files)
    assert (visits, list_visits(snapshot.test)) == ([("cough", "4")], [("chest pain", "1")])


def test_file_without_the_declared_column_is_used_and_reported(tmp_path):
    visits, snapshot = read_visits(tmp_path, "room", {"train.csv": "7,cough,4"}, "ticket")
    assert visits == [("cough", "4")]
    assert "the header lacks id_column 'ticket'" in snapshot.errors[0]


@pytest.mark.parametrize(("row_count", "expected_count"), [(1, 2), (30, 30)])
def test_equal_files_of_two_dates_are_copies_only_if_they_are_long(tmp_path, row_count, expected_count):
    rows = ";".join(f"A,cough for {index} days,4" for index in range(row_count))
    visits, _ = read_visits(tmp_path, "room", {"ed_2027-01-09.csv": rows, "ed_2027-03-12.csv": rows})
    assert len(visits) == expected_count


def test_followed_directory_applies_a_correction_until_it_is_deleted(tmp_path):
    now = 1000.0
    exports = ExportDirectory(tmp_path, LABELS, NoteFormat(), lambda: now)
    write_exports(tmp_path, "visit_id", {"train.csv": "7,chest pain,5"})
    assert list_visits(exports.poll_notes().train) == [("chest pain", "5")]
    (tmp_path / "corrections.csv").write_text("visit_id,text,label\n7,chest pain,1\n")
    assert exports.poll_notes() is None
    now += DEBOUNCE_SECONDS
    assert list_visits(exports.poll_notes().train) == [("chest pain", "1")]
    (tmp_path / "corrections.csv").unlink()
    assert list_visits(exports.poll_notes().train) == [("chest pain", "5")]


def test_every_entry_that_is_not_read_is_reported(tmp_path):
    write_exports(tmp_path, "room", {"train.csv": "A,cough,4"})
    exports = ExportDirectory(tmp_path, LABELS, NoteFormat())
    exports.poll_notes()
    for name in ("notes.mdb", "export", "README.md", ".hidden", "next.csv.part"):
        (tmp_path / name).touch()
    (tmp_path / "archive").mkdir()
    (tmp_path / "link.csv").symlink_to("absent.csv")
    for snapshot in (exports.poll_notes(), check_exports(tmp_path, LABELS, NoteFormat())):
        names = [notice.split(" is not read")[0].removeprefix(f"{tmp_path}/") for notice in snapshot.notices]
        assert (names, snapshot.errors) == (["archive", "export", "link.csv", "notes.mdb"], [])
    assert exports.poll_notes() is None


def test_identifiers_that_differ_in_letter_case_are_two_visits(tmp_path):
    assert len(read_visits(tmp_path, "visit_id", {"train.csv": "aB3x,cough,5;Ab3X,cough,4"})[0]) == 2


def test_correction_that_is_appended_to_a_newest_first_file_is_the_newest(tmp_path):
    rows = "9,2026-03-03,rash,4;7,2026-03-02,cough,5;8,2026-03-01,fall,3;7,2026-03-02,cough,2"
    assert ("cough", "2") in read_visits(tmp_path, "visit_id,visit_date", {"train.csv": rows})[0]


def test_undeclared_identifier_of_two_dates_and_unrelated_notes_is_two_visits(tmp_path):
    files = {"a.csv": "7,2025-03-02,cough,5", "b.csv": "7,2026-03-02,fall,3"}
    assert len(read_visits(tmp_path, "visit_id,visit_date", files)[0]) == 2
