"""Which unit and FHIR source each release reads, through changes of `clinic.toml` and returns."""

import msgspec
import pytest

from peermoe.clinic.local_spec import create_local_spec, create_release_spec, update_release_spec
from peermoe.clinic.release_settings import ReleaseSettings, list_declared_specs, store_release_settings
from peermoe.config import Credentials, NoteFormat
from peermoe.ledger.records import ModelDescription
from peermoe.storage.json_files import encode_json_file
from tests.clinic.test_local_spec import GLUCOSE, create_config, create_genesis

SPEC = create_genesis(GLUCOSE).model
OWN_UNIT, OWN_SOURCE = "mmol/l", "glucose=Observation:1"
OWN_NOTES = NoteFormat(columns=(f"glucose:number:{OWN_UNIT}",), fhir_sources=(OWN_SOURCE,))
OWN_SETTINGS, NETWORK_SETTINGS = (OWN_UNIT, (OWN_SOURCE,)), ("", ())


class Clinic:
    """Fits and serves releases as `ReleaseLoader` does."""

    def __init__(self, directory, has_one_model):
        self.path = directory / "clinic.crt"
        self._has_one_model, self._specs, self._served_names = has_one_model, {}, set()

    def set_notes(self, notes):
        credentials = Credentials(ca_file=self.path, certificate_file=self.path, key_file=self.path)
        self.config = msgspec.structs.replace(create_config(notes=notes), credentials=credentials)

    def fit_release(self, name):
        spec = create_local_spec(SPEC, self.config)
        self._specs[name] = create_release_spec(spec, self.config, SPEC, list_declared_specs(self.config))

    def serve_release(self, name):
        if is_new := name not in self._served_names:
            self._served_names.add(name)
        if name not in self._specs:
            self.fit_release(name)
        declared = [] if is_new else list_declared_specs(self.config)
        self._specs[name] = spec = update_release_spec(self._specs[name], self.config, declared)
        model_id = "model" if self._has_one_model else name
        store_release_settings(
            self.config, ReleaseSettings(name, model_id, ModelDescription(spec, {}), ""), is_new
        )
        return spec.get_columns()[1].local_unit, spec.fhir_sources or ()


@pytest.fixture(params=[True, False], ids=["one-model", "several-models"])
def clinic(request, tmp_path):
    return Clinic(tmp_path, request.param)


@pytest.mark.parametrize("earlier_name", ["served", "evaluated"])
def test_later_release_keeps_its_settings_after_an_earlier_one_was_served(clinic, earlier_name):
    clinic.set_notes(OWN_NOTES)
    assert clinic.serve_release("served") == OWN_SETTINGS
    clinic.fit_release("evaluated")
    clinic.set_notes(NoteFormat())
    # The restart serves the approved release again.
    assert clinic.serve_release("served") == OWN_SETTINGS
    assert clinic.serve_release("later") == NETWORK_SETTINGS
    for _ in range(2):
        assert clinic.serve_release(earlier_name) == OWN_SETTINGS
        assert clinic.serve_release("later") == NETWORK_SETTINGS


def test_earlier_releases_take_settings_that_were_declared_and_deleted_since(clinic):
    clinic.set_notes(NoteFormat())
    assert [clinic.serve_release(name) for name in "abc"] == 3 * [NETWORK_SETTINGS]
    clinic.set_notes(OWN_NOTES)
    assert clinic.serve_release("c") == OWN_SETTINGS
    clinic.set_notes(NoteFormat())
    assert [clinic.serve_release(name) for name in "cabc"] == 4 * [OWN_SETTINGS]


def test_file_of_version_1_declares_the_settings_of_its_releases(clinic):
    clinic.set_notes(NoteFormat())
    spec = SPEC.apply_local_units(OWN_NOTES.columns)
    release = {
        "model_digest": "a",
        "model_id": "b",
        "model": ModelDescription(spec, {}),
        "settings_digest": "",
    }
    clinic.path.with_suffix(".releases.json").write_bytes(encode_json_file({"releases": [release]}))
    assert list_declared_specs(clinic.config) == [spec]
