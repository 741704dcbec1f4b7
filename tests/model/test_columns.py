from unittest import mock

import numpy as np
import pytest

from peermoe.columns import join_words
from peermoe.config import NoteFormat
from peermoe.data.schema import bind_columns, join_records
from peermoe.errors import InputError
from peermoe.model import registry
from peermoe.model.evaluation import evaluate_predictions
from peermoe.model.prediction import Predictions
from peermoe.model.protocol import SHARED
from tests.support.trainers import filter_trainer

COLUMNS = ("complaint", "pain", "pain score", "seen by")
FORMAT = bind_columns(NoteFormat(), COLUMNS)


def join_values(*values):
    return next(join_records([dict(zip(COLUMNS, values, strict=True))], FORMAT))


def test_a_clinic_may_reorder_the_columns_and_rename_only_the_free_text():
    local = NoteFormat(("reason", "Seen_By", "PAIN", "pain score"))
    assert bind_columns(local, COLUMNS).text_columns == ("reason", *COLUMNS[1:])
    assert bind_columns(local, ()).text_columns == local.text_columns
    assert bind_columns(NoteFormat(("reason",)), COLUMNS).text_columns == ("reason", *COLUMNS[1:])
    for columns in ((), COLUMNS[::-1], (*COLUMNS, "age")):
        with pytest.raises(InputError, match="this network's are"):
            bind_columns(NoteFormat(columns), COLUMNS)


def test_numbers_are_measurements_and_other_values_are_text():
    notes = [
        join_values("chest pain 2\x1fpain 9", "7/10", "3,5", "nurse"),
        join_values("", None, "N/A", 0),
    ]
    assert list(map(join_words, notes)) == ["chest pain 2 pain 9 | seen by nurse", ""]
    assert [[cell.value for cell in note.cells] for note in notes] == [[7, 3.5, None], [None, None, 0]]


def test_a_custom_trainer_gets_a_record_as_one_filtered_string():
    trainer = mock.Mock()
    note = join_values("cough", "7/10", "3.0000", "Zebulon Quarrington")
    filter_trainer(trainer, registry.create_spec("builtin", "12", columns=COLUMNS)).set_notes([note], [0])
    trainer.set_notes.assert_called_once_with(["cough\x1fpain 7/10\x1fpain score 3\x1fseen by "], [0])


def test_names_and_record_numbers_in_a_column_change_no_update():
    model = registry.load_model(registry.create_spec("builtin", "12", columns=COLUMNS))
    shared, updates = model.create_initial_weights(SHARED), []
    for name, number in (("Zebulon Quarrington", 48151623420), ("Okonkwo", 99120034)):
        trainer = model.create_trainer("clinic")
        trainer.set_notes([join_values("cough", index, number, name) for index in range(20)], [0, 1] * 10)
        (update,) = trainer.train_experts(1, shared, [0], model.create_initial_weights)
        tensors = {**update.delta, **trainer.train_shared(1, shared, model.create_initial_weights).tensors}
        updates.append({name: tensor.tobytes() for name, tensor in tensors.items()})
    assert updates[0] == updates[1]


def test_an_abstention_is_wrong_and_under_triaged_but_not_miscalibrated():
    probabilities = np.array([[0.85, 0.1, 0.05]] * 3 + [[0.2, 0.15, 0.65]], np.float32)
    result = evaluate_predictions(
        Predictions(probabilities, [None, None, "empty_text", None]), [0, 2, 0, 2], [0]
    )
    assert (result.accuracy, result.abstention_rate, result.under_triage_rate) == (0.5, 0.25, 0.5)
    assert result.confusion_matrix == [[1, 0, 0, 1], [0, 0, 0, 0], [1, 0, 1, 0]]
    assert result.calibration_error == pytest.approx(0.35)
