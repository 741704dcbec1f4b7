"""A prediction's body is decoded within bounded memory."""

import asyncio
import json
import tracemalloc
from unittest import mock

import pytest

from peermoe.errors import RefusalError
from peermoe.model import registry
from peermoe.serving.api import PredictionApi
from peermoe.serving.bundle import Bundle


def create_api(predictor):
    spec = registry.create_spec("builtin", "12")
    return PredictionApi(
        lambda _: spec, predictor, mock.AsyncMock(return_value=Bundle(spec, {}, None, {}, ()))
    )


def decode_notes(content):
    predictor = mock.AsyncMock()
    asyncio.run(create_api(predictor)._predict_content(None, content))
    return predictor.predict_texts.call_args.args[0]


@pytest.mark.parametrize(
    ("field", "element"), [(b"records", b'{"":0}'), (b"texts", b'"ab"'), (b"text_columns", b'"ab"')]
)
def test_too_many_elements_are_refused_before_they_are_decoded(field, element):
    content = bytearray(b'{"%b":[%b]}' % (field, b",".join([element] * 2_000_000)))
    tracemalloc.start()
    try:
        with pytest.raises(RefusalError, match="100000"):
            decode_notes(content)
        assert tracemalloc.get_traced_memory()[1] < 4 * len(content)
    finally:
        tracemalloc.stop()


def test_commas_in_notes_and_lists_under_other_keys_do_not_count():
    text = 'a,",[' * 10_000 + "\\"
    body = {"records": [{"text": text, "allergies": [0] * 50_000}] * 20}
    assert decode_notes(bytearray(json.dumps(body).encode())) == [text] * 20


@pytest.mark.parametrize(("note_count", "expected_count"), [(100_000, 1), (1000, 8)])
async def test_small_bodies_with_many_notes_are_answered_one_at_a_time(note_count, expected_count):
    active_counts, active_count = [], 0

    async def predict_texts(*_):
        nonlocal active_count
        active_counts.append(active_count := active_count + 1)
        await asyncio.sleep(0)
        active_count -= 1

    def create_request():
        content = mock.Mock(readany=mock.AsyncMock(side_effect=[body, b"", b""]))
        return mock.Mock(headers={}, content_length=len(body), content=content)

    body = json.dumps({"texts": ["cough"] * note_count}).encode()
    api = create_api(mock.Mock(predict_texts=predict_texts))
    await asyncio.gather(*(api._predict_request(create_request()) for _ in range(8)))
    assert (len(active_counts), max(active_counts)) == (8, expected_count)
