"""A critical reading after a normal one is used or reported, never dropped."""

import pytest

from peermoe.columns.cells import parse_cell
from peermoe.columns.mentions import MentionReader
from peermoe.columns.record import UNREADABLE_VALUE


@pytest.mark.parametrize(
    ("column", "value"),
    [
        ("o2sat", "98% (78% RA)"),
        ("o2sat", "98%, 78% on RA"),
        ("o2sat", "98%/78%"),
        ("o2sat", "98, 78 low"),
        ("o2sat", "98, 78 L"),
        ("o2sat", "97% on 70 L/min, 78 L"),
        ("o2sat", "97% on 70 L/min, 78% off O2"),
        ("o2sat", "98%, 58% on 2L O2"),
        ("o2sat", "97% RA, now 60% on 15L O2"),
        ("o2sat", "98%, 48% on air"),
        ("o2sat", "98%, 58.5% on RA"),
        ("o2sat", "0.98, 78% on RA"),
        ("heartrate", "80 sitting 160 lying"),
        ("sbp", "120 right 70 left"),
        ("o2sat", "98% on 2L, 78% off O2"),
        ("o2sat", "98% (78% o/e)"),
        ("heartrate", "80 bpm, 170 bpm"),
        ("temperature", "37 C 104 F"),
    ],
)
def test_cell_with_a_more_abnormal_second_reading_is_unreadable(column, value):
    assert parse_cell(column, value).problem == UNREADABLE_VALUE


@pytest.mark.parametrize(
    ("column", "value", "first_reading"),
    [
        ("temperature", "37 C 98.6 F", "37 C"),
        ("temperature", "100 F (38 C)", "100 F"),
        ("weight", "70 kg 154 lb", "70 kg"),
        ("o2sat", "78%, 98%", "78%"),
        ("o2sat", "98%, 97%", "98%"),
        ("o2sat", "88%, 78%", "88%"),
        ("o2sat", "78% RA, 92% on NRB", "78%"),
        ("o2sat", "96% RA, 99% on 2L", "96%"),
        ("o2sat", "96% on 80% O2", "96%"),
        *(("o2sat", f"94% {flow}", "94%") for flow in ("2L", "2LNC", "2LO2", "2 lpm", "on 2 litres")),
        *(
            ("o2sat", f"97% {flow}", "97%")
            for flow in ("on 70 L/min", "on 70L", "65 lpm", "HFNC 70 L", "70L via Airvo", "(80 litres)")
        ),
    ],
)
def test_repeated_reading_or_oxygen_flow_keeps_the_value(column, value, first_reading):
    assert parse_cell(column, value).value == parse_cell(column, first_reading).value is not None


@pytest.mark.parametrize(
    ("text", "expected_values", "expected_unread"),
    [
        ("HR 170's", [170], set()),
        ("sats 98% at home, 78% now", [98], {"o2sat"}),
        ("HR 80, 120, 170", [80], {"heartrate"}),
        ("HR/SpO2: 170/78", [], {"heartrate", "o2sat"}),
        ("T/P/R 37/170/20", [], {"heartrate"}),
        ("T/P/R 37/70/20", [], set()),
        ("HR 80, 20, 98%", [80], set()),
        ("HR 80, 170 cm", [80], set()),
        ("HR 80, 150/90", [80], set()),
        ("sats 98%, 40% venturi", [98], set()),
    ],
)
def test_critical_reading_in_a_series_is_used_or_reported(text, expected_values, expected_unread):
    unread_columns = []
    record = MentionReader(["heartrate", "o2sat"]).read_note(f"sore throat. {text}", unread_columns)
    assert ([cell.value for cell in record.cells], set(unread_columns)) == (expected_values, expected_unread)
