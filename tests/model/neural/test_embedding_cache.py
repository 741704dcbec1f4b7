import pytest

from peermoe.columns.note_filter import ImplicitCells, NoteFilter
from peermoe.model import registry, sampling
from peermoe.model.filtering import FilteredTrainer
from peermoe.model.neural import embedding_cache
from peermoe.model.neural.embedding_cache import EmbeddingCache
from peermoe.model.neural.embeddings import Embedder
from peermoe.model.neural.trainer import NeuralTrainer
from peermoe.text.vocabulary import Vocabulary
from tests.model.neural.test_model import CountingEncoder

TEXTS = ["x" * length for length in range(1, 41)]


@pytest.fixture(autouse=True)
def use_small_segments(monkeypatch):
    monkeypatch.setattr(embedding_cache, "_SEGMENT_RECORD_COUNT", 4)
    monkeypatch.setattr(embedding_cache, "_MAX_SEGMENT_COUNT", 5)


def list_encoded_texts(directory, texts, **options):
    """Embed `texts` as a restarted process does."""
    encoder = CountingEncoder()
    embedder = Embedder(encoder, "", 4, lambda: EmbeddingCache(directory, 8))
    embeddings = embedder.embed_notes(texts, False, **options)
    assert embeddings[:, 0].tolist() == list(map(len, texts))
    return encoder.texts


def read_segments(directory):
    return b"".join(path.read_bytes() for path in sorted(directory.iterdir()))


def test_interrupted_encoding_resumes_after_a_torn_record(tmp_path):
    def interrupt_encoding(activity, completed_count, _):
        if (activity, completed_count) == ("encoding notes", 6):
            raise InterruptedError

    with pytest.raises(InterruptedError):
        list_encoded_texts(tmp_path, TEXTS[:10], on_progress=interrupt_encoding)
    path = max(tmp_path.iterdir())
    path.write_bytes(path.read_bytes()[:-3])
    content = read_segments(tmp_path)
    assert list_encoded_texts(tmp_path, TEXTS[:10]) == TEXTS[5:10]
    assert read_segments(tmp_path).startswith(content)
    assert list_encoded_texts(tmp_path, TEXTS[:10]) == []


def test_oldest_segments_and_the_previous_format_are_deleted(tmp_path):
    (tmp_path / "clinic.safetensors").write_bytes(b"format 1")
    for start in range(0, len(TEXTS), 10):
        list_encoded_texts(tmp_path, TEXTS[start : start + 10])
    assert len(list(tmp_path.iterdir())) == 5
    assert list_encoded_texts(tmp_path, [TEXTS[0], TEXTS[-1]]) == TEXTS[:1]


@pytest.mark.parametrize("kept_count", [9, 0])
def test_deleted_notes_leave_the_disk(tmp_path, kept_count):
    embedder = Embedder(CountingEncoder(), "", 4, lambda: EmbeddingCache(tmp_path, 8))
    embedder.embed_notes(TEXTS[:10])
    record_bytes = len(read_segments(tmp_path)) // 10
    embedder.embed_notes(TEXTS[:kept_count])
    assert len(read_segments(tmp_path)) == kept_count * record_bytes
    assert list_encoded_texts(tmp_path, TEXTS[:10]) == TEXTS[kept_count:10]


@pytest.mark.parametrize("restarts", [False, True])
def test_note_that_a_large_site_deletes_leaves_the_disk(tmp_path, monkeypatch, restarts):
    monkeypatch.setattr(embedding_cache, "_MAX_SEGMENT_COUNT", 100)
    monkeypatch.setattr(sampling, "_MIN_PART_LENGTH", 1)
    spec, encoder = registry.create_spec("neural", "12", 400_000), CountingEncoder()

    def create_trainer():
        trainer = NeuralTrainer(spec, "a", Embedder(encoder, "", 4, lambda: EmbeddingCache(tmp_path, 8)))
        trainer.batch_length = 2
        return FilteredTrainer(trainer, NoteFilter(Vocabulary(), (), False, ImplicitCells.NONE), spec)

    trainer, texts = create_trainer(), [" ".join(count * ["cough"]) for count in range(1, 41)]
    for rotation in 2 * list(range(5)):
        assert not trainer.prepare_notes(texts, [0, 1] * 20, rotation).is_complete
    # A rotation keeps the earlier samples.
    assert len(set(encoder.texts)) == len(encoder.texts)
    deleted, remaining = texts[-2:], texts[:-2]
    assert list_encoded_texts(tmp_path, deleted) == []
    (create_trainer() if restarts else trainer).prepare_notes(remaining, [0, 1] * 19, 5)
    assert list_encoded_texts(tmp_path, deleted) == deleted


def test_trainer_deletes_the_records_that_an_earlier_model_has_added(tmp_path):
    spec = registry.create_spec("neural", ("1", "2"), 400_000)
    current, earlier = (registry.load_model(spec, cache_directory=tmp_path)._model._cache for _ in range(2))
    earlier.append_value(key := b"k" * embedding_cache.KEY_BYTES, bytes(768))
    current.retain_keys(())
    assert not any(key in path.read_bytes() for path in tmp_path.iterdir())
