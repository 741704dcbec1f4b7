"""Reads the prefetched resources of a CDS Hooks call as a record. See docs/fhir.md."""

from typing import Any, Final
from urllib.parse import quote

import msgspec

from peermoe.config import NoteFormat
from peermoe.data.bound_format import get_declarations
from peermoe.data.fhir.index import ResourceIndex
from peermoe.data.fhir.mapping import map_columns
from peermoe.data.fhir.resources import parse_resources
from peermoe.data.fhir.values import select_elements
from peermoe.data.fhir.visit import UnusedValue, Visit
from peermoe.errors import InputError

_INCOMPLETE_CODES: Final = ("incomplete", "timeout", "too-costly")


class _HookContext(msgspec.Struct, rename="camel"):
    patient_id: str
    encounter_id: str | None = None


class HookRequest(msgspec.Struct, rename="camel"):
    hook: str
    hook_instance: str
    context: _HookContext
    prefetch: dict[str, dict[str, Any] | None] = {}


class _SearchEntry(msgspec.Struct):
    resource: dict[str, Any]
    search: dict[str, Any] = {}


class _SearchBundle(msgspec.Struct):
    entry: list[_SearchEntry] = []
    link: list[dict[str, Any]] = []
    total: int = 0


class _Issue(msgspec.Struct):
    severity: str = ""
    code: str = ""


def _check_bundle(key: str, value: dict[str, Any]) -> None:
    """Raises InputError unless the search is complete."""
    try:
        bundle = msgspec.convert(value, _SearchBundle)
        match_count, issues = 0, list[_Issue]()
        for entry in bundle.entry:
            if entry.resource.get("resourceType") == "OperationOutcome":
                issues += msgspec.convert(entry.resource.get("issue", []), list[_Issue])
            else:
                match_count += entry.search.get("mode") != "include"
    except msgspec.ValidationError as error:
        raise InputError(f"prefetch[{key!r}] is no valid bundle: {error}") from None
    if bundle.total > match_count or any(
        i.get("relation") in ("next", "previous", "prev") for i in bundle.link
    ):
        raise InputError(f"prefetch[{key!r}] has another page or fewer entries than its total; expected all")
    if any(item.severity in ("error", "fatal") or item.code in _INCOMPLETE_CODES for item in issues):
        raise InputError(f"prefetch[{key!r}] has an OperationOutcome of a failed or incomplete search")


def _list_sources(note_format: NoteFormat) -> list[str]:
    """The label's sources are no input."""
    return [source for column in map_columns(note_format)[1:] for source in column.sources]


def create_templates(note_format: NoteFormat) -> dict[str, str]:
    sources = _list_sources(note_format)
    templates = {"encounter": "Encounter/{{context.encounterId}}"}
    if any(source.startswith("Patient.") for source in sources):
        templates["patient"] = "Patient/{{context.patientId}}"
    query = "patient={{context.patientId}}&encounter={{context.encounterId}}"
    if any(source.startswith("Observation:") for source in sources):
        # A search by `code` would miss components, such as the systolic pressure of a panel.
        templates["observations"] = f"Observation?{query}"
    if types := [source.partition(":")[2] for source in sources if source.startswith("DocumentReference:")]:
        templates["documents"] = f"DocumentReference?{query}&type={quote(','.join(types), ',')}"
    return templates


def _index_resources(body: HookRequest, note_format: NoteFormat) -> ResourceIndex:
    sources, resources = set(_list_sources(note_format)), []
    for key in create_templates(note_format):
        value = body.prefetch.get(key) or {}
        if key not in body.prefetch or value.get("resourceType") == "OperationOutcome":
            raise InputError(f"prefetch lacks the key {key!r}; this service does not query fhirServer")
        if value.get("resourceType") == "Bundle":
            _check_bundle(key, value)
        if "SUBSETTED" in select_elements(value, "meta.tag.code") + select_elements(
            value, "entry.resource.meta.tag.code"
        ):
            raise InputError(f"prefetch[{key!r}] has the tag SUBSETTED; expected whole resources")
        resources += parse_resources(msgspec.json.encode(value), 0, sources) if value else []
    return ResourceIndex((0, resource) for resource in resources)


def read_record(body: HookRequest, note_format: NoteFormat) -> tuple[dict[str, str], list[UnusedValue]]:
    """Raises InputError unless the prefetched resources are complete, since a part may get another label."""
    index, patient_key = _index_resources(body, note_format), f"Patient/{body.context.patient_id}"
    encounter = index.resources.get(f"Encounter/{body.context.encounter_id}")
    has_patient = "patient" in create_templates(note_format) and body.prefetch["patient"]
    if has_patient and patient_key not in index.resources:
        raise InputError("prefetch['patient'] is not the Patient with the context's patientId")
    if (
        not encounter
        or encounter.is_withdrawn
        or encounter.is_removed
        or index.has_other_subject(encounter, [patient_key])
    ):
        raise InputError("prefetch has no valid Encounter with the context's encounterId and patientId")
    subjects, children, unlinked = [patient_key, *index.list_subjects(encounter)], [], []
    for key, resource in index.resources.items():
        if resource.values and not key.startswith(("Encounter/", "Patient/")):
            if encounter.key in (encounters := index.list_encounters(resource)):
                children.append(resource)
            elif not encounters:
                unlinked.append(resource)
    if any(index.has_other_subject(resource, subjects) for resource in children + unlinked):
        raise InputError("prefetch has a resource whose subject is not the context's patientId")
    visit = Visit(index, encounter, children, subjects, unlinked)
    cells = visit.select_cells(get_declarations(note_format), map_columns(note_format)[1:])
    return dict(zip(note_format.text_columns, cells, strict=True)), visit.unused
