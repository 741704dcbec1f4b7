import random

import msgspec

from benchmarks.short_rows import write_data_directory
from peermoe.config import NoteFormat
from peermoe.data import generate
from peermoe.data.notes import read_notes
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import registry
from peermoe.model.prediction import compute_predictions
from peermoe.simulation.network import SimulatedNetwork
from peermoe.text import Vocabulary
from tests.support.known_bugs import expect_known_bug, mark_known_bug


def count_answered_nonsense(directory, column):
    spec = registry.create_spec("builtin", tuple("12345"))
    model = registry.load_model(msgspec.structs.replace(spec, vocabulary=Vocabulary(is_closed=False)))
    network = SimulatedNetwork(
        model, registry.create_aggregator(spec), create_matcher(DEFAULT_STRATEGY, spec)
    )
    for path in sorted(directory.glob("*/train.csv")):
        notes = read_notes(path, spec.labels, NoteFormat((column,)))
        network.add_clinic(path.parent.name, notes.texts, notes.label_indices)
    for _ in range(6):
        network.run_round()
    generator, trainer = random.Random(0), model.create_trainer("clinic")
    texts = [
        " ".join("".join(generator.choices("bcdfghjklmnpqrstvwxz", k=6)) for _ in range(3))
        for _ in range(2000)
    ]
    batch = trainer.route_texts(texts, network.shared)
    predictions = compute_predictions(trainer, texts, batch, network.shared, network.export_experts(), {})
    return predictions.abstain_reasons.count(None)


def test_network_of_short_complaints_without_a_vocabulary_refuses_nonsense(tmp_path):
    write_data_directory(5, 1000, 0, tmp_path / "data")
    assert count_answered_nonsense(tmp_path / "data", "complaint") < 20


@mark_known_bug("Unrelated text can get an acuity")
def test_hash_collisions_make_no_nonsense_familiar(tmp_path):
    generate.write_data_directory(generate.generate_clinics("skew", 20, 0, "reference"), tmp_path / "data")
    answered_count = count_answered_nonsense(tmp_path / "data", "text")
    with expect_known_bug():
        assert answered_count == 0
