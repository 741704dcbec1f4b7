"""The vocabulary of a network that starts from a clinic's export."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from peermoe.config import NoteFormat
from peermoe.enrolment.genesis import ModelSettings
from peermoe.enrolment.restoration import create_restored_genesis
from peermoe.errors import InputError
from peermoe.model.export import write_model_file
from peermoe.model.protocol import SHARED
from peermoe.model.registry import load_clinic_model, load_model
from peermoe.text import Vocabulary

OPEN, EXTENDED = Vocabulary(is_closed=False), Vocabulary(additions=("qsofapos",))


def restore_vocabulary(directory, model, given=None):
    weights = {
        expert: model.create_initial_weights(expert) for expert in range(SHARED, model.spec.expert_count)
    }
    (path := directory / "export").write_bytes(write_model_file(model.spec, weights.pop(SHARED), weights))
    return create_restored_genesis("restored", path, ModelSettings(vocabulary=given)).model.vocabulary


def create_model(directory, network_vocabulary, setting=None):
    config = SimpleNamespace(
        notes=NoteFormat(),
        vocabulary=setting,
        state_directory=directory,
        role="clinic",
        model_factory=None,
        encoder_directory=None,
    )
    return load_clinic_model(ModelSettings(vocabulary=network_vocabulary).create_spec(), config)


@pytest.mark.parametrize("vocabulary", [OPEN, EXTENDED])
def test_clinic_without_a_filter_does_not_change_the_restored_network(tmp_path, vocabulary):
    assert restore_vocabulary(tmp_path, create_model(tmp_path, vocabulary, Path("none"))) == vocabulary


def test_words_are_added_to_the_exported_ones_except_for_a_clinics_names(tmp_path):
    (path := tmp_path / "words.txt").write_text("trialert baker")
    model, given = create_model(tmp_path, EXTENDED, path), Vocabulary(additions=("zynlontix",))
    assert restore_vocabulary(tmp_path, model, given).additions == ("qsofapos", "trialert", "zynlontix")


def test_earlier_export_without_a_filter_needs_an_explicit_vocabulary(tmp_path):
    model = load_model(ModelSettings(vocabulary=OPEN).create_spec())
    with pytest.raises(InputError, match="give --vocabulary none"):
        restore_vocabulary(tmp_path, model)
    assert [restore_vocabulary(tmp_path, model, given) for given in (OPEN, EXTENDED)] == [OPEN, EXTENDED]
