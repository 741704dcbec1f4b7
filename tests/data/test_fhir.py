"""FHIR resources give the notes of the equivalent CSV file. The resources are synthetic."""

import base64
import json
import os

import pytest

from peermoe.columns.declaration import parse_declaration
from peermoe.config import NoteFormat
from peermoe.data.exports import DEBOUNCE_SECONDS, ExportDirectory, check_exports
from peermoe.data.notes import parse_notes
from peermoe.data.schema import bind_columns
from peermoe.errors import InputError
from tests.data.test_visits import LABELS, list_visits
from tests.support.cluster import write_test_data
from tests.support.commands import wait_until


def create_concept(code):
    return {"coding": [{"system": "http://loinc.org", "code": code}]}


def create_observation(name, encounter, code, minute=0, **fields):
    return {
        "resourceType": "Observation",
        "id": name,
        "code": create_concept(code),
        "encounter": {"reference": f"https://ehr.example/fhir/Encounter/{encounter}/_history/2"},
        "effectiveDateTime": f"2026-03-01T10:{minute:02}:00+01:00",
    } | fields


def create_visit(name, text, level, content_type="text/plain", encoding="utf-8", **fields):
    attachment = {"contentType": content_type, "data": base64.b64encode(text.encode(encoding)).decode()}
    period, patient = {"start": "2026-03-01T10:00:00+01:00"}, {"reference": f"Patient/p{name}"}
    return [
        {"resourceType": "Encounter", "id": name, "subject": patient, "period": period} | fields,
        {
            "resourceType": "DocumentReference",
            "id": f"d{name}",
            "type": create_concept("54094-8"),
            "context": {"encounter": [{"reference": f"Encounter/{name}"}]},
            "content": [{"attachment": attachment}],
        },
        create_observation(f"l{name}", name, "75636-1", valueInteger=level),
    ]


def create_deletion(url):
    return {"resourceType": "Bundle", "entry": [{"request": {"method": "DELETE", "url": url}}]}


def write_resources(path, resources, modified_at=0):
    path.write_text("".join(f"{json.dumps(resource)}\n" for resource in resources))
    os.utime(path, (modified_at, modified_at))


def test_resources_read_like_the_rows_of_a_table(tmp_path):
    columns = "text:text hr:number temp:number sbp:number weight:number:kg age:number sex:category dx:code"
    note_format = bind_columns(
        NoteFormat(fhir_sources=("dx=Encounter.reasonCode",)), list(map(parse_declaration, columns.split()))
    )
    pressure = [{"code": create_concept("8480-6"), "valueQuantity": {"value": 62, "comparator": "<"}}]
    resources = [
        *create_visit("a", "no fi\u00e8vre\nrash", 4, "text/plain; charset=cp1252", "cp1252"),
        *create_visit("b", r"{\rtf1 chest pain}", 3, "application/rtf", reasonCode=[create_concept("I21.9")]),
        {"resourceType": "Patient", "id": "pa", "birthDate": "2026-02-09", "gender": "female"},
        {"resourceType": "Patient", "id": "pb", "birthDate": "1961-03-01"},
        create_observation("1", "a", "8867-4", 30, valueQuantity={"value": 90}),
        create_observation("2", "a", "8867-4", 5, valueQuantity={"value": 170, "code": "{beats}/min"}),
        create_observation("3", "a", "8310-5", valueQuantity={"value": 101.5, "code": "[degF]"}),
        create_observation("4", "a", "29463-7", valueQuantity={"value": 9, "code": "[lb_av]"}),
        create_observation("5", "b", "85354-9", component=pressure),
        create_observation("6", "b", "8867-4", valueQuantity={"value": 80}, status="entered-in-error"),
        create_observation("7", "b", "75636-1", 9, valueCodeableConcept=create_concept("LA21752-3")),
    ]
    for resource_type in {resource["resourceType"] for resource in resources}:
        selected = [resource for resource in resources if resource["resourceType"] == resource_type]
        write_resources(tmp_path / f"{resource_type}.ndjson", selected)
    table = (
        "text,hr,temp,sbp,weight,age,sex,dx,label\n"
        "no fi\u00e8vre. rash,170 /min,101.5 degF,,9 lb,20 days,female,,4\n"
        "chest pain,,,<62,,65 years,,I21.9,2\n"
    )
    snapshot = check_exports(tmp_path, LABELS, note_format)
    expected = parse_notes(tmp_path / "train.csv", table, LABELS, note_format)
    assert list(snapshot.train.texts) == list(expected.texts)
    assert snapshot.train == expected
    assert snapshot.errors == []
    # The later heart rate, the earlier label, and the reason for a visit that has a note.
    assert [notice.split("'")[1] for notice in snapshot.notices] == ["hr", "label", "text"]


