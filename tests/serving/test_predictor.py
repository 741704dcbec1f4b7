import asyncio
import json
import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from aiohttp import StreamReader
from aiohttp.test_utils import make_mocked_request

from peermoe.environment import HOST_ENVIRONMENT
from peermoe.model.protocol import SHARED
from peermoe.serving.api import PredictionApi
from peermoe.serving.bundle import Bundle
from peermoe.serving.prediction import Predictor
from peermoe.serving.versions import ServedVersion, Snapshot

SPEC = Mock(labels=["even", "odd"], columns=(), fhir_sources=(), get_columns=tuple)


class ParityModel:
    """Routes every text to expert 0, and labels it by the parity of its number. 13 makes it wait."""

    def __init__(self):
        self.versions = {SHARED: 1, 0: 1}
        self.is_waiting, self.may_continue = threading.Event(), threading.Event()
        self._predictor = Predictor(HOST_ENVIRONMENT)

    async def select_bundle(self):
        versions = {e: ServedVersion(e, version, "", bytes, {}) for e, version in self.versions.items()}
        return Bundle(SPEC, versions, self, {}, ())

    def route_texts(self, texts, shared):
        if "13" in texts:
            self.is_waiting.set()
            assert self.may_continue.wait(30)
        return SimpleNamespace(experts=[[0]] * len(texts), numbers=np.array(list(map(int, texts))))

    def predict_batch(self, batch, shared, experts):
        return np.eye(2)[batch.numbers % 2]

    async def predict_texts(self, texts):
        return json.loads(b"".join(await self._predictor.predict_texts(texts, await self.select_bundle())))


async def test_large_request_lets_a_small_one_pass_and_keeps_its_versions():
    model = ParityModel()
    large = asyncio.ensure_future(model.predict_texts(list(map(str, range(10_001, 1, -1)))))
    await asyncio.to_thread(model.is_waiting.wait)
    model.versions[0] = 2
    assert (await model.predict_texts(["1"]))["predictions"][0]["experts"] == [{"expert": 0, "version": 2}]
    model.may_continue.set()
    predictions = (await large)["predictions"]
    assert [prediction["label"] for prediction in predictions] == ["odd", "even"] * 5_000
    assert {prediction["experts"][0]["version"] for prediction in predictions} == {1}


@pytest.mark.parametrize(
    ("is_inline", "note_count", "expected_experts"),
    [(True, 3, {SHARED, 0, 1, 2}), (True, 2, {SHARED}), (False, 3, {SHARED})],
)
def test_only_a_large_batch_of_a_small_model_loads_its_experts_before_routing(
    is_inline, note_count, expected_experts
):
    versions = Snapshot(lambda expert: ServedVersion(expert, 1, "", bytes, {}))
    experts_at_routing = set()

    class RecordingModel(ParityModel):
        def route_texts(self, texts, shared):
            experts_at_routing.update(versions)
            return super().route_texts(texts, shared)

    bundle = Bundle(Mock(expert_count=3), versions, RecordingModel(), {}, (), None, is_inline)
    _, predictions = bundle.predict_notes(["1"] * note_count)
    assert experts_at_routing == expected_experts
    assert [row["label"] for row in predictions.format_rows(SPEC.labels)] == ["odd"] * note_count


@pytest.mark.parametrize("large_count", [1_000, 10_000])
async def test_medium_request_does_not_wait_for_a_batch_of_a_large_one(large_count):
    model = ParityModel()
    large = asyncio.ensure_future(model.predict_texts(["13"] * large_count))
    await asyncio.to_thread(model.is_waiting.wait)
    assert len((await model.predict_texts(["2"] * 200))["predictions"]) == 200
    model.may_continue.set()
    assert len((await large)["predictions"]) == large_count


async def test_large_chunked_bodies_are_read_one_at_a_time():
    def send_chunked_body(content):
        stream = StreamReader(Mock(), 1 << 16, loop=asyncio.get_running_loop())
        stream.feed_data(content)
        stream.feed_eof()
        return asyncio.ensure_future(api.answer_request(make_mocked_request("POST", "/", payload=stream)))

    model, padding = ParityModel(), b" " * (3 << 20)
    select_model = AsyncMock(return_value=await model.select_bundle())
    api = PredictionApi(lambda _: SPEC, model._predictor, select_model)
    large = [send_chunked_body(b'{"texts": ["13"]}' + padding) for _ in range(2)]
    await asyncio.to_thread(model.is_waiting.wait)
    assert (await send_chunked_body(b'{"texts": ["2"]}')).status == 200
    decoded_count = select_model.await_count
    model.may_continue.set()
    assert [response.status for response in await asyncio.gather(*large)] == [200, 200]
    assert decoded_count == 2


async def test_waiting_model_blocks_neither_the_event_loop_nor_other_requests():
    model = ParityModel()
    for _ in range(3):
        await model.predict_texts(["11"])
    waiting = asyncio.ensure_future(model.predict_texts(["13"]))
    await asyncio.to_thread(model.is_waiting.wait)
    assert (await model.predict_texts(["2"]))["predictions"][0]["label"] == "even"
    model.may_continue.set()
    assert (await waiting)["predictions"][0]["label"] == "odd"


async def test_empty_request_names_the_shared_version():
    assert await ParityModel().predict_texts([]) == {
        "predictions": [],
        "shared_version": 1,
        "channel": "latest",
    }
