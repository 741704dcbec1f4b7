"""A spreadsheet turns `3/15` and `7-8` into dates, whose day is not the measurement."""

import pytest

from peermoe.columns.cells import parse_cell
from peermoe.columns.record import UNREADABLE_VALUE


@pytest.mark.parametrize("column", ["gcs", "pain", "age", "bp"])
@pytest.mark.parametrize(
    "value",
    [
        "10-Mar",
        "10 MAY",
        "10. Mrz",
        "10/abr",
        "10-juil.",
        "10 August",
        "10-Mar-26",
        "15.maalis",
        "10.hein\u00e4",
        "10-lip",
        "15.\u043c\u0430\u0440",
        "15 \u039c\u03b1\u03c1",
        "10.Tem",
        "15.III",
    ],
)
def test_date_in_a_column_of_measurements_is_unreadable(column, value):
    assert parse_cell(column, value).problem == UNREADABLE_VALUE


def test_date_in_a_column_of_no_known_quantity_is_no_number():
    assert parse_cell("power", "5-Feb").value is None


@pytest.mark.parametrize("value", ["94-NRB", "94 mask", "94 marginal", "94 may be lower"])
def test_remark_that_is_no_month_keeps_the_value(value):
    assert parse_cell("o2sat", value).value == 94


@pytest.mark.parametrize("value", ["7 lip", "7-med", "7-severe", "7. moderate", "7/ten", "7 IV"])
def test_remark_after_a_possible_day_keeps_the_value(value):
    assert parse_cell("pain", value).value == 7
