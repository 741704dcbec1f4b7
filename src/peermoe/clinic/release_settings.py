"""Keeps the settings of a clinic's served releases beside its certificate, where they outlast `state`.

`clinic.toml` no longer names a removed column, and a fit that is repeated after a lost disk needs its unit.
"""

import logging
from pathlib import Path
from typing import Final

import msgspec

from peermoe.clinic.local_spec import compute_settings_digest
from peermoe.config import ClinicConfig
from peermoe.errors import InputError
from peermoe.ledger.records import ModelDescription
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


class _SettingsFile(msgspec.Struct):
    releases: list[ReleaseSettings]


def read_release_settings(config: ClinicConfig) -> list[ReleaseSettings]:
    """Return those of the last served release of each model, newest first."""
    if (path := _get_path(config)).exists():
        try:
            return read_json_file(path, _SettingsFile, "it is ignored").releases
        except InputError as error:
            logger.warning("%s", error)
    return []


def store_release_settings(config: ClinicConfig, settings: ReleaseSettings) -> None:
    """A clinic that has never had settings of its own gets no file."""
    stored = read_release_settings(config)
    if stored[:1] == [settings] or not (stored or compute_settings_digest(settings.model.spec)):
        return
    releases = [settings, *(item for item in stored if item.model_id != settings.model_id)]
    try:
        replace_file(_get_path(config), encode_json_file(_SettingsFile(releases[:_MAX_ENTRY_COUNT])))
    except InputError as error:
        logger.warning("the settings of the approved release have no second copy: %s", error)


def _get_path(config: ClinicConfig) -> Path:
    return config.credentials.certificate_file.with_suffix(_FILE_SUFFIX)
