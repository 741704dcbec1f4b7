"""Vital signs with a comparison or an attached flag. The phrases are model-labelled."""

import pytest

from peermoe.columns.cells import is_critical_cell, parse_cell
from peermoe.columns.mentions import MentionReader

READER = MentionReader(["heartrate", "sbp", "resprate", "temp", "gcs", "o2sat", "age"])


def has_critical_value(text):
    unread_columns = []
    return any(map(is_critical_cell, READER.read_note(text, unread_columns).cells)) or bool(unread_columns)


@pytest.mark.parametrize(
    "text",
    [
        *(
            "SBP <90",
            "SpO2 <92%",
            "temp < 35",
            "HR >130",
            "RR >24",
            "BP <90/60",
            "SBP below 90",
            "BP below 90",
        ),
        *("SpO2 under 92", "HR over 130", "GCS 3T", "SpO2 78L", "SBP 62L"),
    ],
)
def test_critical_value_is_read_or_reported(text):
    assert has_critical_value(f"dizzy, {text}")


@pytest.mark.parametrize(
    "text",
    [
        *(
            "SBP >90",
            "SpO2 >92%",
            "SpO2 above 92",
            "HR <130",
            "HR 80 -> 130",
            "HR => 130",
            "SBP <=90",
            "RR 24",
        ),
        *(
            "O2 40L",
            "SpO2 on 40L 98%",
            "sats 2L 98%",
            "SpO2 94L",
            "GCS 15T",
            "RR 16 over 24 hours",
            "desats 40L HFNC",
        ),
    ],
)
def test_other_value_is_not_critical(text):
    assert not has_critical_value(f"dizzy, {text}")


@pytest.mark.parametrize(
    ("column", "value", "expected"),
    [
        ("heartrate", ">130", 131),
        ("resprate", "> 24", 25),
        ("heartrate", ">=130", 130),
        ("heartrate", ">100", 100),
    ],
)
def test_strict_bound_in_a_cell_reaches_the_next_threshold(column, value, expected):
    assert parse_cell(column, value).value == expected
