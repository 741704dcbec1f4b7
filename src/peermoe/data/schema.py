"""Matches a clinic's columns, and the records of a request, to the columns of the network."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Annotated, Any

import msgspec

from peermoe.columns import Column, Note
from peermoe.columns.declaration import apply_local_declarations
from peermoe.columns.migration import resolve_column
from peermoe.config import NoteFormat
from peermoe.data.bound_format import BoundFormat, get_declarations
from peermoe.data.notes import join_cells
from peermoe.data.table import normalise_name
from peermoe.data.units_row import apply_unit_cell, find_unit_columns
from peermoe.errors import InputError

MAX_TEXT_LENGTH = 100_000
JsonText = Annotated[str, msgspec.Meta(max_length=MAX_TEXT_LENGTH)]
JsonValue = JsonText | int | float | bool | None
# A value that no column names is never decoded.
JsonRecord = Mapping[str, JsonValue | msgspec.Raw]

_VALUE_DECODER: msgspec.json.Decoder[JsonValue] = msgspec.json.Decoder(JsonValue)
_MAX_COLUMN_COUNT = 64
_MAX_KEY_COUNT = 10_000
_MAX_KEY_LENGTH = 300


def check_columns(columns: Sequence[str]) -> None:
    if len(columns) > _MAX_COLUMN_COUNT or len(set(map(normalise_name, columns))) < len(columns):
        raise InputError(
            f"the columns are {list(columns)}; expected at most {_MAX_COLUMN_COUNT} distinct names"
        )
    if not all(name.strip() and name.isprintable() for name in columns):
        raise InputError(f"the columns are {list(columns)}; expected printable names that are not empty")


def bind_columns(note_format: NoteFormat, columns: Sequence[Column | str]) -> BoundFormat:
    """Return the format that reads the network's `columns`, or those of `note_format` if it has none.

    The default `text_columns` mean the network's. Otherwise the first is the free text, which may have
    another name, and any further ones must be among the structured columns. All of those are read.
    """
    local = note_format.text_columns
    declarations = list(map(resolve_column, columns or local))
    names = [column.name for column in declarations]
    if columns and local != NoteFormat().text_columns:
        if not local or not set(map(normalise_name, local[1:])) <= set(map(normalise_name, names[1:])):
            raise InputError(
                f"the text columns are {list(local)}, but this network's are {names}; "
                "omit --text-column and text_columns to use the network's"
            )
        names[0] = local[0]
    fields: dict[str, Any] = msgspec.structs.asdict(note_format) | {
        "text_columns": tuple(names),
        "declarations": apply_local_declarations(declarations, note_format.columns),
    }
    return BoundFormat(**fields)


def bind_model_columns(
    note_format: NoteFormat, columns: Sequence[Column], fhir_sources: Sequence[str] = ()
) -> BoundFormat:
    """Return how one of a clinic's models reads every record, whether of an export, a request or a hook.

    A release's `columns` and `fhir_sources` have the settings of its fit. Those apply to each column for
    which `note_format`, which describes today's records, has none.
    """
    note_format = remove_other_columns(note_format, columns)
    unmapped = [item.name for item in columns if not select_sources(note_format.fhir_sources, [item.name])]
    sources = (*note_format.fhir_sources, *select_sources(fhir_sources, unmapped))
    return bind_columns(msgspec.structs.replace(note_format, fhir_sources=sources), columns)


def select_sources(fhir_sources: Sequence[str], columns: Iterable[str]) -> tuple[str, ...]:
    names = set(map(normalise_name, columns))
    return tuple(entry for entry in fhir_sources if normalise_name(entry.rpartition("=")[0]) in names)


def remove_other_columns(note_format: NoteFormat, columns: Sequence[Column]) -> NoteFormat:
    """A clinic's settings may name the columns of its other models."""
    if not columns:
        return note_format
    names, (first, *others) = [column.name for column in columns], note_format.text_columns
    text_columns = (first, *(item for item in others if normalise_name(item) in map(normalise_name, names)))
    return msgspec.structs.replace(
        note_format,
        text_columns=expand_explicit_columns(text_columns, names) if others else text_columns,
        columns=tuple(text for text in note_format.columns if _declares_column(text, columns)),
        fhir_sources=select_sources(note_format.fhir_sources, [note_format.label_column, first, *names]),
    )


