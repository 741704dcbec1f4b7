"""Matches a clinic's columns, and the records of a request, to the columns of the network."""

from collections.abc import Iterator, Mapping, Sequence

import msgspec

from peermoe.config import NoteFormat
from peermoe.data.notes import join_cells
from peermoe.data.table import normalise_name
from peermoe.errors import InputError
from peermoe.model.columns import Note

JsonValue = str | int | float | bool | None

_MAX_COLUMN_COUNT = 64


def check_columns(columns: Sequence[str]) -> None:
    if len(columns) > _MAX_COLUMN_COUNT or len(set(map(normalise_name, columns))) < len(columns):
        raise InputError(
            f"the columns are {list(columns)}; expected at most {_MAX_COLUMN_COUNT} distinct names"
        )
    if not all(name.strip() and name.isprintable() for name in columns):
        raise InputError(f"the columns are {list(columns)}; expected printable names that are not empty")


def bind_columns(note_format: NoteFormat, columns: Sequence[str] | None) -> NoteFormat:
    """Return the format that reads the network's `columns`, or `note_format` if the network has none.

    The default `text_columns` mean the network's. Others must name the same structured columns, in any
    order; only the free text's column, which is first, may have another name.
    """
    if not columns:
        return note_format
    local = columns if note_format.text_columns == NoteFormat().text_columns else note_format.text_columns
    if sorted(map(normalise_name, local[1:])) != sorted(map(normalise_name, columns[1:])) or not local:
        raise InputError(
            f"the text columns are {list(local)}, but this network's are {list(columns)}; "
            "omit --text-column and text_columns to use the network's, which were fixed at its creation"
        )
    return msgspec.structs.replace(note_format, text_columns=(local[0], *columns[1:]))


def join_records(records: Sequence[Mapping[str, JsonValue]], note_format: NoteFormat) -> Iterator[Note]:
    """Yield each record's note. Other keys, such as a label, are ignored."""
    names = list(map(normalise_name, note_format.text_columns))
    # Records nearly always have the same keys, so each set of keys is matched once.
    matches: dict[tuple[str, ...], list[str]] = {}
    for index, record in enumerate(records):
        if (keys := matches.get(tuple(record))) is None:
            keys_by_name = {normalise_name(key): key for key in record}
            for name, column in zip(names, note_format.text_columns, strict=True):
                if name not in keys_by_name:
                    raise InputError(
                        f"records[{index}] has no column {column!r}; expected "
                        f"{list(note_format.text_columns)}, with null for a value that was not recorded"
                    )
            keys = matches[tuple(record)] = [keys_by_name[name] for name in names]
        yield join_cells(
            note_format, ["" if record[key] is None else str(record[key]).strip() for key in keys]
        )
