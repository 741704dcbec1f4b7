import numpy as np
import pytest

from peermoe.data.note_store import LazySequence
from peermoe.model import registry
from peermoe.model.protocol import SHARED
from peermoe.model.sampling import draw_sample


def create_history(note_count, text="cough"):
    """Return the texts, the labels, and a list that records each read of a text."""
    read_rows = []
    texts = LazySequence(note_count, lambda row: read_rows.append(row) or text)
    return texts, LazySequence(note_count, lambda row: row * row % 7 % 2), read_rows


def draw_uniform_rows(note_count, rotation=0):
    sample = draw_sample(*create_history(note_count)[:2], 1500, rotation)
    return set(sample.rows[sample.is_uniform].tolist())


def test_small_history_is_used_whole():
    assert draw_uniform_rows(7500, rotation=3) == set(range(7500))


def test_sample_has_the_latest_notes_and_a_uniform_part():
    sample = draw_sample(*create_history(1_000_000)[:2], 1500)
    assert sample.rows[-1500:].tolist() == list(range(998_500, 1_000_000))
    counts = np.bincount(sample.rows[sample.is_uniform] // 100_000)
    assert 500 < counts.min() <= counts.max() < 700


def test_growth_replaces_its_share_of_the_sample_and_rotation_half():
    rows = draw_uniform_rows(200_000)
    assert 30 < len(draw_uniform_rows(202_000) - rows) < 100
    assert 2700 < len(draw_uniform_rows(200_000, rotation=1) - rows) <= 3000


def test_rotation_reaches_nearly_every_note():
    assert len(set().union(*(draw_uniform_rows(10_000, 2 * step) for step in range(10)))) > 9950


@pytest.mark.parametrize(
    ("note_count", "text"), [(2_000_000, "cough"), (5000, "cough " * 2000)], ids=["many", "long"]
)
def test_trainer_reads_a_bounded_sample_and_counts_the_whole_history(note_count, text):
    model = registry.load_model(registry.create_spec("builtin", ["a", "b"]))
    trainer, shared = model.create_trainer("clinic"), model.create_initial_weights(SHARED)
    texts, labels, read_rows = create_history(note_count, text)
    trainer.set_notes(texts, labels)
    assert len(read_rows) <= min(7500, 32e6 / len(text))
    assert trainer.count_usage(shared) == {0: note_count}
    (update,) = trainer.train_experts(1, shared, [0], model.create_initial_weights)
    # A fifth of the notes validate the first rounds.
    assert update.example_count == pytest.approx(0.8 * note_count, rel=0.1)


def test_step_shrinks_with_a_batch_that_is_cut_to_its_term_limit(monkeypatch):
    model, norms = registry.load_model(registry.create_spec("builtin", ["a", "b"])), []
    trainer, shared = model.create_trainer("clinic"), model.create_initial_weights(SHARED)
    trainer.set_notes(["cough"] * 3000, [0] * 3000)
    monkeypatch.setattr("peermoe.model.builtin.notes._MAX_MEAN_TERM_COUNT", 0)
    # Each note has three terms.
    for term_limit in (3 * 1500, 3 * 375):
        monkeypatch.setattr("peermoe.model.builtin.notes._MIN_TERM_LIMIT", term_limit)
        (update,) = trainer.train_experts(1, shared, [0], model.create_initial_weights)
        norms.append(np.linalg.norm(update.delta["linear"]))
    assert norms[1] == pytest.approx(norms[0] / 2, rel=0.05)
