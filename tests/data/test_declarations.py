"""The options `--column` and `--text-column`, the proposal of `data check`, and rows of units."""

import pytest
from typer.testing import CliRunner

from peermoe.cli.data import app
from peermoe.cli.prediction import _read_rows
from peermoe.columns import parse_cell
from peermoe.config import NoteFormat
from peermoe.data.notes import read_notes
from peermoe.data.proposal import declare_columns
from peermoe.data.schema import bind_columns, join_records
from peermoe.errors import InputError


def create_format(declaration, local_columns=()):
    return bind_columns(NoteFormat(columns=local_columns), declare_columns(["text"], [declaration], {}))


@pytest.mark.parametrize(
    ("text_columns", "declarations", "expected"),
    [
        ([], ["Pulse:NUMBER"], "text:text Pulse:number"),
        ([], ["age:number", "cc:text", "plan:text"], "cc:text age:number plan:text"),
        (["cc", "glucose", "sex"], ["Glucose:number:mg / dL"], "cc:text Glucose:number:mg/dl sex:category"),
        (["cc", "weight_lb", "icd10", "notes"], [], "cc:text weight_lb:number:lb icd10:code notes:text"),
        (["cc"], ["vs:temp:number:\u00b0F", "crp:number:mg/L"], "cc:text vs:temp:number:f crp:number:mg/l"),
    ],
)
def test_options_declare_each_column(text_columns, declarations, expected):
    columns = declare_columns(text_columns, declarations, {})
    assert " ".join(column.format_declaration() for column in columns) == expected


@pytest.mark.parametrize(
    ("text_columns", "declarations", "message"),
    [
        (["cc", "glucose"], [], "add --column glucose:number:mg/dl or --column glucose:number:mmol/l$"),
        (["cc"], ["weight:number"], "add --column weight:number:kg or"),
        (["cc", "first aid"], [], "or --column 'first aid:text'"),
        (["cc"], ["age"], "expected NAME:TYPE"),
        (["cc"], ["age:integer"], "expected NAME:TYPE"),
        (["cc"], ["age:number:Tage"], "expected one of: days, hours"),
        (["cc"], ["sex:category:kg"], "only a column of type number"),
        (["cc"], ["CC:code"], "is the free text"),
        (["cc"], ["age:number", "Age:category"], "distinct names"),
    ],
)
def test_ambiguous_or_invalid_option_is_refused(text_columns, declarations, message):
    with pytest.raises(InputError, match=message):
        declare_columns(text_columns, declarations, {})


@pytest.mark.parametrize(
    ("name", "values", "expected"),
    [
        ("anticoagulated", ["TRUE", "FALSE"], "category"),
        ("marker", ["10", "12.5"], "number"),
        ("bnp", ["1200 pg/mL"], "number:pg/ml"),
        ("glucose", ["5.5 mmol/L"], "number:mmol/l"),
        ("diagnosis", ["780.39", "786.50"], "code"),
        ("dispatch_code", ["09E01", "10D04"], "code"),
        ("glucose", ["5.5"], None),
        ("finding", ["29857009", "386661006"], None),
        ("finding", ["780.39", "786.50"], None),
        ("treatment", ["ice applied", "oxygen"], None),
    ],
)
def test_values_resolve_a_text_column_only_if_they_are_unambiguous(name, values, expected):
    if expected:
        assert (
            declare_columns(["cc", name], [], {name: values * 9})[1].format_declaration()
            == f"{name}:{expected}"
        )
    else:
        with pytest.raises(InputError, match=f"add --column {name}:"):
            declare_columns(["cc", name], [], {name: values * 9})


def test_data_check_takes_a_unit_from_a_column_of_units(tmp_path):
    (tmp_path / "a.csv").write_text("text,troponin,troponin_unit,label\ncough,2,ng/mL,3\n")
    output = CliRunner().invoke(app, ["check", str(tmp_path)]).output
    assert output.endswith("  --text-column text\n  --column troponin:number:ng/ml\n")


