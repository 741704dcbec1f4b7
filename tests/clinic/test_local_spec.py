"""Which settings and which filter a clinic applies to each of its network's models."""

from pathlib import Path

import msgspec
import pytest

from peermoe.clinic.local_spec import create_current_spec, list_equivalent_model_ids, update_release_spec
from peermoe.columns.declaration import parse_declaration
from peermoe.config import ApiConfig, ClinicConfig, Credentials, NoteFormat
from peermoe.data.schema import bind_model_columns
from peermoe.errors import InputError
from peermoe.ledger.models import compute_model_id, describe_model, set_model
from peermoe.ledger.records import ModelDescription, NetworkCreated
from peermoe.model.conversion import check_filter
from peermoe.model.privacy import PrivacyBudget
from peermoe.model.protection import check_protective_options
from peermoe.model.registry import create_spec, set_training_options
from peermoe.text import TextFilter, Vocabulary

NAME, WORD = "wojciechowski", "cardarr"
GLUCOSE = "glucose:number:mg/dL"


def create_genesis(*declarations, **fields):
    spec = create_spec("builtin", "12345", columns=["text", *map(parse_declaration, declarations)])
    spec = msgspec.structs.replace(spec, **fields)
    return NetworkCreated(network="test", model=spec, encoding="lowrank", witnesses={}, initial_digests={})


def create_config(**fields):
    path = Path()
    return ClinicConfig(
        state_directory=path,
        genesis_file=path,
        credentials=Credentials(ca_file=path, certificate_file=path, key_file=path),
        api=ApiConfig(port=1, token_file=path),
        coordinator_addresses=["coordinator:1"],
        **fields,
    )


def replace_model(genesis, spec):
    return set_model(genesis, ModelDescription(spec, {}))


@pytest.mark.parametrize(
    ("vocabulary", "own_words", "expected"),
    [
        (Vocabulary(is_closed=False), None, [WORD]),
        (Vocabulary(additions=(WORD, NAME)), None, [WORD]),
        (Vocabulary(additions=(NAME,)), None, []),
        (Vocabulary(additions=(WORD, NAME)), NAME, [WORD, NAME]),
    ],
)
def test_only_the_clinic_can_let_a_further_word_pass(tmp_path, vocabulary, own_words, expected):
    founded = create_genesis(vocabulary=Vocabulary(additions=(WORD,)))
    genesis = replace_model(founded, msgspec.structs.replace(founded.model, vocabulary=vocabulary))
    (path := tmp_path / "words.txt").write_text(own_words or "")
    spec = create_current_spec(create_config(vocabulary=own_words and path), genesis)
    filtered = TextFilter(spec.vocabulary).filter_text(f"cough {WORD} and {NAME}")
    assert [word for word in (WORD, NAME) if word in filtered] == expected


@pytest.mark.parametrize("has_own_words", [False, True])
def test_coordinator_adds_no_word_in_a_network_that_was_founded_without_a_filter(tmp_path, has_own_words):
    founded = create_genesis(vocabulary=Vocabulary(is_closed=False))
    genesis = replace_model(founded, create_genesis(vocabulary=Vocabulary(additions=(NAME,))).model)
    (path := tmp_path / "words.txt").write_text(WORD)
    spec = create_current_spec(create_config(vocabulary=path if has_own_words else None), genesis)
    filtered = TextFilter(spec.vocabulary).filter_text(f"cough {WORD} and {NAME}")
    assert (WORD in filtered, NAME in filtered) == (has_own_words, False)


def test_clinic_of_a_private_network_refuses_a_later_model():
    founded = create_genesis(privacy=PrivacyBudget(1.0, 1, 3, 1.0, (0.0, 1.0), 1.0))
    with pytest.raises(InputError, match="differential privacy"):
        create_current_spec(create_config(), replace_model(founded, create_genesis().model))


