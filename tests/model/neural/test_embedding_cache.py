import pytest

from peermoe.model.neural import embedding_cache
from peermoe.model.neural.embedding_cache import EmbeddingCache
from peermoe.model.neural.embeddings import Embedder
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
