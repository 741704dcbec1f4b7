"""A value that a layout spreads over lines, fields or merged cells is read whole, or refused."""

from pathlib import Path

import openpyxl
import pytest

from peermoe.cli.prediction import _read_rows
from peermoe.config import NoteFormat
from peermoe.data.notes import parse_notes, read_notes
from peermoe.data.table import TableParser, iterate_rows
from peermoe.data.workbook import read_table_text
from peermoe.errors import InputError
from tests.support.known_bugs import expect_known_bug, mark_known_bug


def read_texts(content):
    """Return each row's text, or None if it is refused. The result must not depend on the chunks."""
    results = set()
    for split in range(len(content) + 1):
        parser = TableParser(Path("today.csv"), ["text"])
        rows = [*parser.parse_text(content[:split]), *parser.parse_text(content[split:], is_final=True)]
        results.add(tuple(None if row.problem else row.values[0] for row in rows))
    (texts,) = results
    return list(texts)


@pytest.mark.parametrize(
    ("content", "row_number"),
    [
        (" id | text  | x\n----+-------+---\n 17 | cough+| 1\n    | limp  |\n 18 | pain+ | 2\n(2 rows)\n", 3),
        (" id | text\n----+-------\n 16 | pain+\n 17 | \u75db   +\n    |      +\n    | limp\n", 4),
        (" text\n-------\n cough+\n limp\n rash.\n", 3),
        (" id | text\n----+-------\n 17 | seizu.\n    |.re\n", 3),
        (" id | text\n----+-------\n 17 | ra\u00adsh+\n    | limp\n", 3),
        ("| id | text  |\n+----+-------+\n| 17 | cough+|\n|    | limp  |\n+----+-------+\n", 3),
    ],
)
def test_value_on_several_lines_of_psql_is_refused(content, row_number):
    with pytest.raises(InputError, match=f"row {row_number}: a value continues .* `psql --csv`"):
        read_texts(content)


def test_psql_table_with_one_line_for_each_row_is_read():
    content = " id | text\n----+-------\n 16 | pain+\n 17 | rash.\n(2 rows)\n"
    assert read_texts(content) == ["pain+", "rash."]


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("id,x,text\n17,1,cough\nlimp\n", [None, None]),
        ("id,x,text\n--,-,----\n17,1,cough\n\nlimp\n\n(1 rows affected)\n", [None, None]),
        ("id,text\n17,cough\n\nlimp, pale\nHR 170\n18,rash\n", [None, None, None, "rash"]),
        ("id,text,x\n17,cough\nlimp,1\n18,rash,2\n", [None, None, "rash"]),
        ("text,x\n----,-\ncough\nlimp,1\nrash,2\n", [None, None, "rash"]),
        ("| id | text |\n+----+------+\n| 17 | cough\nlimp |\n| 18 | rash |\n", [None, None, "rash"]),
        ("id,text,comment\n17,cough, limp,\n", [None]),
        ("text,comment\ncough, limp,\n", [None]),
        ("text,comment\ncough,limp,\nrash,\n", [None, "rash"]),
        ("text;comment\nrash;\ncough; limp;\n", ["rash", None]),
        ("id,text,comment\n16,rash,,\n17,cough, limp,,\n", ["rash", None]),
        ("text,label\ncough\nlimp,1\nrash,2\n", [None, None, "rash"]),
        ("id,text\n17,cough\n\nlimp\n", [None, None]),
        ("text,comment\ncough,limp,\n", [None]),
        (" id | text  | x\n----+-------+---\n 17 | cough | 1\n    : limp    \n", [None, None]),
        (" text  | x\n-------+---\n cough | 1\n limp    \n", [None, None]),
        # Each of these has the bytes of a split note too.
        ("id,text\n17,cough\n18,rash\n\nSigned by the duty nurse\n", ["cough", None, None]),
        ("id,text\nDay shift\n17,cough\nNight shift\n18,rash\n", ["", None, None, "rash"]),
        ("id,text\n17,cough\n18,rash\n\n-----\nNorthside Clinic\n-----\n", ["cough", None, None]),
        ("name,text,x\nNg,cough\nLi,rash\n", [None, None]),
    ],
)
def test_value_that_lacks_its_quotes_is_refused(content, expected):
    assert read_texts(content) == expected