def _declares_column(declaration: str, columns: Sequence[Column]) -> bool:
    try:
        apply_local_declarations(columns, [declaration])
    except InputError:
        return False
    return True


def check_known_columns(note_format: NoteFormat, models: Sequence[Sequence[Column]]) -> None:
    """Raises InputError for a column or a unit that fits none of `models`, whose first is the current."""
    formats = [remove_other_columns(note_format, columns) for columns in models if columns]
    first, *others = note_format.text_columns
    unknown = msgspec.structs.replace(
        note_format,
        text_columns=(first, *(name for name in others if all(name not in f.text_columns for f in formats))),
        columns=tuple(text for text in note_format.columns if all(text not in f.columns for f in formats)),
    )
    if models[0]:
        bind_columns(unknown, models[0])


def expand_explicit_columns(text_columns: Sequence[str], columns: Sequence[str]) -> tuple[str, ...]:
    """Return columns that a user named, such that `bind_columns` cannot take `text` for the default.

    Configuration files spell out the default, so it cannot have another value. Names ignore letter case.
    """
    if tuple(text_columns) != NoteFormat().text_columns or not columns or columns[0] == text_columns[0]:
        return tuple(text_columns)
    return (text_columns[0].capitalize(),)


def _match_keys(keys: Sequence[str], columns: Sequence[str]) -> list[list[str]]:
    """Return each column's keys: its exact name, or else every other spelling of it."""
    if len(keys) > _MAX_KEY_COUNT:
        raise InputError(f"has {len(keys)} keys; expected at most {_MAX_KEY_COUNT}")
    spellings: dict[str, list[str]] = {}
    for key in () if set(columns).issubset(keys) else keys:
        spellings.setdefault(normalise_name(key), []).append(key)
    matches = [
        [column] if column in keys else spellings.get(normalise_name(column), []) for column in columns
    ]
    if [] in matches:
        raise InputError(
            f"has no column {columns[matches.index([])]!r}; expected {list(columns)}, "
            "with null for a value that was not recorded"
        )
    return matches


def _format_value(key: str, value: JsonValue | msgspec.Raw) -> str:
    """Return the cell that a spreadsheet would export."""
    if isinstance(value, msgspec.Raw):
        try:
            value = _VALUE_DECODER.decode(value)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"has an invalid value for {key[:100]!r}: {error}") from None
    return "" if value is None else str(value).upper() if isinstance(value, bool) else str(value).strip()


def _read_value(record: JsonRecord, keys: Sequence[str]) -> str:
    if len(keys) == 1:
        return _format_value(keys[0], record[keys[0]])
    if len(values := {_format_value(key, record[key]) for key in keys} - {""}) > 1:
        raise InputError(f"has different values for {[key[:100] for key in keys[:5]]}, which name one column")
    return "".join(values)


def join_records(records: Iterable[JsonRecord], note_format: NoteFormat) -> Iterator[Note]:
    """Yield each record's note. Other keys, such as a label, are ignored."""
    # Records nearly always have the same keys, so they are matched only when they change.
    previous_keys, matches = None, list[list[str]]()
    columns, unit_columns = get_declarations(note_format), dict[int, int]()
    for index, record in enumerate(records):
        try:
            if (keys := tuple(record)) != previous_keys:
                previous_keys, matches = keys, _match_keys(keys, note_format.text_columns)
                unit_columns = (
                    find_unit_columns(columns, [key[:_MAX_KEY_LENGTH] for key in keys]) if columns[1:] else {}
                )
            values = [_read_value(record, match) for match in matches]
            for position, key_index in unit_columns.items():
                values[position] = apply_unit_cell(
                    columns[position], values[position], _read_value(record, [keys[key_index]])
                )
        except InputError as error:
            raise InputError(f"records[{index}] {error}") from None
        yield join_cells(note_format, values)
