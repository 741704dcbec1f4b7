"""Ordinary files and records are read as their author meant them, or refused."""

import csv
import random
from pathlib import Path

import msgspec
import pytest

from peermoe.cli.predictor import Predictor
from peermoe.config import NoteFormat
from peermoe.data.exports import check_exports
from peermoe.data.schema import join_records
from peermoe.data.table import TableParser, iterate_rows
from peermoe.errors import InputError

COMPLAINTS = ["chest pain", "headache", "cough", "rash", "fall", "fever"]


def read_values(content, *columns):
    return [values for _, values in iterate_rows(Path("today.csv"), content, columns)]


def read_exports(directory, header, files):
    for name, rows in files.items():
        with (directory / name).open("w", newline="") as file:
            csv.writer(file).writerows([header, *rows])
    return check_exports(directory, "12", NoteFormat())


@pytest.mark.parametrize("header", ['"Arrival\ntime",text,HR,x', 'a,text,"H\r\nR",x', 'a,text,HR,"x\ny"'])
def test_wrapped_header_cell_shifts_no_column(header):
    content = f"{header}\n08:15,cough,80,\n"
    for split in range(len(content)):
        parser = TableParser(Path("today.csv"), ["text", "hr"])
        rows = [*parser.parse_text(content[:split]), *parser.parse_text(content[split:], is_final=True)]
        assert [(row.number, row.values) for row in rows] == [(3, ["cough", "80"])]


@pytest.mark.parametrize("content", ["\ttext\n0\tcough\n", "#;text\n1;cough\n", "text|#\ncough|1\n"])
def test_unnamed_index_is_no_part_of_the_note(content):
    assert read_values(content, "text") == [["cough"]]


@pytest.mark.parametrize("visits", [("V99", "V100", "V101"), ("8:15", "9:00", "10:05"), ("Ng", "Li", "Wu")])
def test_stray_quotes_merge_no_rows(visits):
    content = 'visit,text\n{},"my ear hurts\n{},chest pain\n{},laceration 2"\n'.format(*visits)
    with pytest.raises(InputError, match="row 2: this row and the next 2"):
        read_values(content, "text")
    assert read_values(f'visit,text\n{visits[0]},"cough\nfever, rash"\n', "text") == [["cough\nfever, rash"]]


def test_explicit_column_named_text_is_read():
    predictor = Predictor("12", ["complaint"], NoteFormat(), list)
    for option, expected in ((["text"], "chest pain"), (None, "pain")):
        columns = predictor.create_note_format(option, None, None).text_columns
        assert read_values("complaint,text\npain,chest pain\n", *columns) == [[expected]]


def test_other_keys_of_a_record_are_ignored():
    note_format = NoteFormat(("text", "o2sat"))
    records = [{"o2sat": 80, "o2sat%": 99}, {"O2Sat": 80, "o2sat%": None, "other": msgspec.Raw(b"[1]")}]
    notes = join_records([{"text": "cough", **record} for record in records], note_format)
    assert [note.cells[0].value for note in notes] == [80, 80]
    with pytest.raises(InputError, match=r"records\[0\] has different values"):
        list(join_records([{"text": "cough", "O2Sat": 80, "o2sat%": 99}], note_format))


@pytest.mark.parametrize(
    ("name", "column", "cell"),
    [
        ("triage (202{}).csv", "room", "A"),
        ("triage ({}).csv", "Visit ID", "V{}-{}"),
        ("triage ({}).csv", "date", "202{}-03-14"),
    ],
)
def test_distinct_visits_with_equal_notes_are_no_copies(tmp_path, name, column, cell):
    generator, row_count = random.Random(0), 40 if column == "room" else 2000
    files = {
        name.format(year): [(cell.format(year, i), generator.choice(COMPLAINTS), 1) for i in range(row_count)]
        for year in (5, 6)
    }
    files["second download.csv"] = files[name.format(5)]
    assert len(read_exports(tmp_path, (column, "text", "label"), files).train.texts) == 2 * row_count


@pytest.mark.parametrize("template", ["{}", "R-{:04}"])
def test_overlap_of_exports_with_new_identifiers_counts_once(tmp_path, template):
    files = {
        name: [(template.format(first_id + i), f"cough for {start + i} days", 1) for i in range(100)]
        for name, start, first_id in (("march.csv", 0, 1001), ("april.csv", 60, 2001))
    }
    assert len(read_exports(tmp_path, ("id", "text", "label"), files).train.texts) == 160


@pytest.mark.parametrize("selection", [slice(80, None), slice(None, None, -5)])
def test_notes_of_a_test_file_are_not_trained_on(tmp_path, selection):
    rows = [(f"cough for {index} days", 1) for index in range(100)]
    snapshot = read_exports(tmp_path, ("text", "label"), {"train.csv": rows, "test.csv": rows[selection]})
    assert (len(snapshot.train.texts), len(snapshot.test.texts)) == (80, 20)
    assert set(snapshot.train.texts).isdisjoint(snapshot.test.texts)
    assert "20 of 100 notes repeat a test file" in snapshot.notices[0]


@pytest.mark.parametrize(
    "header",
    [
        "text,sbp,hr",
        "Text,SBP,H.R.",
        "text,sbp,pulse",
        "id,text,hr,sbp",
        "note,systolic,pulse",
        "text;sbp;hr",
    ],
)
def test_second_header_in_another_order_is_refused(header):
    with pytest.raises(InputError, match="row 3: a second header"):
        read_values(f"text,hr,sbp\ncough,80,120\n{header}\nrash,120,80\n", "text", "hr", "sbp")


def test_surname_is_no_caption_of_totals(tmp_path):
    rows = [("Sum", "chest pain", 1), ("Lee", "cough", 2), ("Sum", "2", 2)]
    snapshot = read_exports(tmp_path, ("surname", "text", "label"), {"train.csv": rows})
    assert list(snapshot.train.texts) == ["chest pain", "cough"]
