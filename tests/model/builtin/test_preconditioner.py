import numpy as np

from peermoe.model import registry
from peermoe.model.builtin.features import extract_features
from peermoe.model.builtin.local_update import TrainingBatch, compute_linear_deltas
from peermoe.model.builtin.solver import compute_losses
from peermoe.model.builtin.spec import read_options
from peermoe.model.protocol import SHARED

COMPLAINTS = ["rash", "cough", "fracture"]
FILLER_WORDS = ["patient", "chart", "family", "plan", "nurse", "room"]
NOTE_COUNT = 200


def test_one_step_fits_the_complaints_among_words_that_repeat_in_every_note():
    generator, spec = np.random.default_rng(0), registry.create_spec("builtin", COMPLAINTS)
    shared, general = map(registry.load_model(spec).create_initial_weights, (SHARED, 0))
    labels = generator.integers(len(COMPLAINTS), size=NOTE_COUNT)
    texts = [" ".join([COMPLAINTS[label], *generator.choice(FILLER_WORDS, 1000)]) for label in labels]
    terms, logits = extract_features(texts, read_options(spec)).terms, np.zeros((3, NOTE_COUNT), np.float32)
    batch = TrainingBatch(np.arange(NOTE_COUNT), terms, labels, 0 * labels, labels < 0, logits, 1.0)
    compute_linear_deltas(batch, shared, {0: general["linear"]}, general["linear"], read_options(spec))
    # With the counts as the preconditioner it is 0.28.
    assert compute_losses(logits, labels).mean() < 0.2