@pytest.mark.parametrize(
    "content",
    [
        "id,text\n17,cough\n18\nA-19,rash\nEnd of report\n",
        "id,text\n17,cough\n18,rash\nTotal: 2\n",
        'id,text\n17,"cough"\nNight shift\n18,rash\n',
        "March\nid,text\n17,cough\nApril\nid,text\n18,rash\n",
        "room,text,x\nBed 3,cough\nResus bay 1,rash\n",
        "id,text,x\n---,---,---\n17,cough\n18,rash\n",
        "id,text\n17,cough\n\nTotal for Dr Lee: 1\n\nTuesday\n18,rash\n",
        "id,text,sex\n17,cough,male\nid,text,sex,\n18,rash,male,\n",
        "name, text\nNg, cough\nLi, rash\n",
        "name,text\nNg,cough\nLi, rash\n",
        "id,text,arrival\n17,cough,walk,\n18,rash, walk,\n",
        "id, text, arrival,\n17, cough, walk,\n18, rash, walk,\n",
        "text,x\ncough\nrash,2,\n",
    ],
)
def test_short_rows_footers_and_trailing_delimiters_split_no_value(content):
    assert [text for text in read_texts(content) if text != ""] == ["cough", "rash"]


def test_truncated_note_is_reported_and_not_trained_on():
    content = "id,label,text\n1,5,rash\n2,1,cough\nlimp\n3,5,itch\n"
    notes = parse_notes(Path("train.csv"), content, "12345", NoteFormat())
    assert list(notes.texts) == ["rash", "itch"]
    assert "row 4 may continue a value of row 3" in notes.problems[0]


def test_trailing_delimiter_after_a_valid_label_splits_no_value():
    notes = parse_notes(
        Path("train.csv"), "text,label\nrash,low\nlimp,high,\n", ["low", "high"], NoteFormat()
    )
    assert list(notes.texts) == ["rash", "limp"]


def read_merged_sheet(directory, rows, references, header=("id", "text", "sbp", "dbp")):
    path, workbook, columns = directory / "notes.xlsx", openpyxl.Workbook(), ["text", "sbp", "dbp"]
    for row in (header, *rows):
        workbook.active.append(row)
    for reference in references.split():
        workbook.active.merge_cells(reference)
    workbook.save(path)
    content = read_table_text(path, "utf-8", columns)
    return [",".join(values) for _, values in iterate_rows(path, content, columns)]


@pytest.mark.parametrize(
    ("rows", "references", "expected"),
    [
        ([[1, "cough", 62], [2, "rash"]], "C2:C3", ["cough,62,", "rash,62,"]),
        ([[1, "limp", 110], [2, None, 120]], "B2:B3", ["limp,110,", "limp,120,"]),
        ([[1, "cough", "62/30"]], "C2:D2", ["cough,62/30,62/30"]),
        ([[1, "cough", 62], [], [2, "rash"]], "A2:A3 B2:B3 C2:C3", ["cough,62,", "rash,,"]),
        ([[1, "cough"], ["Night shift"], [2, "rash"]], "B2:D2 A3:D3", ["cough,,", ",,", "rash,,"]),
    ],
)
def test_merged_value_applies_to_the_cells_that_it_covers(tmp_path, rows, references, expected):
    assert read_merged_sheet(tmp_path, rows, references) == expected


def test_merged_cells_that_split_a_visit_or_a_column_are_refused(tmp_path):
    with pytest.raises(InputError, match="row 3: the merged cells A2:A3 spread one visit"):
        read_merged_sheet(tmp_path, [[1, "cough"], [None, "limp"]], "A2:A3")
    with pytest.raises(InputError, match="row 2: the merged cells A1:B1 give one name"):
        read_merged_sheet(tmp_path, [["cough", "limp"]], "A1:B1", ("text", None, "sbp", "dbp"))


