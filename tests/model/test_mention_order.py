"""Which number belongs to which label, in runs of vital signs."""

import pytest

from peermoe.columns.mentions import MentionReader


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("cough, temp 100 SpO2 78 tachy.", {"o2sat": 78}),
        ("cough, temp: 100 SpO2 78 HR.", {"o2sat": 78}),
        ("sore throat, age 72 HR 170 pain, worse today", {"heartrate": 170}),
        ("female, 72 HR 170 pain, worse today", {"heartrate": 170}),
        ("sore throat, temp 99 SpO2 78 HR 80 BP", {"o2sat": 78, "heartrate": 80}),
        ("sore throat, RR 16 HR 80 SpO2 98 BP.", {"o2sat": 98, "heartrate": 80}),
        ("bed 72 HR 170 SpO2 98 BP.", {"o2sat": 98, "heartrate": 170}),
        ("cough, on 28% O2, SpO2 98", {"o2sat": 98}),
        ("cough, SpO2 98% on 24% O2", {"o2sat": 98}),
        ("headache for 2 hr, 7/10 pain", {}),
        ("cough for 12 hr, 98% SpO2", {"o2sat": 98}),
        ("cough for 3 hr, 170 HR", {"heartrate": 170}),
        ("rash, 170 HR, 80 SpO2", {"o2sat": 80, "heartrate": 170}),
        ("rash, 170 HR 80 SpO2", {"o2sat": 80, "heartrate": 170}),
        ("rash with 36 HR, 80 SpO2", {"o2sat": 80, "heartrate": 36}),
        ("cough with 78% SpO2 96 HR", {"o2sat": 78, "heartrate": 96}),
        ("cough, VS 120/80 BP 170 HR 98% SpO2", {"o2sat": 98, "heartrate": 170}),
        ("rash, 170 HR 98% SpO2 2/10 pain", {"o2sat": 98, "heartrate": 170}),
        ("cough, 78% SpO2 96 HR regular", {"o2sat": 78, "heartrate": 96}),
        ("sore throat, HR 80 at 14:30", {"heartrate": 80}),
        ("SpO2 98% (09:20)", {"o2sat": 98}),
        ("SpO2 98% (ref 90-100)", {"o2sat": 98}),
        ("SpO2 98% 36.8", {"o2sat": 98}),
    ],
)
def test_each_label_gets_its_own_number(text, expected):
    unread_columns = []
    record = MentionReader(["heartrate", "o2sat"]).read_note(text, unread_columns)
    assert ({cell.column: cell.value for cell in record.cells}, unread_columns) == (expected, [])


@pytest.mark.parametrize("text", ["rash with 170 HR 98 SpO2", "bed 12 HR 170 SpO2 98 BP."])
def test_critical_value_in_an_ambiguous_order_is_reported(text):
    unread_columns = []
    MentionReader(["heartrate", "o2sat"]).read_note(text, unread_columns)
    assert unread_columns == ["heartrate"]


def test_long_series_without_punctuation_is_read():
    """With exponential backtracking, this takes hours."""
    text = "HR 88 BP 124/80 RR 16 Temp 36.8 SpO2 98% GCS 15 " * 2000 + "HR 170"
    record = MentionReader(["hr", "bp", "rr", "temp", "spo2", "gcs"]).read_note(text, [])
    assert [cell.value for cell in record.cells] == [170, 124, 16, 36.8, 98, 15]