def test_data_check_proposes_options_that_declare_the_columns(tmp_path):
    rows = [f"{index},2026-01-31,cough,80,5.{index},Walk in,R05,Quarrington,4\n" for index in range(10)]
    (tmp_path / "a.csv").write_text(
        "".join(["visit_id,seen,text,HR,glucose,Arrival Mode,dx,nurse,label\n", *rows])
    )
    assert CliRunner().invoke(app, ["check", str(tmp_path)]).output.splitlines()[2:] == [
        "  --text-column text",
        "  --column HR:number",
        "  --column glucose:number:mmol/l  # a guess: confirm it",
        "  --column 'Arrival Mode:category'",
        "  --column dx:code",
    ]


@pytest.mark.parametrize(
    ("values", "is_reported"),
    [(["5.2"], True), (["5", "6", "25", "7"], True), (["90", "900"], False), (["5 mmol/L"], False)],
)
def test_few_values_that_are_typical_of_another_unit_are_reported(tmp_path, values, is_reported):
    (tmp_path / "a.csv").write_text("text,glucose,label\n" + "".join(f"weak,{value},3\n" for value in values))
    output = CliRunner().invoke(app, ["check", str(tmp_path), "--column", "glucose:number:mg/dL"]).output
    assert ("declared in mg/dl, but its numbers are typical of mmol/l" in output) == is_reported
    assert f"{len(values)} notes" in output


@pytest.mark.parametrize(
    ("declaration", "local_unit", "value", "expected"),
    [
        ("troponin:number:ng/L", "ng/mL", "0.05", 50),
        ("troponin:number:ng/L", "", "0.05 \u00b5g/L (H)", 50),
        ("troponin:number:ng/L", "", "5 mmol/L", "incompatible_unit"),
        ("platelets:number:10^9/L", "", "250 10^9/L", 250),
        ("onset:number:days", "", "12 h", 0.5),
        ("onset:number:days", "hours", "<12", 0.5),
        ("onset:number:days", "", "5 Stunden", "incompatible_unit"),
        ("creatinine:number:mg/dL", "\u00b5mol/L", "884.2", 10),
        ("creatinine:number:mg/dL", "", "884.2", "implausible_value"),
        ("age:number", "days", "365.25", 1),
        ("temperature:number", "F", "37", 37),
        ("sbp:number", "kPa", "10", 75.0062),
    ],
)
def test_number_is_converted_from_its_written_or_declared_unit(declaration, local_unit, value, expected):
    local_columns = (f"{declaration.split(':')[0]}:number:{local_unit}",) if local_unit else ()
    cell = parse_cell(create_format(declaration, local_columns).declarations[1], value)
    assert (cell.problem or pytest.approx(cell.value, rel=1e-5)) == expected
    # `predict` sends this text to a clinic, which may declare another unit.
    assert parse_cell(create_format(declaration).declarations[1], cell.text).value == cell.value


@pytest.mark.parametrize(
    ("declaration", "local_declaration", "message"),
    [
        ("troponin:number:ng/L", "troponin:number:mmol/L", "convert its values"),
        ("troponin:number", "troponin:number:ng/L", "convert its values"),
        ("troponin:number", "troponin:category", "not among this network's"),
        ("troponin:number", "age:number:days", "not among this network's"),
    ],
)
def test_site_declares_only_a_convertible_unit(declaration, local_declaration, message):
    with pytest.raises(InputError, match=message):
        create_format(declaration, (local_declaration,))


@pytest.mark.parametrize(
    ("value", "codes", "words"),
    [
        ("R07.9 - Chest pain; no fever", "R079", "Chest pain; no fever"),
        ("Chest pain (r07.9)", "R079", "Chest pain"),
        ("780.39, R56.9", "78039 R569", ""),
        ("780,39", "78039", ""),
        ("ICD-10: R07.9/I10", "R079 I10", ""),
        ("SCT:29857009 |Chest pain|", "29857009", "Chest pain"),
        ("['S72.001A', 'V89.2XXA']", "S72001A V892XXA", ""),
    ],
)
def test_cell_of_codes_is_split_into_codes_and_words(value, codes, words):
    column = create_format("dx:code").declarations[1]
    cell = parse_cell(column, value)
    assert (cell.codes, cell.words, cell.value) == (tuple(codes.split()), words, None)
    assert parse_cell(column, cell.text) == cell


