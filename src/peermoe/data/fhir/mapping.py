"""Says which FHIR element or code fills each column."""

import re
from typing import Final, NamedTuple

from peermoe.columns.quantities import identify_column
from peermoe.config import NoteFormat
from peermoe.data.table import normalise_name
from peermoe.errors import InputError

BIRTH_DATE: Final = "Patient.birthDate"
_SOURCE_PATTERN: Final = re.compile(r"(?:Observation|DocumentReference):\S+|(?:Encounter|Patient)(?:\.\w+)+")
# In LOINC: the ESI and the acuity at first encounter; a triage note and a chief complaint.
_LABEL_SOURCES: Final = ["Observation:75636-1", "Observation:11283-9"]
_TEXT_SOURCES: Final = ["DocumentReference:54094-8", "Observation:8661-1", "Encounter.reasonCode"]
_LOINC_CODES: Final = {
    "temperature": "8310-5",
    "heartrate": "8867-4",
    "resprate": "9279-1",
    "o2sat": "59408-5 2708-6",
    "sbp": "8480-6",
    "dbp": "8462-4",
    "pain": "72514-3",
    "gcs": "9269-2",
    "weight": "29463-7",
    "height": "8302-2",
    "glucose": "2339-0 2345-7 15074-8",
}


class ColumnSources(NamedTuple):
    name: str
    # The first that has a value is used.
    sources: list[str]


def _find_default_sources(column: str) -> list[str]:
    quantity = identify_column(column).quantity
    if quantity is identify_column("age").quantity:
        return [BIRTH_DATE]
    if normalise_name(column) in ("sex", "gender"):
        return ["Patient.gender"]
    codes = (codes for name, codes in _LOINC_CODES.items() if identify_column(name).quantity is quantity)
    return [f"Observation:{code}" for code in next(codes, "").split()]


def map_columns(note_format: NoteFormat) -> list[ColumnSources]:
    """Return the label's column, the free text's and the structured ones. Raises InputError."""
    names = [note_format.label_column, *note_format.text_columns]
    declared: dict[str, list[str]] = {normalise_name(name): [] for name in names}
    for entry in note_format.fhir_sources:
        name, _, source = entry.rpartition("=")
        if normalise_name(name) not in declared or not _SOURCE_PATTERN.fullmatch(source):
            raise InputError(
                f"the FHIR source is {entry!r}; expected COLUMN=SOURCE with one of the columns {names}, and "
                "Observation:CODE, DocumentReference:CODE, Encounter.PATH or Patient.PATH"
            )
        declared[normalise_name(name)].append(source)
    defaults = [_LABEL_SOURCES, _TEXT_SOURCES, *map(_find_default_sources, names[2:])]
    columns = [
        ColumnSources(name, declared[normalise_name(name)] or sources)
        for name, sources in zip(names, defaults, strict=True)
    ]
    if unmapped := [column.name for column in columns if not column.sources]:
        raise InputError(
            f"column {unmapped[0]!r} has no FHIR source; add `--fhir-source {unmapped[0]}=Observation:CODE`, "
            "or that entry to fhir_sources"
        )
    return columns
