"""Measurements as clinics write them, in a cell and in the free text."""

import pytest

from peermoe.columns import create_record, parse_cell
from peermoe.columns.mentions import MentionReader
from peermoe.columns.quantities import identify_column

COLUMNS = ("text", "age", "temperature", "heartrate", "resprate", "o2sat", "sbp", "dbp", "pain")
SATURATION_SPELLINGS = ["SpO2 RA 78%", "78% SpO2", "sats are 78%", "SpO2 on 2L 78%", "sats on room air 78"]
PRESSURE_SPELLINGS = ["sitting 60/30", "L arm 60/30", "has dropped to 60/30", "60's/30's", "60/30/40"]


@pytest.mark.parametrize(
    ("column", "expected", "spellings"),
    [
        ("sbp", 62, "62.0000|62.00000000000001|6.20E+01|6,2e1|62/30|62 / 30 mmHg|62/30 (41)|62/palp|62 (L)"),
        ("Systolic BP", 62, "L 62|62*|'62|BP 62/30|62 over 30|\uff16\uff12|62\u2193|62 @ 14:30|60-64"),
        ("heartrate", 170, "80-170|165-175|80 to 170"),
        ("sbp", 62, "62-120"),
        ("dbp", 80, "80|120/80|12/8"),
        ("O2 Sat", 78, "78%|78% RA|78%RA|78 on room air|0.78|SpO2 78"),
        ("temperature", 37, "37|37,0|37 C|37\u2103|98.6|98.6 \u00b0F|98.6 degF|37 C (98.6 F)|37 (oral)"),
        ("temp_f", 38, "100.4|38|38 C"),
        ("age", 0.25, "0.25|3 months|3 mo|3/12|3-month-old"),
        ("age", 20 / 365.25, "20 days|20d|2 wks 6 days"),
        ("age_months", 2.25, "27|2y 3m"),
        ("weight_lb", 3.28854, "7.25|7 lb 4 oz|3.28854 kg|3,288.54 g"),
        ("glucose", 99.088, "5.5 mmol/L|99.088 mg/dL"),
        ("pain", 7, "7/10|7 out of 10|6-8/10"),
        ("bnp", 1200, "1200|1,200|1200.0000|1.2E+03|1200 pg/mL|1200 (H)|>1200"),
        ("troponin", 0.0004, "0.0004|4e-04"),
    ],
)
def test_all_spellings_of_a_measurement_have_one_value(column, expected, spellings):
    for spelling in spellings.split("|"):
        cell = parse_cell(column, spelling)
        assert (cell.value, cell.words) == (pytest.approx(expected, rel=1e-5), ""), spelling
        assert parse_cell(column, cell.text) == cell


@pytest.mark.parametrize(
    ("column", "spelling", "problem"),
    [
        ("temperature", "986", "implausible_value"),
        ("sbp", "-1", "implausible_value"),
        ("age", "1975", "implausible_value"),
        ("heartrate", "80 kg", "incompatible_unit"),
        ("age", "20 jours", "incompatible_unit"),
        ("age", "18M", "unreadable_value"),
        ("o2sat", "98->84", "unreadable_value"),
        ("pain", "3/5", "unreadable_value"),
    ],
)
def test_an_ambiguous_cell_has_a_problem_and_no_value(column, spelling, problem):
    cell = parse_cell(column, spelling)
    assert (cell.value, cell.problem) == (None, problem)


def test_similar_names_are_not_vital_signs():
    names = ["ptt", "inr", "t4", "fio2", "o2 flow", "age group", "temperature site"]
    assert [name for name in names if identify_column(name).quantity] == []


@pytest.mark.parametrize(
    ("text", "remaining_text", "expected"),
    [
        ("rash, HR 170, BP 62/30, SpO2 78%", "rash", {"heartrate": 170, "sbp": 62, "dbp": 30, "o2sat": 78}),
        ("bp62/30 hr170 t39.5", "", {"sbp": 62, "dbp": 30, "heartrate": 170, "temperature": 39.5}),
        ("P 170 R 32", "", {"heartrate": 170, "resprate": 32}),
        ("pulse 80, then heart rate of 170 in triage", "then in triage", {"heartrate": 170}),
        ("20 day old, fever 104", "fever", {"age": 20 / 365.25, "temperature": 40}),
        ("rash, heart rate around 170, B.P. only 62", "rash", {"heartrate": 170, "sbp": 62}),
        ("rash, sats low 80s, temp. 104", "rash", {"o2sat": 80, "temperature": 40}),
        ("rash, BP per EMS 120/80 then 62/30", "rash", {"sbp": 62, "dbp": 80}),
        ("rash, SBP dropped from 120 to 62, HR 80->170", "rash", {"sbp": 62, "heartrate": 170}),
        ("HR 80 then 2 seizures", "then 2 seizures", {"heartrate": 80}),
        ("hypoxic to 78%, 62 systolic", "hypoxic", {"o2sat": 78, "sbp": 62}),
        ("vomited x2 HR 170", "vomited x2", {"heartrate": 170}),
        ("rash, HR 80 rising to 170", "rash", {"heartrate": 170}),
        ("rash, HR 80, now reads 170", "rash", {"heartrate": 170}),
        ("post op day 2 hr 170", "post op day 2", {"heartrate": 170}),
        ("rash, RR 5 times per minute", "rash times per minute", {"resprate": 5}),
        ("room 4 HR 35", "room 4", {"heartrate": 35}),
        ("rash, HR (bpm): 170, SpO2 (%): 78", "rash", {"heartrate": 170, "o2sat": 78}),
        *((f"rash, {text}", "rash", {"o2sat": 78}) for text in SATURATION_SPELLINGS),
        *((f"rash, BP {text}", "rash", {"sbp": 60, "dbp": 30}) for text in PRESSURE_SPELLINGS),
        ("rash, 62/30", "rash", {"sbp": 62, "dbp": 30}),
        ("chest pain 7/10, 78% on RA", "chest pain", {"pain": 7, "o2sat": 78}),
    ],
)
def test_vital_signs_in_the_text_fill_their_columns(text, remaining_text, expected):
    record = MentionReader(COLUMNS[1:]).read_note(text)
    assert record.text == remaining_text
    assert {cell.column: cell.value for cell in record.cells} == pytest.approx(expected)


