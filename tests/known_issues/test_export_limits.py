"""Open bugs of exports and of FHIR. The notes and resources are synthetic."""

from benchmarks.quality.datasets import generate_short_dataset
from peermoe.config import NoteFormat
from peermoe.data.exports import check_exports
from peermoe.data.fhir.visit import OTHER_VALUE, UnusedValue
from peermoe.protocol.answers import Prediction
from peermoe.serving.cds_hooks import _create_alternatives, _report_unused
from tests.data.test_fhir import create_visit, write_resources
from tests.data.test_visits import LABELS, list_visits, read_visits
from tests.model.builtin.test_collisions import predict_texts, train_network
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("Long identifiers that end in zeros replace no row")
def test_exact_identifier_of_19_digits_replaces_its_earlier_row(tmp_path):
    rows = "1767225600123000000,cough,4;1767225600123000000,cough,1"
    visits, _ = read_visits(tmp_path, "visit_id", {"a.csv": rows}, "visit_id")
    assert ("cough", "1") in visits
    with expect_known_bug():
        assert visits == [("cough", "1")]


@mark_known_bug("A patient merge that updates only the encounter drops its visit")
def test_visit_is_trained_on_after_a_patient_merge(tmp_path):
    encounter, *children = create_visit("7", "cough", 4)
    children = [item | {"subject": encounter["subject"]} for item in children]
    write_resources(tmp_path / "all_1.ndjson", [encounter, *children, *create_visit("8", "rash", 5)])
    merged = encounter | {"subject": {"reference": "Patient/survivor"}}
    write_resources(tmp_path / "all_2.ndjson", [merged], modified_at=10)
    visits = list_visits(check_exports(tmp_path, LABELS, NoteFormat()).train)
    assert ("rash", "5") in visits
    with expect_known_bug():
        assert ("cough", "4") in visits


@mark_known_bug("A coded reason that repeats the complaint can withhold a card's label")
def test_reason_code_that_repeats_the_note_keeps_the_label():
    network = train_network(generate_short_dataset(5, 0, False, 1000).clinics, is_closed=True)
    record = {"text": "sore throat"}
    unused = [UnusedValue("text", OTHER_VALUE, "Encounter/7", "Acute pharyngitis, unspecified")]
    texts = [item["text"] for item in (record, *_create_alternatives(record, unused))]
    result = predict_texts(network, texts)
    first, *others = (
        Prediction(None if reason else LABELS[index], dict.fromkeys(LABELS, 0.2), [])
        for index, reason in zip(result.label_indices, result.abstain_reasons, strict=True)
    )
    assert first.label in ("3", "4", "5")
    with expect_known_bug():
        assert _report_unused(first, unused, others, ["1", "2"]).label == first.label
