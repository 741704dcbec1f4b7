import datetime

import openpyxl
import pytest

from peermoe.data.table import iterate_rows
from peermoe.data.workbook import read_table_text
from peermoe.errors import InputError

COLUMNS = ["text", "value"]


def read_cell(directory, value, number_format="General", unused_value=None):
    path, workbook = directory / "notes.xlsx", openpyxl.Workbook()
    workbook.active.append([*COLUMNS, "unused"])
    workbook.active.append(["cough", value, unused_value])
    workbook.active["B2"].number_format = number_format
    workbook.save(path)
    ((_, values),) = iterate_rows(path, read_table_text(path, "utf-8", COLUMNS), COLUMNS)
    return values[1]


@pytest.mark.parametrize(
    ("value", "number_format", "expected"),
    [
        (0.98, "0%", "98%"),
        (1, "0%", "100%"),
        (0.845, "0.00\\ %", "84.50 %"),
        (98, '0"%"', "98%"),
        (98, "0\\%", "98%"),
        (37.05555555, "0.0", "37.1"),
        (36.25, "0.0", "36.3"),
        (0.1 + 0.2, "General", "0.3"),
        (37, '0.0" °C"', "37.0 °C"),
        (20, 'General\\ "days"', "20 days"),
        (1, '[=1]0" day";0" days"', "1 day"),
        (62, '[Red][<90]0" (L)";[>180]0" (H)";0', "62 (L)"),
        (120, '[Red][<90]0" (L)";[>180]0" (H)"', "120"),
        (1200, "#,##0.00_);(#,##0.00)", "1200.00"),
        (250000, '0,"k"', "250k"),
        (-2.5, "0.0#", "-2.5"),
        (-2.5, "0.00;[Red]\\-0.00", "-2.50"),
        (-2, "0;@", "-2"),
        (0, '0;-0;"none"', "none"),
        (62, "[Red][<90];[Black]", "62"),
        (120.5, "[Red][<90];[Black]", "120.5"),
        (-2, "0;[Red]", "-2"),
        (62, ";;;", "62"),
        (0, '0;-0;"-"', "0"),
        (0, "0;-0;[Red]", "0"),
        (0, "0;-0;;@", ""),
        (0, '[=0]"";General', ""),
        (7, "000", "007"),
        (62, "0.00E+00", "6.20E+01"),
        (0.8, "?/10", "8/10"),
        (1.5, "# ?/?", "1 1/2"),
        (12080, '0"/"00', "120/80"),
        (62, "@", "62"),
        (True, "General", "TRUE"),
        (None, "0%", ""),
        (datetime.datetime(2026, 2, 1, 9, 30), "dd/mm/yy", "2026-02-01 09:30:00"),
        ("no fever_x000D_\nchest_x0009_pain", "General", "no fever\u2028chest\tpain"),
        ("pain _xD83D__xDE23_ _xD83D_", "General", "pain \U0001f623 \ufffd"),
    ],
)
def test_a_cell_is_read_as_it_is_displayed(tmp_path, value, number_format, expected):
    assert read_cell(tmp_path, value, number_format) == expected


def test_a_formula_without_a_result_is_refused_only_in_a_column_that_is_read(tmp_path):
    assert read_cell(tmp_path, 62, unused_value="=60+2") == "62"
    with pytest.raises(InputError, match="row 2: column 'value' has a formula without a stored result"):
        read_cell(tmp_path, "=60+2")