@pytest.mark.parametrize(
    ("titles", "expected"),
    [
        (",months,\n", 0.25),
        ("Triage\nUnits,(months),1-5\n,,\n", 0.25),
        (",years,\ntext,age,label\nrash,40,4\n,months,\n", 0.25),
        ("Triage,March,2026\n", 3),
        ("Ward,C,\n", 3),
        ("Triage log,Month,January\n", 3),
        ("Triage log,Month:\n", 3),
        ("Triage log,days,7\n", 3),
        ("Triage log,Week 1-4,\n", 3),
        ("Triage log,Day triage,\n", 3),
        (",months,yyyy-mm-dd\n", 0.25),
        ("Triage log,months,\n", 0.25),
    ],
)
def test_row_of_units_above_the_header_applies(tmp_path, titles, expected):
    (path := tmp_path / "train.csv").write_text(f"{titles}text,age,label\nfever,3,2\n")
    note_format = NoteFormat(("text", "age"))
    record = _read_rows([], path, note_format)[-1][1]
    assert read_notes(path, "12345", note_format).texts[-1] == record
    assert record.cells[0].value == expected


def test_period_in_a_table_without_margins_is_no_continuation_marker():
    assert read_texts("| id|  text|\n+---+------+\n| 17| rash.|\n| 18|  limp|\n") == ["rash.", "limp"]


def test_merged_summary_caption_is_no_note(tmp_path):
    workbook = openpyxl.Workbook()
    for row in (["id", "text", "label"], [1, "rash", 4], ["Deaths", None, 5]):
        workbook.active.append(row)
    workbook.active.merge_cells("A3:B3")
    workbook.save(path := tmp_path / "train.xlsx")
    assert list(read_notes(path, "12345", NoteFormat()).texts) == ["rash"]


def test_section_title_continues_no_note_once_the_file_has_quoted_a_line_break():
    content = 'id,text\n16,"rash\nitch"\n17,cough\n\nNight shift\n18,rash\n'
    assert read_texts(content) == ["rash\nitch", "cough", "", "rash"]


@mark_known_bug("A report's own line can invalidate the preceding visit")
def test_section_title_after_an_unquoted_note_is_skipped():
    texts = read_texts("id,text\n17,cough\n\nNight shift\n18,rash\n")
    with expect_known_bug():
        assert texts[0] == "cough"


def test_note_whose_parts_are_complete_rows_is_not_truncated():
    assert read_texts("name,text\nNg,cough\nlimp,pale\n") == [None, None]
    assert read_texts("id,text\n17,cough\nNow unresponsive,pale\n18,rash\n") == [None, None, "rash"]


@pytest.mark.parametrize("name", ["Burns", "Melena Smith", "Unknown Female", "Trauma Alpha"])
def test_name_with_a_clinical_word_continues_no_note(name):
    assert read_texts(f"name,text\nNg,cough\n{name},rash\n") == ["cough", "rash"]


@pytest.mark.parametrize("convert_case", [str.title, str.upper, str.lower])
@pytest.mark.parametrize("name", ["Chin", "Cough", "Pale", "Lung J", "Amy Rash", "Mr Back", "Newborn"])
def test_surname_that_is_a_clinical_word_continues_no_note(name, convert_case):
    content = f"name,text\n{convert_case('Ng')},cough\n{convert_case(name)},rash\n"
    assert read_texts(content) == ["cough", "rash"]


@pytest.mark.parametrize("rows", ["17,cough\nLimp", "Ng,cough\nUnresponsive", "NG,cough\nNOW LIMP"])
def test_capitalised_finding_that_is_no_name_continues_a_note(rows):
    assert read_texts(f"patient,text\n{rows},pale\n") == [None, None]
