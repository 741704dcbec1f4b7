"""`peermoe evaluate --local-only`: what the same model reaches on one clinic's notes alone."""

import math
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
import typer

from peermoe.clinic.local_spec import bind_spec, create_current_spec
from peermoe.config import ClinicConfig
from peermoe.data.exports import check_exports
from peermoe.data.notes import Notes
from peermoe.enrolment.stored_model import load_current_genesis
from peermoe.errors import InputError
from peermoe.model.evaluation import Evaluation, evaluate_predictions
from peermoe.model.prediction import Predictions
from peermoe.model.registry import load_local_model
from peermoe.simulation.local_only import LocalOnlyTraining

_SCORING_INTERVAL: Final = 5


class Comparison(msgspec.Struct, frozen=True, kw_only=True):
    training_note_count: int
    # The scored round with the highest accuracy. Choosing it on the test notes favours local-only training.
    round: int
    evaluation: Evaluation
    # Of always answering the commonest label of the training notes.
    constant_accuracy: float
    # The test notes that only one of the two models labels correctly.
    only_network_count: int
    only_local_count: int
    # Of the two-sided sign test on those two counts.
    p_value: float

    def format_lines(self) -> list[str]:
        result = self.evaluation
        under_triage = result.under_triage_rate
        return [
            f"Local-only training on {self.training_note_count} notes, at its best round ({self.round}):",
            f"Accuracy           {result.accuracy:.1%}",
            *([] if under_triage is None else [f"Under-triage       {under_triage:.1%}"]),
            f"Correct only with the network: {self.only_network_count} notes; only without it: "
            f"{self.only_local_count} (sign test, p = {self.p_value:.2g})",
            f"Always answering this clinic's commonest label scores {self.constant_accuracy:.1%}.",
        ]


def compute_sign_test(first_count: int, second_count: int) -> float:
    total = first_count + second_count
    tail = sum(math.comb(total, count) for count in range(min(first_count, second_count) + 1))
    return min(1.0, 2 * tail / (1 << total))


def compare_with_local_only(
    config: ClinicConfig, round_count: int, test: Notes, network: Predictions, urgent_indices: Sequence[int]
) -> Comparison:
    """Train in this process. The clinic's state directory is neither read nor written."""
    if (data_directory := config.data_directory) is None:
        raise InputError("--local-only needs the clinic's notes, but its configuration has no data_directory")
    labels, candidates = np.asarray(test.label_indices), {}
    with tempfile.TemporaryDirectory() as cache_directory:
        config = msgspec.structs.replace(config, state_directory=Path(cache_directory))
        model = load_local_model(create_current_spec(config, load_current_genesis(config)), config)
        note_format = bind_spec(config, model.spec)
        notes = check_exports(data_directory, model.spec.labels, note_format).train
        training = LocalOnlyTraining(model, notes.texts, notes.label_indices)
        for number in range(1, round_count + 1):
            training.run_round()
            if number % _SCORING_INTERVAL == 0 or number == round_count:
                candidates[number] = training.predict_texts(test.texts)
                typer.echo(f"Local-only training: round {number} of {round_count}", err=True)
    best_round = max(candidates, key=lambda number: int((candidates[number].label_indices == labels).sum()))
    is_local_correct = candidates[best_round].label_indices == labels
    is_network_correct = network.label_indices == labels
    only_network_count = int((is_network_correct & ~is_local_correct).sum())
    only_local_count = int((is_local_correct & ~is_network_correct).sum())
    return Comparison(
        training_note_count=len(notes.texts),
        round=best_round,
        evaluation=evaluate_predictions(candidates[best_round], test.label_indices, urgent_indices),
        constant_accuracy=float((labels == np.bincount(notes.label_indices, minlength=1).argmax()).mean()),
        only_network_count=only_network_count,
        only_local_count=only_local_count,
        p_value=compute_sign_test(only_network_count, only_local_count),
    )
