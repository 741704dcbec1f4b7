"""The free text's vital signs and numeric codes, in a network without columns."""

import msgspec
import pytest

from peermoe.columns.note_filter import ImplicitCells, NoteFilter
from peermoe.matching import create_matcher
from peermoe.model import registry
from peermoe.simulation.network import SimulatedNetwork
from peermoe.text import Vocabulary

CODES = ("780.39", "780.52", "780.97", "780.79", "29857009", "29857011", "25064002", "25064009")


def train_network(visits, vocabulary=(), **options):
    spec = registry.create_spec("builtin", "12345", options=options)
    spec = msgspec.structs.replace(spec, vocabulary=Vocabulary(additions=vocabulary))
    network = SimulatedNetwork(
        registry.load_model(spec), registry.create_aggregator(spec), create_matcher("usage", spec)
    )
    for name in "abcd":
        network.add_clinic(name, *zip(*visits * 20, strict=True))
    for _ in range(8):
        network.run_round()
    return lambda texts: [row["label"] for row in network.answer_texts("a", texts).format_rows("12345")]


def test_neighbouring_codes_of_the_vocabulary_get_their_own_labels():
    visits = [(f"complaint {code}", 4 * (index % 2)) for index, code in enumerate(CODES)]
    predict_labels = train_network([*visits, ("complaint", 4)], (*CODES, "780.53"))
    assert predict_labels([f"complaint {code}" for code in (*CODES, "780.53")]) == [*"15151515", None]


def test_model_of_an_earlier_release_withholds_a_mild_label_beside_an_untrained_vital_sign():
    visits = [("cough. SpO2 98%", 4), ("cough. SpO2 88%", 3), ("cough", 4), ("chest pain", 1)]
    texts = ["cough. SpO2 88%", "cough. SpO2 60%", "cough. SaO2 88%"]
    assert train_network(visits, revision=1)(texts) == ["4", None, None]


@pytest.mark.parametrize(
    ("text", "expected_text", "expected_values"),
    [
        ("smoker: no HR 170", "smoker: no", [170]),
        ("no fever over 38", "no fever over 38", []),
        ("cough, 72% on 4L NC", "cough on 4L NC", [72]),
        ("FiO2 60% on mask", "FiO2 60% on mask", []),
        ("HR 150, repeat HR 185", "repeat", [185]),
        ("denies fever, HR 120, chest pain", "denies fever; chest pain", [120]),
    ],
)
def test_vital_signs_move_out_of_the_text(text, expected_text, expected_values):
    record = NoteFilter(Vocabulary(), (), True, ImplicitCells.MOVED).filter_note(text)
    assert getattr(record, "text", record) == expected_text
    assert [cell.value for cell in getattr(record, "implicit_cells", ())] == expected_values


def test_critical_value_that_is_not_read_is_reported():
    critical = [
        "VS: 170 60/30 40 65%",
        "MAP 40",
        "BP 60-30",
        "GCS E1V1M1",
        "breathing at 40 a minute",
        "SpO2 15%",
    ]
    normal = ["VS: 70 120/80 16 98%", "MAP 90", "GCS E4V5M6", "trouble breathing 2 minutes ago"]
    _, reports = NoteFilter(Vocabulary(), (), True, ImplicitCells.MOVED).read_notes(critical + normal)
    assert [row for row, report in reports.items() if report.unread_columns] == list(range(len(critical)))


def test_moved_vital_signs_still_make_a_text_familiar():
    predict_labels = train_network([("cough today. HR 80 RR 16", 4), ("chest pain today. HR 124 RR 22", 0)])
    text = "crushing chest pain radiating left arm diaphoretic nauseous clammy"
    assert predict_labels([text, f"{text}. HR 124 RR 22 BP 120/80"]) == [None, "1"]