@pytest.mark.parametrize("is_update_older", [False, True])
def test_corrections_and_deletions_apply_whatever_the_order_of_the_files(tmp_path, is_update_older):
    visits = [resource for name in "abcde" for resource in create_visit(name, f"cough {name}", 5)]
    first, second = ({"meta": {"lastUpdated": f"2026-03-0{day}T00:00:00Z"}} for day in (1, 2))
    write_resources(tmp_path / "full.ndjson", [resource | first for resource in visits], 2 * is_update_older)
    updates = [
        create_observation("la", "a", "75636-1", valueInteger=1) | second,
        create_visit("b", "", 5, status="entered-in-error")[0] | second,
        *map(create_deletion, ("Encounter/c", "Patient/pd")),
    ]
    write_resources(tmp_path / "update.ndjson", updates, 1)
    snapshot = check_exports(tmp_path, LABELS, NoteFormat())
    assert list_visits(snapshot.train) == [("cough a", "1"), ("cough e", "5")]
    assert snapshot.errors + snapshot.notices == []


@pytest.mark.parametrize(
    ("resource", "message"),
    [
        ('{"resourceType": "Observation", "note": "Quill', "invalid FHIR JSON"),
        ("[" * 100_000, "invalid FHIR JSON"),
        (["Quill"], "the line has no resourceType"),
        (create_observation("1", "a", "8867-4", valueInteger="Quill"), "invalid FHIR JSON (Expected `int"),
        (create_observation("1", "a", "8867-4", effectiveDateTime="Quill"), "is no valid date"),
        (create_visit("a", "Quill", 1, "application/pdf")[1] | {"id": "2"}, "no attachment with `data`"),
        (create_visit("a", "Quill", 1, "text/plain; charset=undefined")[1], "unknown encoding 'undefined'"),
        (create_deletion("Patient?name=Quill"), "request.url is not TYPE/ID"),
    ],
    ids=range(8),
)
def test_malformed_resource_is_skipped_and_reported_without_its_content(tmp_path, resource, message):
    write_resources(path := tmp_path / "all.ndjson", create_visit("a", "cough", 4))
    path.write_text(f"{path.read_text()}{resource if isinstance(resource, str) else json.dumps(resource)}\n")
    snapshot = check_exports(tmp_path, LABELS, NoteFormat())
    (error,) = snapshot.errors
    assert list_visits(snapshot.train) == [("cough", "4")]
    assert error.startswith(f"{path}, row 4: ")
    assert message in error
    assert "Quill" not in error


def test_clinic_keeps_its_notes_when_new_resources_are_invalid(tmp_path):
    now = 1000.0
    exports = ExportDirectory(tmp_path, LABELS, NoteFormat(), lambda: now)
    write_resources(tmp_path / "1.ndjson", create_visit("a", "cough", 4))
    exports.poll_notes()
    write_resources(tmp_path / "2.ndjson", [*create_visit("b", "rash", 9), *create_visit("c", "fall", 9)])
    exports.poll_notes()
    now += DEBOUNCE_SECONDS
    snapshot = exports.poll_notes()
    assert list_visits(snapshot.train) == [("cough", "4")]
    assert snapshot.errors[0].startswith(f"{tmp_path}/2.ndjson, row 1: unknown label '9'")


def test_unused_resources_are_reported_and_test_files_are_separate(tmp_path):
    orphans = create_visit("b", "rash", 5)[1:]
    write_resources(tmp_path / "all.ndjson", [*create_visit("a", "cough", 4), *orphans])
    write_resources(tmp_path / "test.ndjson", create_visit("c", "fall", 3))
    write_resources(tmp_path / "Condition.ndjson", [{"resourceType": "Condition", "id": "1"}])
    snapshot = check_exports(tmp_path, LABELS, NoteFormat())
    assert (list_visits(snapshot.train), list_visits(snapshot.test)) == ([("cough", "4")], [("fall", "3")])
    assert snapshot.notices == [
        f"{tmp_path}/Condition.ndjson is not used, because none of its resources is a source of a column",
        f"{tmp_path}/all.ndjson: 2 resources are not used, because no file has their Encounter",
    ]


@pytest.mark.parametrize(
    ("sources", "message"),
    [((), "column 'ward' has no FHIR source"), (("ward=Location",), "expected COLUMN=SOURCE")],
)
def test_wrong_mapping_is_named(tmp_path, sources, message):
    write_resources(tmp_path / "all.ndjson", create_visit("a", "cough", 4))
    with pytest.raises(InputError, match=message):
        check_exports(tmp_path, LABELS, NoteFormat(("text", "ward"), fhir_sources=sources))


def test_running_clinic_trains_on_resources_and_applies_a_deletion(start_cluster, tmp_path):
    write_test_data(tmp_path, 5, note_limit=60)
    clinic = "clinic-0004"
    (tmp_path / clinic / "train.csv").unlink()
    visits = [create_visit(f"v{index}", f"chest pain HR {90 + index}", 2) for index in range(40)]
    write_resources(tmp_path / clinic / "full.ndjson", [resource for visit in visits for resource in visit])
    source = "label=Observation:http://loinc.org|75636-1"
    cluster = start_cluster("--round-interval", 0.5, "--fhir-source", source, data_directory=tmp_path)
    wait_until(lambda: clinic in {record["clinic"] for record in cluster.read_ledger("contribution_saved")})
    write_resources(tmp_path / clinic / "deleted.ndjson", [create_deletion("Encounter/v7")])
    wait_until(lambda: "the exports have 39 training notes" in cluster.read_log(clinic))