@pytest.mark.parametrize(
    ("declaration", "unit_name", "unit", "expected"),
    [
        ("troponin:number:ng/L", "troponin_unit", "ng/mL", 2000),
        ("troponin:number:ng/L", "Troponin UOM", "", 2),
        ("troponin:number:ng/L", "troponin_unit", "Einheiten", "incompatible_unit"),
        ("troponin:number:ng/L", "troponin_unit", "mmol/L", "incompatible_unit"),
        ("crp_value:number:mg/L", "crp_units", "mg/dL", 20),
        ("age:number", "age_unit", "mo", 1 / 6),
        ("age:number", "age_unit", "Tage", "incompatible_unit"),
        ("age:number", "care_unit", "days", 2),
    ],
)
def test_column_of_units_applies_in_files_and_records(tmp_path, declaration, unit_name, unit, expected):
    note_format, name = create_format(declaration), declaration.split(":")[0]
    (path := tmp_path / "today.csv").write_text(f"{unit_name},text,{name},label\n{unit},fever,2,3\n")
    (record,) = join_records([{"text": "fever", name: 2, unit_name: unit or None}], note_format)
    assert (record.cells[0].problem or pytest.approx(record.cells[0].value)) == expected
    assert (
        read_notes(path, "12345", note_format).texts == [record] == [_read_rows([], path, note_format)[0][1]]
    )


def check_both_readers_raise(path, note_format, message):
    with pytest.raises(InputError, match=message):
        read_notes(path, "12345", note_format)
    with pytest.raises(InputError, match=message):
        _read_rows([], path, note_format)


@pytest.mark.parametrize("note_format", [create_format("age:number"), NoteFormat(("text", "age"))])
@pytest.mark.parametrize(
    ("header", "row_number"),
    [
        (",Tage\ntext,age,label", 1),
        ("Report\nEinheit,Tage\n\ntext,age,label", 2),
        ("text,age,label\nFreitext,Tage,", 2),
        (",dni\ntext,age,label", 1),
        ("text,age,label\n,kg,", 2),
        ("text,age,label\n,lunar cycles,", 2),
        ("text,age,label\nstring,decades,", 2),
        *(
            (f"text,age,label\n,{unit},1-5", 2)
            for unit in ("(jours)", "j", "\u0434\u043d\u0435\u0439", "months or years", "months for infants")
        ),
    ],
)
def test_unknown_unit_is_an_error_with_its_row(tmp_path, note_format, header, row_number):
    (path := tmp_path / "today.csv").write_text(f"{header}\nfever,20,2\n")
    check_both_readers_raise(path, note_format, f"row {row_number}: column 'age' has an unknown unit")


@pytest.mark.parametrize(
    "title",
    [
        "Site,Nordstadt",
        "Klinik:,Nordstadt",
        ",Demographics",
        ",St Mary's A&E",
        "A,B,C",
        "Month,March",
        "Tage",
    ],
)
def test_title_above_a_column_of_numbers_is_no_unit(tmp_path, title):
    (path := tmp_path / "today.csv").write_text(f"{title}\ntext,age,label\nfever,20,2\n")
    assert read_notes(path, "12345", create_format("age:number")).texts[0].cells[0].value == 20


@pytest.mark.parametrize(("header", "row_number"), [("text,{},label\n,{},", 2), (",{1}\ntext,{0},label", 1)])
@pytest.mark.parametrize(
    ("name", "unit", "other_unit", "expected"),
    [("glucose", "mg/dL", "mmol/L", 90.08), ("tnt", "ng/L", "ng/mL", 5000)],
)
def test_row_of_units_must_agree_with_the_declaration(
    tmp_path, header, row_number, name, unit, other_unit, expected
):
    (path := tmp_path / "today.csv").write_text(f"{header.format(name, other_unit)}\nfever,5,2\n")
    declaration, local_declaration = f"{name}:number:{unit}", f"{name}:number:{other_unit.lower()}"
    check_both_readers_raise(
        path, create_format(declaration), f"row {row_number}: .* --column {local_declaration} "
    )
    (record,) = read_notes(path, "12345", create_format(declaration, (local_declaration,))).texts
    assert record.cells[0].value == expected
    assert len(read_notes(path, "12345", create_format(local_declaration)).texts) == 1
