"""Training and `predict --input` read the same notes from an export that has more than notes."""

import pytest

from peermoe.cli.prediction import _read_rows
from peermoe.columns import parse_cell
from peermoe.config import NoteFormat
from peermoe.data.notes import read_notes
from peermoe.errors import InputError

NOTE_FORMAT = NoteFormat(("text", "age", "weight"))
CLEAN_ROWS = "1,no fever. SpO2 <90,3 months,12 lb,2\n2,cough,9 months,,4\n"


def read_with_both_readers(directory, rows):
    path = directory / "train.csv"
    path.write_text(f"id,text,age,weight,label\n{rows}")
    return read_notes(path, "12345", NOTE_FORMAT).texts, [
        note for _, note in _read_rows([], path, NOTE_FORMAT)
    ]


@pytest.mark.parametrize(
    "rows",
    [
        ",,(months),lb,1-5\n" + CLEAN_ROWS.replace(" months", "").replace(" lb", ""),
        ",,-,-,-\n" + CLEAN_ROWS,
        "--,----,---,------,-----\n" + CLEAN_ROWS + "\n(2 rows affected)\n",
        CLEAN_ROWS + "Total,,12,12,6\n",
        CLEAN_ROWS + "Total,2 visits,,,2\n",
        CLEAN_ROWS.replace("\n2", "\nID,Text,AGE,Weight,Label\n2"),
        ",,years,lb,\n"
        + CLEAN_ROWS.replace("\n2,cough,9 months", "\nid,text,age,weight,label\n,,months,,\n2,cough,9"),
        CLEAN_ROWS + "```\n",
        CLEAN_ROWS.replace(
            "no fever. SpO2 <90", "<p class='note'>no&nbsp;<b>fever</b><BR/>SpO<sub>2</sub> &lt;90</p>"
        ),
        CLEAN_ROWS.replace("cough", "\x1b[1;32mcough\x1b[0m"),
    ],
)
def test_an_export_reads_like_the_clean_one(tmp_path, rows):
    expected, _ = read_with_both_readers(tmp_path, CLEAN_ROWS)
    assert read_with_both_readers(tmp_path, rows) == (expected, expected)


def test_a_first_visit_without_values_is_still_answered(tmp_path):
    assert len(read_with_both_readers(tmp_path, "7,,-,,\n" + CLEAN_ROWS)[1]) == 3


def test_caption_beside_a_complaint_marks_no_totals_row(tmp_path):
    rows = "Total,fall,,,1\nSum,54yo chest pain,,,2\nMean,?stroke,,,1\n"
    assert list(map(len, read_with_both_readers(tmp_path, rows))) == [3, 3]


def test_predict_reports_a_skipped_totals_row(tmp_path, capsys):
    read_with_both_readers(tmp_path, CLEAN_ROWS + "Total,,12,12,6\n")
    assert "row 4: skipped as a totals row" in capsys.readouterr().err


@pytest.mark.parametrize("unit", ["1/min", "Y/N", "ng/L", "10^9/L"])
def test_other_cell_in_a_row_of_units_does_not_disable_it(tmp_path, unit):
    (path := tmp_path / "today.csv").write_text(f"text,age,marker\n,months,{unit}\nfever,3,\n")
    ((_, record),) = _read_rows([], path, NoteFormat(("text", "age", "marker")))
    assert record.cells[0].value == 0.25


def read_last_cell(directory, column, *values):
    """The first of `values` is the unit. The name of `column` repeats the header."""
    rows = [f"text,{column},label" if value == column else f"fever,{value},2" for value in values[1:]]
    (path := directory / "train.csv").write_text("\n".join([f"text,{column},label", f",{values[0]},", *rows]))
    note_format = NoteFormat(("text", column))
    record = _read_rows([], path, note_format)[-1][1]
    assert read_notes(path, "12345", note_format).texts[-1] == record
    return record.cells[0]