def test_coordinator_refuses_to_turn_the_filter_off():
    with pytest.raises(InputError, match="only a clinic"):
        check_filter(create_genesis().model, create_genesis(vocabulary=Vocabulary(is_closed=False)).model)


@pytest.mark.parametrize(
    ("name", "weak", "strict"),
    [("reveal_single_note_terms", True, False), ("min_note_count", 1, 5), ("min_signature_note_count", 1, 3)],
)
def test_only_the_founding_model_can_have_a_weaker_protective_option(name, weak, strict):
    strict_spec = create_genesis().model
    weak_spec = set_training_options(strict_spec, {name: weak})
    for founding, expected in ((strict_spec, strict), (weak_spec, weak)):
        founded = create_genesis(options=founding.options)
        for spec, value in ((weak_spec, expected), (strict_spec, strict)):
            assert create_current_spec(create_config(), replace_model(founded, spec)).options[name] == value
    with pytest.raises(InputError, match=f"{name} is .*only `init`"):
        check_protective_options(strict_spec, weak_spec, strict_spec)
    check_protective_options(strict_spec, weak_spec, weak_spec)
    check_protective_options(weak_spec, set_training_options(weak_spec, {"sample_size": 9}), strict_spec)


def test_only_a_restored_model_accepts_the_unit_of_another_models_column():
    founded = create_genesis("heartrate:number")
    extended = replace_model(founded, create_genesis("heartrate:number", GLUCOSE).model)
    restored = set_model(extended, describe_model(founded))
    config = create_config(notes=NoteFormat(columns=("glucose:number:mmol/L",)))
    assert create_current_spec(config, extended).get_columns()[2].local_unit
    assert create_current_spec(config, restored) == founded.model
    with pytest.raises(InputError, match="not among"):
        create_current_spec(config, founded)
    config = create_config(notes=NoteFormat(columns=("glucoes:number:mmol/L",)))
    with pytest.raises(InputError, match="not among"):
        create_current_spec(config, restored)


def test_present_settings_replace_those_of_a_release_column_by_column():
    spec = create_genesis(GLUCOSE, "heartrate:number").model.apply_local_units(["glucose:number:mmol/L"])
    sources = "glucose=Observation:1", "heartrate=Observation:2"
    kept = bind_model_columns(NoteFormat(fhir_sources=("later=Observation:3",)), spec.get_columns(), sources)
    assert (kept.declarations, kept.fhir_sources) == (spec.get_columns(), sources)
    present = NoteFormat(columns=(GLUCOSE,), fhir_sources=("Heart Rate=Observation:4",))
    changed = bind_model_columns(present, spec.get_columns(), sources)
    assert changed.declarations[1].local_unit == changed.declarations[1].unit
    assert changed.fhir_sources == (*present.fhir_sources, sources[0])


def test_settings_that_were_declared_after_a_fit_outlast_their_entries():
    fitted = create_genesis(GLUCOSE, "heartrate:number").model
    fitted = msgspec.structs.replace(
        fitted, fhir_sources=("glucose=Observation:1", "heartrate=Observation:2")
    )
    notes = NoteFormat(columns=("glucose:number:mmol/L",), fhir_sources=("glucose=Observation:3",))
    served = update_release_spec(fitted, create_config(notes=notes), [])
    assert (
        served.get_columns() == fitted.apply_local_units(notes.columns).get_columns() != fitted.get_columns()
    )
    assert served.fhir_sources == ("glucose=Observation:3", "heartrate=Observation:2")
    for spec in (served, fitted):
        assert update_release_spec(spec, create_config(), [served, fitted]) == served


def test_stored_fit_outlasts_only_a_change_of_training_settings():
    founded = create_genesis(GLUCOSE)
    tuned = replace_model(founded, set_training_options(founded.model, {"sample_size": 9}))
    assert list_equivalent_model_ids(tuned) == {compute_model_id(founded), compute_model_id(tuned)}
    reduced = replace_model(tuned, create_genesis().model)
    assert list_equivalent_model_ids(reduced) == {compute_model_id(reduced)}
