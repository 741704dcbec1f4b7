"""`predict` and `evaluate` keep each request to a running clinic within the API's limits."""

import msgspec
import pytest

from peermoe.cli.predictor import Predictor
from peermoe.config import NoteFormat
from peermoe.errors import InputError

PREDICTOR = Predictor(("1", "2"), (), NoteFormat(), list, max_text_length=100_000)


def test_long_notes_are_divided_into_requests_below_32_mib():
    texts = ["cough"] * 600 + ["\x01" * 66_000] * 200
    batches = list(PREDICTOR.iterate_batches(texts))
    assert [text for batch in batches for text in batch] == texts
    assert all(len(batch) <= 512 and len(msgspec.json.encode(batch)) < 32 << 20 for batch in batches)


def test_note_above_the_limit_is_named_before_any_answer():
    with pytest.raises(InputError, match="note 601 has 100001 characters"):
        next(PREDICTOR.iterate_batches(["cough"] * 600 + ["a" * 100_001]))