@pytest.mark.parametrize(
    ("column", "unit", "value", "expected"),
    [
        ("glucose", "mg/dL", "<20", "<20 mg/dL"),
        ("glucose", "mg/dL", "20 (L)", "20 mg/dL (L)"),
        ("glucose", "mmol/L", "30 H", "30 mmol/L H"),
        ("glucose", "mg / dL", "20", "20 mg/dL"),
        ("glucose", "mg/dL", "2 mmol/L", "2 mmol/L"),
        ("creatinine", "\u00b5mol/L", "60", "60 \u00b5mol/L"),
        ("age", "days", "14-21", "14-21 days"),
        ("age", "in day(s)", "<28", "<28 day"),
        ("age", "days", "45 M", "45 days"),
        ("age", "years", "3/12", "3/12"),
        ("age", "years", "5 h", "5 h"),
        ("age", "years", "5 Tage", "5 Tage"),
        ("bp", "kPa", "10/6", "10/6 kPa"),
        ("onset", "days", "5 h", "5 h"),
        ("duration", "days", "<1", "<1 days"),
        ("age", "years", "2M", "2M"),
        ("age", "months", "2M", "2 months"),
        ("age", "age in completed days", "20", "20 days"),
        ("age", "Jahre", "20", "20 years"),
        ("glucose", "mg%", "20", "20 mg/dl"),
        ("weight", "kilogram", "4", "4 kg"),
        ("height", "centimetres", "60", "60 cm"),
        ("bp", "mm Hg", "120/80", "120/80 mmHg"),
    ],
)
def test_row_of_units_applies_to_every_spelling_of_a_number(tmp_path, column, unit, value, expected):
    assert read_last_cell(tmp_path, column, unit, value) == parse_cell(column, expected)


@pytest.mark.parametrize(
    "description", ["number", "n/a", "at arrival", "int64", "#", "e.g. 45", "age (0-120)"]
)
def test_description_without_a_unit_changes_no_value(tmp_path, description):
    (path := tmp_path / "today.csv").write_text(f"text,age,weight\n,{description},kg\nfever,20,4\n")
    assert _read_rows([], path, NOTE_FORMAT)[0][1].cells[0].value == 20


@pytest.mark.parametrize(("column", "unit"), [("glucose", "g/L"), ("glucose", "mg/dL"), ("age", "days")])
def test_repeated_header_without_the_units_that_a_value_needs_is_refused(tmp_path, column, unit):
    with pytest.raises(InputError, match=f"row 5: column '{column}' may not be in {unit}"):
        read_last_cell(tmp_path, column, unit, "1", column, "1.2")


@pytest.mark.parametrize(("column", "unit"), [("heartrate", "bpm"), ("age", "years")])
def test_repeated_header_needs_no_units_that_change_no_value(tmp_path, column, unit):
    assert read_last_cell(tmp_path, column, unit, "70", column, "80").value == 80


@pytest.mark.parametrize("caption", ["string", "NA", "Einheit"])
def test_units_beside_an_unknown_caption_apply(tmp_path, caption):
    for records in read_with_both_readers(tmp_path, f",{caption},days,,\n1,fever,20,,2\n"):
        assert records[-1].cells[0] == parse_cell("age", "20 days")


@pytest.mark.parametrize(
    "row",
    [
        *(f",,{age},," for age in ("adult", "unk", "not stated", "NULL", "U", "#DIV/0!", "over 89", "???")),
        *("7,,Greis,,", ",,Greis,70,", ",,Greis,,3", ",cough,adult,,", ",cough,M,,", ",cough,,,"),
    ],
)
def test_first_visit_with_words_for_a_value_declares_no_units(tmp_path, row):
    notes, records = read_with_both_readers(tmp_path, f"{row}\n1,fever,20,,2\n")
    assert len(records) == 2
    assert notes[-1].cells[0].value == records[-1].cells[0].value == 20