def test_other_numbers_stay_in_the_text():
    texts = "chest pain 2 hours|pain 2 times|x 1 hr 30|R 2 fingers|O2 2L|G3 P2|T12 fracture|since Sat 25 Dec"
    for text in [
        *texts.split("|"),
        "no fever >101",
        "cut, 3 day old",
        "Advair 250/50",
        "eye, 20/40",
        "fell 12/10/57",
    ]:
        assert MentionReader(COLUMNS[1:]).read_note(text) == create_record(["text"], [text])


def test_the_more_abnormal_of_a_cell_and_the_text_counts():
    record = create_record(COLUMNS, ["HR 170, SpO2 98, 2 yo son", "30", "", "82", "", "78", "", "", ""])
    values = {cell.column: cell.value for cell in MentionReader(COLUMNS[1:]).read_note(record).cells}
    assert (values["heartrate"], values["o2sat"], values["age"]) == (170, 78, 30)


@pytest.mark.parametrize("column", ["heartrate", "marker"])
def test_a_custom_model_reads_one_spelling_of_a_number(column):
    assert {parse_cell(column, text).text for text in ("82", "82.0", "82.00", "82,0", "8.2E+01")} == {"82"}
    assert parse_cell(column, "12.10.2020").text == "12.10.2020"


@pytest.mark.parametrize(("mentioned", "expected"), [(32, 32), (900, 900), (6, 100), (110, 100)])
def test_glucose_without_a_unit_replaces_the_cell_if_it_is_abnormal_in_every_unit(mentioned, expected):
    record = create_record(["text", "glucose"], [f"weak, BG {mentioned}", "100"])
    assert MentionReader(["glucose"]).read_note(record).cells[0].value == expected


@pytest.mark.parametrize(
    "text",
    [
        *(
            "pulse radial 2+",
            "pulse 2+",
            "BP on 7/4/24 was normal",
            "SORE THROAT FOR 2 HR 30",
            "GTT 2 hr 160",
        ),
        *("RR 16 measured at 7", "low sugar 2 times this year", "glucose 3 tablets", "sugar at 2 pm normal"),
    ],
)
def test_counts_and_dates_replace_no_normal_cell(text):
    columns = ["text", "heartrate", "resprate", "sbp", "glucose"]
    record = create_record(columns, [text, "80", "16", "125", "105"])
    assert MentionReader(columns[1:]).read_note(record).cells == record.cells


@pytest.mark.parametrize(
    "text",
    [
        *("Pulse (!) 170", "Pulse: (!) 170", "HR (H) 170", "HR [HH]: 170", "HR \u2191170", "HR \u2192 170"),
        *("HR *170*", "**HR:** 170", "HR\n170", "<div>HR</div><div>170</div>", "HR | 170", "HR. 170"),
        *(
            "HR... 170",
            "HR; 170",
            "HR @ 170",
            "170 HR",
            "170 HR, 15 GCS",
            "15 GCS 170 pulse",
            "Time | HR | GCS\n10:00 | 80 | 15\n10:30 | 170 | 15",
            "HR | 170 | 60-100",
            "heart_rate 170",
            "Heart-rate 170",
            '{"hr": "170"}',
        ),
        *("'hr': 170", "triage_hr=170", "HR critical 170", "HR - irregular - 170", "HR\n170\nGCS\n15"),
        *("HR\tGCS\n170\t15", "| GCS | HR (bpm) |\n|---|---|\n| 15 | 170 |"),
    ],
)
def test_flags_and_layout_do_not_separate_a_value_from_its_label(text):
    record = MentionReader(COLUMNS[1:]).read_note(f"rash, {text}")
    assert {cell.column: cell.value for cell in record.cells} == {"heartrate": 170}


@pytest.mark.parametrize(
    "text",
    [
        *("took her pulse. 3 children", "high BP, 45, male", "1. check pulse\n2. cough", "fever. 40, male"),
        *("cough for 1 hr. 35 male", "pulse regular and glucose 180", "fell 1 hr ago on route 35"),
        *(
            "high BP since age 45",
            "cough, 36 HR",
            "cough for 30 hr",
            "7/10 pain",
            "room 35 pulse regular",
            "pulse taken by her mother 80",
            "high BP on metoprolol 50",
        ),
    ],
)
def test_number_in_another_clause_is_no_vital_sign(text):
    record = MentionReader(COLUMNS[2:]).read_note(text, unread_columns := [])
    assert (record.cells, unread_columns) == ((), [])


def test_abbreviated_label_after_a_word_reads_the_next_line():
    assert MentionReader(COLUMNS[1:]).read_note("sore throat SpO2\n78").cells[0].value == 78
