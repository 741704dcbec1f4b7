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
