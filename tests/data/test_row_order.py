"""A superseded label is never trained on silently, and a visit counts once in any format."""

import os
import random
import sqlite3
from contextlib import closing

import openpyxl
import pytest

from peermoe.config import NoteFormat
from peermoe.data.exports import check_exports
from tests.data.test_fhir import create_visit, write_resources
from tests.data.test_visits import LABELS, list_visits, read_visits

LAYOUTS = {
    "oldest first": lambda rows, corrections, _: rows + corrections,
    "late row": lambda rows, corrections, _: rows[1:] + corrections + rows[:1],
    "newest first": lambda rows, corrections, _: (rows + corrections)[::-1],
    "appended": lambda rows, corrections, _: rows[::-1] + corrections,
    "shuffled": lambda rows, corrections, generator: generator.sample(rows + corrections, 70),
}


def generate_rows(generator, day_count):
    """Return the rows of 60 visits, and the corrections of 10, as identifier, date, text, label, revision."""
    rows = [
        [
            f"V{i}",
            f"2026-03-{1 + bool(i) + i * day_count // 60:02}",
            f"cough {i}",
            generator.choice(LABELS),
            "1",
        ]
        for i in range(60)
    ]
    return rows, [[*row[:3], str(int(row[3]) % 5 + 1), "2"] for row in generator.sample(rows[10:50], 10)]


def list_current_visits(rows):
    return sorted({row[2]: row[3] for row in rows}.items())


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("day_count", [1, 20])
@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("revision_column", ["revision", "room"])
def test_newest_row_applies_or_its_file_is_reported(tmp_path, seed, day_count, layout, revision_column):
    rows, corrections = generate_rows(generator := random.Random(seed), day_count)
    lines = map(",".join, LAYOUTS[layout](rows, corrections, generator))
    (tmp_path / "a.csv").write_text(
        "\n".join([f"visit_id,visit_date,text,label,{revision_column}", *lines, ""])
    )
    snapshot = check_exports(tmp_path, LABELS, NoteFormat())
    is_determined = revision_column == "revision" or layout in ("oldest first", "late row")
    assert len(snapshot.train.texts) == 60
    if is_determined or (day_count > 1 and layout != "shuffled"):
        assert list_visits(snapshot.train) == list_current_visits(rows + corrections)
    if is_determined or day_count > 1:
        assert ["which row is the newest for 10 visits" in item for item in snapshot.errors] == [True] * (
            not is_determined
        )


@pytest.mark.parametrize(
    ("order", "is_reported"), [("ORDER BY rowid", False), ("ORDER BY rowid DESC", True), ("", True)]
)
def test_query_without_an_ascending_order_is_reported(tmp_path, order, is_reported):
    with closing(sqlite3.connect(tmp_path / "ehr.db")) as database, database:
        database.execute(
            "CREATE TABLE visits AS SELECT 7 visit_id, 'cough' text, 4 label UNION ALL SELECT 7, 'cough', 1"
        )
    note_format = NoteFormat(
        sql_url=f"sqlite:///{tmp_path}/ehr.db", sql_query=f"SELECT * FROM visits {order}"
    )
    snapshot = check_exports(tmp_path / "sql", LABELS, note_format)
    assert (list_visits(snapshot.train), bool(snapshot.errors)) == ([("cough", "1")], is_reported)


def test_series_whose_numbers_start_again_follows_its_times_and_visits(tmp_path):
    files = {"hour_23.csv": "7,2026-03-01,cough,4", "hour_00.csv": "7,2026-03-01,cough,1;8,2026-03-02,rash,5"}
    visits, snapshot = read_visits(tmp_path, "visit_id,visit_date", files)
    assert (visits, snapshot.errors) == ([("cough", "1"), ("rash", "5")], [])


@pytest.mark.parametrize(
    ("names", "difference_ns"), [(("hour_23", "hour_00"), 10**12), (("corrections", "train"), 10**6)]
)
@pytest.mark.parametrize("suffix", [".csv", ".ndjson"])
@pytest.mark.parametrize("second_label", [1, 4])
def test_files_of_unknown_order_are_reported_if_they_differ(
    tmp_path, names, difference_ns, suffix, second_label
):
    for index, (name, label) in enumerate(zip(names, (4, second_label), strict=True)):
        write_resources(path := tmp_path / f"{name}{suffix}", create_visit("7", "cough", label))
        if suffix == ".csv":
            path.write_text(f"visit_id,text,label\n7,cough,{label}\n")
        os.utime(path, ns=(0, index * difference_ns))
    errors = check_exports(tmp_path, LABELS, NoteFormat()).errors
    assert ["which is newer" in error for error in errors] == [True] * (second_label != 4)


@pytest.mark.parametrize("column", ["visit_id", "encounter_id", "CSN"])
@pytest.mark.parametrize("is_business_identifier", [False, True])
def test_visit_in_csv_and_fhir_counts_once(tmp_path, column, is_business_identifier):
    rows, corrections = generate_rows(generator := random.Random(1), 1)
    read_visits(tmp_path, column, {"train.csv": ";".join(f"{row[0]},{row[2]},{row[3]}" for row in rows)})
    repeated = {row[0]: row for row in generator.sample(rows, 20) + corrections}
    resources = [
        resource
        for name, (_, _, text, label, _) in repeated.items()
        for resource in create_visit(
            "x" * is_business_identifier + name, text, int(label), identifier=[{"value": name}]
        )
    ]
    write_resources(tmp_path / "all.ndjson", resources, modified_at=10)
    snapshot = check_exports(tmp_path, LABELS, NoteFormat())
    assert (list_visits(snapshot.train), snapshot.errors) == (list_current_visits(rows + corrections), [])


def test_equal_identifiers_of_two_systems_are_different_visits(tmp_path):
    read_visits(tmp_path, "visit_id", {"train.csv": "7,cough,4"})
    write_resources(tmp_path / "all.ndjson", create_visit("7", "ankle sprain", 3), modified_at=10)
    assert len(check_exports(tmp_path, LABELS, NoteFormat()).train.texts) == 2


def test_export_of_an_earlier_month_does_not_revert_a_later_months_correction(tmp_path):
    files = {"ed_2026-02.csv": "7,cough,5", "corrections.csv": "7,cough,1", "ed_2026-01.csv": "6,rash,4"}
    visits, snapshot = read_visits(tmp_path, "visit_id", files)
    assert (visits, snapshot.errors) == ([("cough", "1"), ("rash", "4")], [])


def test_workbook_keeps_identifiers_of_16_digits(tmp_path):
    workbook = openpyxl.Workbook()
    workbook.active.append(["visit_id", "text", "label"])
    for index in range(3):
        workbook.active.append([2026013100000001 + index, "cough", 4])
    workbook.save(tmp_path / "train.xlsx")
    assert len(check_exports(tmp_path, LABELS, NoteFormat(id_column="visit_id")).train.texts) == 3


def test_declared_identifiers_that_look_rounded_are_reported(tmp_path):
    _, snapshot = read_visits(tmp_path, "ticket", {"a.csv": "1767225600123000000,cough,4"}, "ticket")
    assert "look rounded" in snapshot.errors[0]
