"""Threads share PyTorch's generator, but no thread's random numbers depend on another."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.model.pytorch.test_adapter import TEXTS, Clinic, Network, create_model, pytorch, torch
from tests.support.known_bugs import expect_known_bug, mark_known_bug


def create_projection_model(projections, draws_in_evaluation=False):
    class ProjectionNetwork(Network):
        def __init__(self):
            super().__init__()
            projection = torch.stack([torch.randn(4096) for _ in range(200)])
            self.register_buffer("projection", projection, persistent=False)
            projections.append(projection[-1, -1].item())

        def forward(self, numbers):
            logits = super().forward(numbers)
            return logits + torch.randn_like(logits) * self.training if draws_in_evaluation else logits

    def encode_texts(texts):
        return torch.tensor([int(text) if text.isdigit() else 0 for text in texts])

    return create_model(create_module=ProjectionNetwork, encode_texts=encode_texts)


def fit_offset(clinic, load_expert=None):
    clinic.trainer.personalise_model(1, clinic.shared, load_expert or clinic.weights.get)
    return clinic.trainer.export_personal()["offset"].tobytes()


@pytest.mark.parametrize("is_predicting", [False, True])
def test_modules_and_fits_are_equal_while_another_thread_draws_numbers(is_predicting):
    projections, is_done = [], threading.Event()
    clinic = Clinic(model := create_projection_model(projections, is_predicting))

    def compute_result():
        return clinic.predict_texts(TEXTS).tobytes() if is_predicting else fit_offset(clinic)

    def collect_results():
        results = {compute_result()}
        while not is_done.is_set():
            results.add(compute_result())
        return results

    expected = compute_result()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(collect_results)
        try:
            for _ in range(10):
                model.create_trainer("approved")
        finally:
            is_done.set()
    assert (len(set(projections)), future.result()) == (1, {expected})


def test_module_is_created_while_training_waits_for_an_expert():
    clinic = Clinic(model := create_projection_model([]))
    expected = fit_offset(clinic)
    with ThreadPoolExecutor(1) as executor:

        def load_expert(expert):
            executor.submit(model.create_trainer, "approved").result(timeout=60)
            return clinic.weights[expert]

        np.testing.assert_equal(fit_offset(clinic, load_expert), expected)


def test_routing_of_all_notes_gives_up_the_generator_after_each_batch(monkeypatch):
    clinic = Clinic(create_projection_model([], draws_in_evaluation=True))
    generator_class, events = pytorch.randomness.SeededGenerator, []
    release, encode = generator_class.__exit__, clinic.trainer._encode_texts
    monkeypatch.setattr(
        generator_class, "__exit__", lambda *arguments: events.append("release") or release(*arguments)
    )
    monkeypatch.setattr(
        clinic.trainer, "_encode_texts", lambda texts: events.append("encode") or encode(texts)
    )
    clinic.trainer.select_experts(1, clinic.shared)
    assert events.count("encode") > 1
    assert ("encode", "encode") not in itertools.pairwise(events)


@pytest.mark.parametrize(
    "draws_in_evaluation",
    [
        False,
        pytest.param(True, marks=mark_known_bug("A random PyTorch model's predictions wait for training")),
    ],
)
def test_prediction_is_answered_while_training_holds_the_generator(monkeypatch, draws_in_evaluation):
    clinic = Clinic(create_projection_model([], draws_in_evaluation))
    randomness, is_done_or_waiting = pytorch.randomness, threading.Event()
    acquire = randomness._acquire_generator
    # A training step runs in a `SeededGenerator`.
    with ThreadPoolExecutor(1) as executor, randomness.SeededGenerator(0):
        monkeypatch.setattr(randomness, "_acquire_generator", lambda: is_done_or_waiting.set() or acquire())
        future = executor.submit(clinic.predict_texts, ["0"])
        future.add_done_callback(lambda _: is_done_or_waiting.set())
        is_done_or_waiting.wait()
        is_answered = future.done()
    assert np.isfinite(future.result()).all()
    with expect_known_bug():
        assert is_answered
