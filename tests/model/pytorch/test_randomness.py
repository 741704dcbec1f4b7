"""Threads share PyTorch's generator, but no thread's random numbers depend on another."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.model.pytorch.test_adapter import TEXTS, Clinic, Network, create_model, pytorch, torch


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


def test_routing_of_all_notes_leaves_the_generator_to_other_threads():
    clinic = Clinic(create_projection_model([], draws_in_evaluation=True))
    with ThreadPoolExecutor(1) as executor, pytorch.randomness.SeededGenerator(0):
        assert executor.submit(clinic.trainer.select_experts, 1, clinic.shared).result(60)


@pytest.mark.parametrize(
    "draw_numbers",
    [
        lambda x: torch.randn_like(x),
        lambda x: torch.rand(3) + torch.randint(9, (3,)) + torch.randperm(3),
        lambda x: torch.nn.functional.dropout(x, 0.5, True),
        lambda x: torch.nn.functional.gumbel_softmax(x),
        lambda x: torch.multinomial(x, 2),
        lambda x: torch.native_dropout(x, 0.5, True)[0],
    ],
)
def test_evaluation_draws_the_seeded_numbers_without_changing_the_process_wide_generator(draw_numbers):
    with pytorch.randomness.SeededGenerator(3):
        expected = draw_numbers(torch.ones(4, 6))
    state = torch.get_rng_state()
    with pytorch.randomness.ThreadGenerator(3):
        assert torch.equal(draw_numbers(torch.ones(4, 6)), expected)
    assert torch.equal(torch.get_rng_state(), state)


def test_copy_keeps_its_answers_while_the_original_is_fitted():
    clinic = Clinic(create_projection_model([]))
    expected, copy = clinic.predict_texts(TEXTS), clinic.trainer.copy_trainer()
    fit_offset(clinic)
    assert not np.array_equal(clinic.predict_texts(TEXTS), expected)
    clinic.trainer = copy
    np.testing.assert_array_equal(clinic.predict_texts(TEXTS), expected)


@pytest.mark.parametrize("draws_in_evaluation", [False, True])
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
    assert is_answered
