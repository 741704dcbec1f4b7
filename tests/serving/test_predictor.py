import asyncio
import json
import threading
from types import SimpleNamespace

import numpy as np

from peermoe.environment import HOST_ENVIRONMENT
from peermoe.model.protocol import SHARED
from peermoe.serving.prediction import Predictor
from peermoe.serving.versions import ServedVersion


class ParityModel:
    """Routes every text to expert 0, and labels it by the parity of its number. 13 makes it wait."""

    def __init__(self):
        self.versions = {SHARED: 1, 0: 1}
        self.is_waiting, self.may_continue = threading.Event(), threading.Event()
        self._predictor = Predictor(self.load_version, self, ["even", "odd"], HOST_ENVIRONMENT)

    def load_version(self, expert):
        return ServedVersion(expert, self.versions[expert], "", b"", {})

    def route_texts(self, texts, shared):
        if "13" in texts:
            self.is_waiting.set()
            assert self.may_continue.wait(30)
        return SimpleNamespace(experts=[[0]] * len(texts), numbers=np.array(list(map(int, texts))))

    def predict_batch(self, batch, shared, experts):
        return np.eye(2)[batch.numbers % 2]

    async def predict_texts(self, texts):
        return json.loads(b"".join(await self._predictor.predict_texts(texts)))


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
    assert await ParityModel().predict_texts([]) == {"predictions": [], "shared_version": 1}
