"""Each resource that matches a source is used or reported, in training and by CDS Hooks, in any order."""

import random

import msgspec
import pytest

from peermoe.columns.declaration import parse_declaration
from peermoe.config import NoteFormat
from peermoe.data.exports import check_exports
from peermoe.data.schema import bind_columns, join_records
from peermoe.errors import InputError
from peermoe.protocol.answers import Prediction
from peermoe.serving.cds_hooks import _create_alternatives, _report_unused
from peermoe.serving.prefetch import HookRequest, read_record
from tests.data.test_fhir import create_concept, create_visit, write_resources
from tests.data.test_visits import LABELS, list_visits
from tests.support.fhir_visits import COLUMNS, GeneratedVisit, create_attachment, create_relation

NOTE_FORMAT = bind_columns(NoteFormat(), list(map(parse_declaration, COLUMNS)))
MODIFIER = {"modifierExtension": [{"url": "https://ehr.example/negated", "valueBoolean": True}]}
PDF = {"content": [create_attachment("%PDF", "application/pdf")]}
# The column, the reason, and the arguments of a further resource.
UNUSED_VALUES = [
    ("hr", "other_value", "8867-4", {"valueInteger": 29}),
    ("hr", "unreadable_value", "8867-4", {"valueSampledData": {"data": "29 28"}}),
    ("hr", "unreadable_value", "8867-4", {"dataAbsentReason": create_concept("error")}),
    ("hr", "unreadable_value", "8867-4", {"interpretation": [create_concept("LL")]}),
    ("hr", "absent_value", "8867-4", {"dataAbsentReason": create_concept("not-performed")}),
    ("hr", "absent_value", "8867-4", {"dataAbsentReason": create_concept("NASK")}),
    ("hr", "absent_value", "8867-4", {"dataAbsentReason": {"text": "Patient refused"}}),
    ("hr", "unreadable_value", "8867-4", {"dataAbsentReason": {"text": "unrecordable"}}),
    ("hr", "other_subject", "8867-4", {"valueInteger": 29, "focus": [{"display": "fetus"}]}),
    ("hr", "unknown_modifier", "8867-4", {"valueInteger": 29} | MODIFIER),
    ("hr", "no_encounter", "8867-4", {"valueInteger": 29, "encounter": None}),
    ("text", "unknown_modifier", None, MODIFIER),
    ("text", "unreadable_attachment", None, PDF),
    ("text", "unreadable_attachment", None, {"content": [{"attachment": {"url": "Binary/1"}}]}),
]


def read_call(visit):
    return read_record(msgspec.convert(visit.create_call(), HookRequest), NOTE_FORMAT)


def read_export(directory, resources):
    write_resources(directory / "all.ndjson", resources)
    return check_exports(directory, LABELS, NOTE_FORMAT)


def parse_record(record):
    return next(join_records([record], NOTE_FORMAT))


@pytest.mark.parametrize("seed", range(40))
def test_every_layout_and_order_gives_the_visits_record(tmp_path, seed):
    visit = GeneratedVisit(random.Random(seed))
    assert not any(cell.problem for cell in parse_record(visit.record).cells)
    assert read_call(visit) == (visit.record, [])
    resources = visit.list_resources()
    bundle = {"resourceType": "Bundle", "entry": [{"resource": resource} for resource in resources]}
    snapshot = read_export(tmp_path, [bundle] if seed % 2 else resources)
    assert list_visits(snapshot.train) == [(parse_record(visit.record), str(visit.label))]
    assert snapshot.errors + snapshot.notices == []


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("column", "reason", "code", "fields"), UNUSED_VALUES, ids=range(len(UNUSED_VALUES)))
def test_unused_value_is_reported_and_changes_no_cell(tmp_path, seed, column, reason, code, fields):
    visit = GeneratedVisit(random.Random(seed))
    resource = (
        visit.create_observation(code, **fields) if code else visit.create_document("stab wound", **fields)
    )
    visit.children.append(resource)
    record, unused = read_call(visit)
    assert (record, [(item.column, item.reason) for item in unused]) == (visit.record, [(column, reason)])
    snapshot = read_export(tmp_path, visit.list_resources())
    assert list(snapshot.train.texts) == [parse_record(visit.record)]
    (message,) = snapshot.errors + snapshot.notices
    assert "not used" in message


