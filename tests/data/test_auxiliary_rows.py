"""Training and `predict --input` read the same notes from an export that has more than notes."""

import pytest

from peermoe.cli.prediction import _read_rows
from peermoe.config import NoteFormat
from peermoe.data.notes import read_notes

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
