"""A body that keeps arriving is not refused as stalled, which clients would repeat."""

import asyncio
from unittest import mock

import pytest

from peermoe.errors import RefusalError
from peermoe.http_api import content
from peermoe.serving import api


def create_slow_request(chunk_bytes):
    """Its 150 chunks take at least 1.5 s."""
    chunks = iter(150 * [bytes(chunk_bytes)])

    async def read_chunk():
        await asyncio.sleep(0.01)
        return next(chunks, b"")

    return mock.Mock(headers={}, content_length=150 * chunk_bytes, content=mock.Mock(readany=read_chunk))


async def test_steady_body_outlasts_the_timeout(monkeypatch):
    monkeypatch.setattr(content, "HTTP_TIMEOUT_S", 1.0)
    assert await content.extend_body(create_slow_request(40_000), body := bytearray(), 10**7)
    assert len(body) == 6_000_000


async def test_body_below_the_minimum_rate_is_refused(monkeypatch):
    monkeypatch.setattr(content, "HTTP_TIMEOUT_S", 0.2)
    with pytest.raises(RefusalError, match="stall"):
        await content.extend_body(create_slow_request(1), bytearray(), 10**7)


async def test_slow_large_prediction_gets_a_final_refusal(monkeypatch):
    monkeypatch.setattr(api, "_LARGE_BODY_TIMEOUT_S", 0.2)
    prediction_api = mock.Mock(_large_request_lock=asyncio.Lock())
    with pytest.raises(RefusalError) as refusal:
        await api.PredictionApi._predict_request(prediction_api, create_slow_request(40_000))
    assert refusal.value.code == "request_too_large"