@pytest.mark.parametrize("time", ["2026", "2026-03", "2026-03-01", "2026-03-01T09:30:00", None])
@pytest.mark.parametrize(("rate", "other_rate"), [(180, 75), (75, 180)])
def test_reading_with_an_incomplete_time_hides_no_abnormal_one(time, rate, other_rate):
    visit = GeneratedVisit(random.Random(1))
    visit.children = [
        visit.create_observation("8867-4", valueInteger=rate),
        visit.create_observation("8867-4", valueInteger=other_rate, effectiveDateTime=time),
    ]
    record, (unused,) = read_call(visit)
    assert (record["hr"], unused.text, unused.reason) == ("180", "75", "ambiguous_order")


@pytest.mark.parametrize(("birth_date", "age"), [("2026-02-19", "10 days"), ("2026-02", "1-28 days")])
def test_age_without_a_period_is_that_at_the_first_observation_or_is_reported(birth_date, age):
    visit = GeneratedVisit(random.Random(1))
    visit.encounter.pop("period", None)
    visit.patient["birthDate"] = birth_date
    assert read_call(visit)[0]["age"] == age
    visit.children = [visit.create_document("cough")] * 2
    assert [(item.column, item.reason) for item in read_call(visit)[1]] == [("age", "unreadable_value")]


@pytest.mark.parametrize(
    "subject", [{"reference": "Patient/other"}, {"identifier": {"system": "mrn", "value": "2"}}]
)
def test_note_of_another_patient_is_never_read(tmp_path, subject):
    visit = GeneratedVisit(random.Random(1))
    visit.patient["identifier"] = [{"system": "mrn", "value": "1"}]
    visit.children.append(visit.create_document("refill", subject=subject))
    with pytest.raises(InputError, match="subject is not the context's patientId"):
        read_call(visit)
    snapshot = read_export(tmp_path, visit.list_resources())
    assert list(snapshot.train.texts) == [parse_record(visit.record)]
    assert "is not the encounter's patient" in snapshot.notices[0]


def test_addendum_without_its_note_is_reported():
    visit = GeneratedVisit(random.Random(1))
    visit.children.append(visit.create_document("at bedside", **create_relation("appends", {"id": "absent"})))
    assert "missing_document" in [item.reason for item in read_call(visit)[1]]


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("label_id", ["la", "second"])
def test_visit_whose_latest_label_is_ambiguous_is_reported_and_not_trained_on(tmp_path, step, label_id):
    resources = [*create_visit("b", "rash", 5), *create_visit("a", "cough", 4)]
    resources.append(resources[-1] | {"id": label_id, "valueInteger": 1})
    write_resources(tmp_path / "all.ndjson", resources[::step])
    snapshot = check_exports(tmp_path, LABELS, NoteFormat())
    assert list_visits(snapshot.train) == [("rash", "5")]
    assert "which label is the latest" in snapshot.errors[0]


@pytest.mark.parametrize(
    ("label", "fields", "other_label", "expected_label"),
    [
        ("4", {"valueInteger": 29}, "4", "4"),
        ("4", {"valueInteger": 29}, "5", "4"),
        ("4", {"valueInteger": 29}, "1", None),
        ("4", {"valueInteger": 29}, None, None),
        ("4", {"valueRatio": {}}, "4", None),
        ("4", {}, None, "4"),
        ("2", {"valueRatio": {}}, None, "2"),
    ],
)
def test_mild_label_is_withheld_if_an_unused_value_may_hide_a_finding(
    label, fields, other_label, expected_label
):
    visit = GeneratedVisit(random.Random(1))
    visit.children.append(visit.create_observation("8867-4", **fields))
    record, unused = read_call(visit)
    alternatives, probabilities = _create_alternatives(record, unused), dict.fromkeys(LABELS, 0.2)
    assert all(item == record | {"hr": "29"} for item in alternatives or ())
    others = alternatives and [Prediction(other_label, probabilities, [])]
    prediction = _report_unused(Prediction(label, probabilities, []), unused, others, ["1", "2"])
    assert (prediction.label, [item.field for item in prediction.ignored]) == (expected_label, ["hr"])
