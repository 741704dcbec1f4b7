"""A model as one clinic reads records for it: with the clinic's units, FHIR sources and filter."""

from collections.abc import Sequence

import msgspec

from peermoe.blobs.store import compute_digest
from peermoe.columns import Column
from peermoe.config import ClinicConfig
from peermoe.data.bound_format import BoundFormat
from peermoe.data.schema import bind_model_columns, check_known_columns, remove_other_columns, select_sources
from peermoe.ledger.models import compute_model_id, get_founding_model, set_model
from peermoe.ledger.records import NetworkCreated
from peermoe.model.conversion import check_replaceable, keeps_weights
from peermoe.model.protection import restrict_spec
from peermoe.model.protocol import ModelSpec
from peermoe.model.registry import apply_clinic_settings
from peermoe.text import Vocabulary


def create_local_spec(spec: ModelSpec, config: ClinicConfig) -> ModelSpec:
    """Apply the settings that concern `spec`'s columns. Raises InputError."""
    notes = remove_other_columns(config.notes, spec.get_columns())
    return apply_clinic_settings(spec, msgspec.structs.replace(config, notes=notes))


def create_current_spec(config: ClinicConfig, genesis: NetworkCreated) -> ModelSpec:
    """Raises InputError, also for a setting of a column that the model lacks, which may be misspelt."""
    earlier_specs = [model.spec for model in genesis.earlier_models or ()]
    # A rollback restores a model without asking the clinics, whose settings are those of a later one.
    specs = [genesis.model, *(earlier_specs if genesis.model in earlier_specs else ())]
    check_known_columns(config.notes, [spec.get_columns() for spec in specs])
    if earlier_specs:
        check_replaceable(earlier_specs[0], genesis.model)
    return create_local_spec(restrict_spec(genesis.model, get_founding_model(genesis).spec), config)


def bind_spec(config: ClinicConfig, spec: ModelSpec) -> BoundFormat:
    return bind_model_columns(config.notes, spec.get_columns(), spec.fhir_sources or ())


def create_release_spec(
    spec: ModelSpec, config: ClinicConfig, current: ModelSpec, served_specs: Sequence[ModelSpec]
) -> ModelSpec:
    """Return the local `spec` with its FHIR sources.

    `config` may no longer name a column that `current` lacks. Its settings then are those of the first of
    `served_specs` that has it.
    """
    columns, sources = list(spec.get_columns()[1:]), list[str]()
    for index, column in enumerate(columns):
        is_removed = column.format_declaration() not in map(Column.format_declaration, current.get_columns())
        if is_removed and (match := _find_served_column(column, served_specs)):
            columns[index] = column if column.local_unit else match[1]
            sources += select_sources(match[0].fhir_sources or (), [column.name])
    return _replace_settings(spec, config, columns, sources)


def update_release_spec(
    spec: ModelSpec, config: ClinicConfig, served_specs: Sequence[ModelSpec]
) -> ModelSpec:
    """Return a fitted release's `spec` with the last declared settings, so that they outlast their entries.

    Those of `config` precede those of `served_specs`, which are results of `create_declared_spec`.
    """
    columns, sources = list(spec.get_columns()[1:]), list[str]()
    for index, column in enumerate(columns):
        served, later = _find_served_column(column, served_specs) or (spec, column)
        columns[index] = later if later.local_unit else column
        sources += select_sources(served.fhir_sources or (), [column.name]) or select_sources(
            spec.fhir_sources or (), [column.name]
        )
    notes = remove_other_columns(config.notes, spec.get_columns())
    return _replace_settings(spec, config, columns, sources).apply_local_units(notes.columns)


def create_declared_spec(
    spec: ModelSpec, config: ClinicConfig, declared_specs: Sequence[ModelSpec], is_new: bool
) -> ModelSpec:
    """Return a served release's `spec` with only the settings that the other releases are to take.

    A release can keep a setting that the clinic has dropped since, so only `config` replaces one of
    `declared_specs`. A release that `is_new` also ends those that it was fitted without.
    """
    columns, sources = list(spec.get_columns()[1:]), list[str]()
    for index, column in enumerate(columns):
        declared, declared_column = _find_served_column(column, declared_specs) or (spec, column)
        if column.local_unit or not is_new:
            columns[index] = declared_column
        if select_sources(spec.fhir_sources or (), [column.name]) or not is_new:
            sources += select_sources(declared.fhir_sources or (), [column.name])
    notes = remove_other_columns(config.notes, spec.get_columns())
    return _replace_settings(spec, config, columns, sources).apply_local_units(notes.columns)


def _find_served_column(column: Column, served_specs: Sequence[ModelSpec]) -> tuple[ModelSpec, Column] | None:
    matches = (
        (served, item)
        for served in served_specs
        for item in served.get_columns()[1:]
        if item.format_declaration() == column.format_declaration()
    )
    return next(matches, None)


def _replace_settings(
    spec: ModelSpec, config: ClinicConfig, columns: list[Column], sources: Sequence[str]
) -> ModelSpec:
    """`config`'s FHIR sources precede `sources`."""
    if columns != list(spec.get_columns()[1:]):
        spec = msgspec.structs.replace(spec, declarations=tuple(columns))
    bound = bind_model_columns(config.notes, spec.get_columns(), sources)
    fhir_sources = select_sources(bound.fhir_sources, [column.name for column in columns])
    return msgspec.structs.replace(spec, fhir_sources=fhir_sources or msgspec.UNSET)


def compute_settings_digest(spec: ModelSpec) -> str:
    """Empty without settings of the clinic's own. A column may later get another unit or source."""
    sources, vocabulary = spec.fhir_sources or (), spec.vocabulary or Vocabulary()
    settings = (
        [column.name for column in spec.get_columns() if column.local_unit],
        [name for name in spec.columns or () if select_sources(sources, [name])],
        [vocabulary.is_closed, *vocabulary.additions] if vocabulary.network else [],
    )
    return compute_digest(msgspec.json.encode(settings)) if any(settings) else ""


def list_equivalent_model_ids(genesis: NetworkCreated) -> set[str]:
    """Return those of the current model, and of earlier ones with only other training settings."""
    current = genesis.model
    return {compute_model_id(genesis)} | {
        compute_model_id(set_model(genesis, model))
        for model in genesis.earlier_models or ()
        if msgspec.structs.replace(model.spec, options=current.options) == current
        and keeps_weights(model.spec, current)
    }
