"""Keeps the settings of a clinic's served releases beside its certificate, where they outlast `state`.

`clinic.toml` no longer names a removed column, and a fit that is repeated after a lost disk needs its unit.
"""

import logging
from pathlib import Path
from typing import Final, Literal

import msgspec

from peermoe.clinic.local_spec import compute_settings_digest, create_declared_spec
from peermoe.config import ClinicConfig
from peermoe.errors import InputError
from peermoe.ledger.records import ModelDescription
from peermoe.model.protocol import ModelSpec
from peermoe.storage.files import replace_file
from peermoe.storage.json_files import encode_json_file, read_json_file

logger = logging.getLogger(__name__)

_FILE_SUFFIX: Final = ".releases.json"
_MAX_ENTRY_COUNT: Final = 16


class ReleaseSettings(msgspec.Struct, frozen=True):
    """These are a manifest's."""

    model_digest: str
    model_id: str
    model: ModelDescription
    settings_digest: str
    # The result of `create_declared_spec`. Version 1 lacks it.
    declared_spec: ModelSpec | None = None


class _SettingsFile(msgspec.Struct):
    releases: list[ReleaseSettings]
    format_version: Literal[1, 2] = 2


def read_release_settings(config: ClinicConfig) -> list[ReleaseSettings]:
    """Return those of the last served release of each model, newest first."""
    if (path := _get_path(config)).exists():
        try:
            return read_json_file(path, _SettingsFile, "it is ignored").releases
        except InputError as error:
            logger.warning("%s", error)
    return []


def list_declared_specs(config: ClinicConfig) -> list[ModelSpec]:
    """The first one that has a column gives its last declared unit and FHIR sources."""
    return [item.declared_spec or item.model.spec for item in read_release_settings(config)]


def store_release_settings(config: ClinicConfig, settings: ReleaseSettings, is_new: bool) -> None:
    """`is_new` is False for a release that has been served before. Without own settings there is no file."""
    stored, spec = read_release_settings(config), settings.model.spec
    if not (stored or compute_settings_digest(spec)):
        return
    declared_spec = create_declared_spec(spec, config, list_declared_specs(config), is_new)
    if stored[:1] == [settings := msgspec.structs.replace(settings, declared_spec=declared_spec)]:
        return
    releases = [settings, *(item for item in stored if item.model_id != settings.model_id)]
    try:
        replace_file(_get_path(config), encode_json_file(_SettingsFile(releases[:_MAX_ENTRY_COUNT])))
    except InputError as error:
        logger.warning("the settings of the approved release have no second copy: %s", error)


def _get_path(config: ClinicConfig) -> Path:
    return config.credentials.certificate_file.with_suffix(_FILE_SUFFIX)
