import csv
import io
import traceback
from pathlib import Path

import openpyxl
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from peermoe import text_files
from peermoe.config import NoteFormat
from peermoe.data import table
from peermoe.data.notes import Notes, index_labels, parse_notes, read_notes
from peermoe.errors import InputError
from peermoe.text import normalise_text

LABELS = ("1", "2", "3", "4", "5")
CLEAN = 'text,label\n"fièvre, toux",3\nchest pain,2\nchest pain,2\n'
EXPECTED = Notes(["fièvre, toux", "chest pain", "chest pain"], [2, 1, 1], 0)


@pytest.fixture
def read_content(tmp_path):
    def read_file(content, labels=LABELS, **options):
        path = tmp_path / "train.csv"
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        return read_notes(path, labels, NoteFormat(**options))

    return read_file


VARIANTS = {
    "clean": CLEAN,
    "byte-order mark": "\ufeff" + CLEAN,
    "CRLF": CLEAN.replace("\n", "\r\n"),
    "CR": CLEAN.replace("\n", "\r"),
    "no final line break": CLEAN.rstrip(),
    "semicolons": "text;label\nfièvre, toux;3,0\nchest pain;2\nchest pain;2\n",
    "tabs": "text\tlabel\nfièvre, toux\t3\nchest pain\t2\nchest pain\t2\n",
    "pipes": "text|label\nfièvre, toux|3\nchest pain|2\nchest pain|2\n",
    "header case": CLEAN.replace("text,label", ' "TEXT", Label '),
    "title rows": 'sep=,\n"Triage export; text, March\n\n,\n' + CLEAN,
    "empty rows": CLEAN.replace("\n", "\n\n,\n  \n"),
    "trailing delimiters": CLEAN.replace("\n", ",\n"),
    "line break in quotes": CLEAN.replace(", toux", ",\r\ntoux"),
    "decimal labels": CLEAN.replace(",3", ",3.0").replace(",2", ", 02 ", 1).replace(",2", ",2.00E+00"),
    "decomposed accents": CLEAN.replace("è", "e\u0300"),
    "UTF-16": CLEAN.encode("utf-16"),
    "UTF-16, big-endian": ("\ufeff" + CLEAN).encode("utf-16-be"),
    "labels with a scale": CLEAN.replace(",3", ",Level 3").replace(",2", ",ESI 2", 1).replace(",2", ",esi-2"),
    "labels with a name": CLEAN.replace(",3", ",3 Urgent")
    .replace(",2", ",2 - Emergent", 1)
    .replace(",2\n", ",ESI 2 (high risk)\n"),
    "other columns": 'id,label,text,unit\n1,3,"fièvre, toux",a\n2,2,chest pain\n3,2,chest pain,\n',
    "concatenated exports": CLEAN.replace("2\n", "2\n\ufefftext,label\n", 1),
}


@pytest.mark.parametrize("variant", VARIANTS)
def test_variant_reads_like_the_clean_file(read_content, variant):
    assert read_content(VARIANTS[variant]) == EXPECTED


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16", "utf-8-sig"])
def test_encoding_is_configurable(read_content, encoding):
    assert read_content(CLEAN.encode(encoding), encoding=encoding) == EXPECTED


def test_rows_without_label_or_text_are_skipped_and_counted(read_content):
    notes = read_content(CLEAN + "cough,\ncough,N/A\ncough,NULL\n,3\nEnd of report\n")
    assert notes == Notes(EXPECTED.texts, EXPECTED.label_indices, 5)


@pytest.mark.parametrize("row", ["Total,2", "Grand total:,207", "NULL,3", "#N/A,3", "cough,Unknown"])
def test_totals_and_missing_values_are_not_notes(read_content, row):
    notes = read_content(f"{CLEAN}{row}\n")
    assert (notes, notes.problems) == (Notes(EXPECTED.texts, EXPECTED.label_indices, 1), [])


@pytest.mark.parametrize(
    "texts",
    [
        ['"I cannot breathe', "cough", 'laceration 2"'],
        ['"I cannot breathe', "cough", "rash"],
        ['"I cannot breathe" she says', '"dizzy', '"weak'],
    ],
)
def test_stray_quotes_in_tab_separated_rows_are_text(read_content, texts):
    rows = "".join(f"{text}\t{label}\n" for text, label in zip(texts, "144", strict=True))
    assert read_content(f"text\tlabel\n{rows}") == Notes(texts, [0, 3, 3], 0)


