import asyncio
import json
import threading
from types import SimpleNamespace

import numpy as np

from peermoe.clinic.prediction import Predictor
from peermoe.clinic.served_model import ServedVersion
from peermoe.model.protocol import SHARED


class ParityTrainer:
    """Routes every text to expert 0, and labels it by the parity of its number."""

    def route_texts(self, texts, shared):
        return SimpleNamespace(experts=[[0]] * len(texts), numbers=np.array(list(map(int, texts))))

    def predict_batch(self, batch, shared, experts):
        return np.eye(2)[batch.numbers % 2]


class StoredModel:
    def __init__(self):
        self.versions = {expert: ServedVersion(expert, 1, "", b"", {}) for expert in (SHARED, 0)}

    async def load_version(self, expert):
        return self.versions[expert]


async def test_large_request_lets_a_small_one_pass_and_keeps_its_versions():
    model = StoredModel()
    predictor = Predictor(model, ParityTrainer(), ["even", "odd"])
    large = asyncio.ensure_future(predictor.predict_texts(list(map(str, range(10_000))), {}))
    await asyncio.sleep(0)
    await predictor.predict_texts(["1"], {})
    assert not large.done()
    model.versions[0] = model.versions[0]._replace(version=2)
    predictions = json.loads(await large)["predictions"]
    assert [prediction["label"] for prediction in predictions] == ["even", "odd"] * 5_000
    assert {prediction["experts"][0]["version"] for prediction in predictions} == {1}


async def test_only_a_request_like_an_earlier_quick_one_runs_on_the_event_loop(monkeypatch):
    monkeypatch.setattr("time.thread_time", lambda: 0.0)
    trainer, is_inline = ParityTrainer(), []

    def route_texts(texts, shared):
        is_inline.append(threading.current_thread() is threading.main_thread())
        return ParityTrainer().route_texts(texts, shared)

    trainer.route_texts = route_texts
    predictor = Predictor(StoredModel(), trainer, ["even", "odd"])
    for texts in (["1"], ["2"], ["1" + " " * 50_000], ["1"] * 2048, ["1"] * 2048):
        await predictor.predict_texts(texts, {})
    assert is_inline == [False, True] + [False] * 5


async def test_empty_request_names_the_shared_version():
    answer = await Predictor(StoredModel(), ParityTrainer(), ["even", "odd"]).predict_texts([], {})
    assert json.loads(answer) == {"predictions": [], "shared_version": 1}
