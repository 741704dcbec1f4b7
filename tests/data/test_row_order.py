"""A superseded label is never trained on silently, and a visit counts once in any format."""

import os
import random
import sqlite3
from contextlib import closing
from datetime import datetime, timedelta

import openpyxl
import pytest

from peermoe.config import NoteFormat
from peermoe.data.exports import check_exports
from tests.data.test_fhir import create_visit, write_resources
from tests.data.test_visits import LABELS, list_visits, read_visits, write_exports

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
    assert visits == [("cough", "1"), ("rash", "5")]
    # A slow copy of a file of corrections and of its predecessor has the same times and visits.
    assert ["which is newer" in error for error in snapshot.errors] == [True]


def test_copied_series_follows_its_numbers(tmp_path):
    files = {"day_2.csv": "7,2026-03-01,cough,1", "day_1.csv": "7,2026-03-01,cough,4;8,2026-03-02,rash,5"}
    write_exports(tmp_path, "visit_id,visit_date", files)
    os.utime(tmp_path / "day_1.csv", ns=(0, 20_000_000))
    assert list_visits(check_exports(tmp_path, LABELS, NoteFormat()).train) == [("cough", "1"), ("rash", "5")]


@pytest.mark.parametrize(("changed_visit", "label"), [("8", "1"), ("7", "2")])
def test_fhir_increment_replaces_a_csv_row_only_of_its_own_visits(tmp_path, changed_visit, label):
    write_exports(tmp_path, "visit_id", {"corrections.csv": "7,cough,1"})
    os.utime(tmp_path / "corrections.csv", (10, 10))
    write_resources(tmp_path / "all_1.ndjson", create_visit("7", "cough", 5) + create_visit("8", "rash", 2))
    write_resources(tmp_path / "all_2.ndjson", create_visit(changed_visit, "", 2)[-1:], modified_at=20)
    snapshot = check_exports(tmp_path, LABELS, NoteFormat())
    assert (list_visits(snapshot.train), snapshot.errors) == ([("cough", label), ("rash", "2")], [])


@pytest.mark.parametrize(
    ("minutes", "is_oldest_first"),
    [
        ([10**6 if index == 5 else 600 * index for index in range(60)], True),
        ([10 * index + 25 * (index % 2) for index in range(60)], True),
        ([-index for index in range(60)], False),
        ([1440] + [0] * 59, False),
    ],
)
def test_outliers_among_the_dates_do_not_hide_the_direction(tmp_path, minutes, is_oldest_first):
    times = [datetime(2026, 3, 1, 12) + timedelta(minutes=item) for item in minutes]
    rows = [f"V{index},{time},cough {index},1" for index, time in enumerate(times)]
    files = {"a.csv": ";".join([*rows, f"V30,{times[30]},cough 30,5"])}
    visits, snapshot = read_visits(tmp_path, "visit_id,visit_date", files)
    assert bool(snapshot.errors) != is_oldest_first
    assert not is_oldest_first or ("cough 30", "5") in visits


@pytest.mark.parametrize(
    ("newer", "older", "other", "visit_date", "is_determined"),
    [
        ("1.0", "", "", "2026-03-01", True),
        ("2", "1", "draft", "2026-03-01", True),
        ("46100.5", "46100", "46101", "2026-03-01", True),
        ("04/03/2026 15:00", "04/03/2026 10:00", "", "2026-03-01", True),
        ("04/03/2026 10:00", "03/04/2026 10:00", "03/20/2026 10:00", "2026-03-01", True),
        ("03.04.2026 10:00", "04.03.2026 10:00", "", "20.02.2026", True),
        ("04/03/2026 10:00", "03/04/2026 10:00", "", "2026-03-01", False),
        ("1.10", "1.9", "1.0", "2026-03-01", False),
    ],
)
def test_revision_is_used_or_reported(tmp_path, newer, older, other, visit_date, is_determined):
    rows = f"7,{visit_date},{newer},cough,1;7,{visit_date},{older},cough,5;8,{visit_date},{other},rash,4"
    visits, snapshot = read_visits(tmp_path, "visit_id,visit_date,updated_at", {"a.csv": rows})
    assert ["a revision is unreadable" in error for error in snapshot.errors] == [True] * (not is_determined)
    assert not is_determined or visits == [("cough", "1"), ("rash", "4")]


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


@pytest.mark.parametrize("step", [1, -1])
def test_later_issued_label_of_one_clinical_time_applies(tmp_path, step):
    *resources, label = create_visit("7", "cough", 5)
    labels = [
        label | {"id": f"l{level}", "valueInteger": level, "issued": f"2026-03-01T{hour}:00:00Z"}
        for level, hour in ((5, 11), (2, 12))
    ]
    write_resources(tmp_path / "all.ndjson", resources + labels[::step])
    snapshot = check_exports(tmp_path, LABELS, NoteFormat())
    assert (list_visits(snapshot.train), snapshot.errors) == ([("cough", "2")], [])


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


@pytest.mark.parametrize("placeholder", ["0000-00-00 00:00:00", "NaT"])
def test_row_that_was_never_updated_precedes_its_correction(tmp_path, placeholder):
    rows = f"7,2026-01-05,{placeholder},cough,5;7,2026-01-05,2026-01-20 08:00:00,cough,1"
    visits, snapshot = read_visits(tmp_path, "visit_id,visit_date,updated_at", {"a.csv": rows})
    assert (visits, list(snapshot.errors)) == ([("cough", "1")], [])