def test_stray_quote_leaves_a_later_quoted_value_intact(read_content):
    notes = read_content('text,label\n"dizzy,2\ncough,4\n"fever,\nrash",3\n')
    assert notes == Notes(['"dizzy', "cough", "fever, rash"], [1, 3, 2], 0)


def test_rows_that_may_be_one_quoted_value_are_skipped_and_reported(read_content):
    notes = read_content(CLEAN + '"I cannot breathe,1\ncough,4\nlaceration 2",4\n')
    assert notes == Notes(EXPECTED.texts, EXPECTED.label_indices, 3)
    assert "row 5: this row and the next 2 are either one quoted value or separate" in notes.problems[0]


@pytest.mark.parametrize("row", ["cough,7", "cough,2-3", "cough,2 days", "cough,ESI 6", "temp 38,5,2"])
def test_few_invalid_rows_are_reported_and_many_refuse_the_file(read_content, row):
    content = "text,label\n" + "rash,4\n" * 90
    notes = read_content(content + f"{row}\n" * 10)
    assert notes == Notes(["rash"] * 90, [3] * 90, 10)
    assert "row 92: " in notes.problems[0]
    assert "skipped 10 of 100 rows: 92, 93" in notes.problems[0]
    with pytest.raises(InputError, match=r"row 92: .*11 of 101 rows are invalid"):
        read_content(content + f"{row}\n" * 11)


def test_single_column_may_contain_delimiters():
    content = 'Text\nfever, cough; rash\n"a, b"\n"dizzy" she says, twice\n'
    assert list(table.iterate_rows(Path("a.csv"), content, ["text"])) == [
        (2, ["fever, cough; rash"]),
        (3, ["a, b"]),
        (4, ['"dizzy" she says, twice']),
    ]


def test_workbook_reads_like_the_clean_file(tmp_path):
    path, workbook = tmp_path / "train.xlsx", openpyxl.Workbook()
    workbook.active.append(["Triage export"])
    sheet = workbook.create_sheet()
    for row in (["Text", "Label"], ["fièvre, toux", 3], [], ["chest pain", 2.0], ["chest pain", "2"]):
        sheet.append(row)
    workbook.save(path)
    assert read_notes(path, LABELS, NoteFormat()) == EXPECTED
    workbook.copy_worksheet(sheet)
    workbook.save(path)
    with pytest.raises(InputError, match="2 sheets with the columns"):
        read_notes(path, LABELS, NoteFormat())
    path.write_text(CLEAN)
    with pytest.raises(InputError, match="as a workbook"):
        read_notes(path, LABELS, NoteFormat())


def test_label_set_may_include_words_and_missing_value_markers(read_content):
    notes = read_content("text,label\na,URGENT\nb,none\n", labels=["None", "Urgent"])
    assert notes == Notes(["a", "b"], [1, 0], 0)


def test_a_column_in_an_unknown_unit_is_reported_by_name(read_content):
    content = "text,temperature,sbp,label\n" + "cough,375,120,3\n" * 9 + "cough,381,1200,3\n"
    (problem,) = read_content(content, text_columns=("text", "temperature", "sbp")).problems
    assert "column 'temperature': 10 of 10 values are not used (implausible_value)" in problem


def test_wide_triage_table(read_content):
    content = (
        "subject_id,temperature,heartrate,pain,acuity,chiefcomplaint\n"
        "1,,,,,TRANSFER\n"
        '2,98.4000,112.0000,unable,2.0000,"Cough, Fever"\n'
        "3,97.1000,,0,4.0000,Wound eval\n"
    )
    notes = read_content(content, text_columns=("Chief Complaint", "heartrate"), label_column="acuity")
    values = [(record.text, record.cells[0].value) for record in notes.texts]
    assert values == [("Cough, Fever", 112), ("Wound eval", None)]
    assert (notes.label_indices, notes.skipped_row_count) == ([1, 3], 1)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (
            'Title\ntext,label\n"Quill\nMRN 4471902",2\n\nQuill,7\nQuill,7\n',
            "row 6: unknown label '7'; expected one of: 1, 2",
        ),
        ("text,label\nQuill,urgent\n", "row 2: unknown label 'urgent'"),
        ("text,label\ncough,quill\n", "row 2: unknown label of 5 characters"),
        ("text,label\nQuill,2.5\n", "row 2: unknown label '2.5'"),
        ("text,label\nPatient Ann, Quill\n", "row 2: unknown label of 5 characters"),
        ("text,label\nQuill,4471902\n", "row 2: unknown label of 7 characters"),
        ("text,label\n3,quill\n", "row 2: the text column holds a label"),
        ("text,label\nQuill temp 38,5,2\n", "row 2: 3 fields, but the header has 2"),
        ("text,label,\nQuill temp 38,5,2\n", "row 2: 3 fields, but the header has 2"),
        ('text,label\n"Quill, cough,3\n', "row 2: invalid CSV"),
        ("text,label\n" + "Quill" * 30_000 + ",2\n", "row 2: invalid CSV .field larger than field limit"),
        ("Quill MRN 4471902,2\n", "no header in the first 100 rows has the columns 'label', 'text'"),
        ("text,acuity\nQuill,2\n", "row 1: the header lacks the column 'label'"),
        ("text,label,Label\nQuill,2,3\n", "row 1: the header has more than one column 'label'"),
        ("", "no header"),
        ("text,label\nQuill fièvre,2\n".encode("cp1252"), "row 2: the file is not valid utf-8"),
    ],
    ids=lambda value: repr(value[:40]),
)
def test_error_names_the_file_and_row_but_never_the_note(read_content, content, message):
    with pytest.raises(InputError, match=rf"train\.csv.*{message}") as caught:
        read_content(content)
    report = "".join(traceback.format_exception(caught.value)).lower()
    assert "quill" not in report
    assert "4471902" not in report


def test_representation_omits_the_notes():
    assert repr(EXPECTED) == "Notes(3 notes, skipped_row_count=0)"


def test_unreadable_files_and_options_are_named(tmp_path, read_content, monkeypatch):
    with pytest.raises(InputError, match=r"absent\.csv: No such file"):
        read_notes(tmp_path / "absent.csv", LABELS, NoteFormat())
    with pytest.raises(InputError, match="unknown encoding 'ansi-x'"):
        read_content(CLEAN, encoding="ansi-x")
    with pytest.raises(InputError, match="not the label column 'label'"):
        read_content(CLEAN, text_columns=("text", "label"))
    monkeypatch.setattr(text_files, "MAXIMUM_FILE_BYTES", 10)
    with pytest.raises(InputError, match="over the limit of 10"):
        read_content(CLEAN)


@pytest.mark.parametrize("labels", [["1"], ["1", "1.0"], ["a", "A"], ["a", " "]])
def test_ambiguous_label_set_is_refused(labels):
    with pytest.raises(InputError, match="the label set"):
        index_labels(labels)


@settings(derandomize=True, deadline=None)
@given(
    st.lists(st.tuples(st.text('ab ,;\t|"\r\n').map("x{}".format), st.integers(0, 4))),
    st.sampled_from(",;\t|"),
)
def test_csv_writer_output_reads_back(rows, delimiter):
    file = io.StringIO(newline="")
    csv.writer(file, delimiter=delimiter).writerows([("text", "label"), *((a, LABELS[b]) for a, b in rows)])
    notes = parse_notes(Path("a.csv"), file.getvalue(), LABELS, NoteFormat())
    actual = list(zip(notes.texts, notes.label_indices, strict=True))
    assert actual == [(normalise_text(text), index) for text, index in rows]


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(st.sampled_from(["text,label\n", *'a3,;\t"\r\n\0 '])).map("".join))
def test_malformed_content_raises_only_input_error(content):
    try:
        notes = parse_notes(Path("a.csv"), content, LABELS, NoteFormat())
    except InputError as error:
        assert str(error).startswith("a.csv")
    else:
        assert all(notes.texts)
        assert set(notes.label_indices) <= {2}
