"""Reduces one line of FHIR JSON to the values that the mapping names. No error message quotes a value."""

import re
from collections.abc import Iterator, Set
from contextlib import suppress
from typing import Any, Final, NamedTuple
from urllib.parse import unquote

import msgspec

from peermoe.data.fhir.times import Interval, parse_interval
from peermoe.data.fhir.values import (
    OTHER_SUBJECT,
    UNKNOWN_MODIFIER,
    Value,
    decode_document,
    extract_values,
    has_modifier,
    select_elements,
)
from peermoe.errors import InputError, convert_input_errors

# The source of a document of another type that appends to, replaces or transforms a document.
RELATED_SOURCE: Final = "DocumentReference.relatesTo"

_WITHDRAWN_STATUSES: Final = ("entered-in-error", "cancelled", "superseded")
_REFERENCE_PATTERN: Final = re.compile(r"(?:^|/)([A-Z]\w+/[^/?]+)(?:/_history/[^/]+)?/?$")
_MAX_REFERENCE_LENGTH: Final = 500
# The time of the clinical event. `issued` and `date` are those of its record.
_START_PATHS: Final = (
    *("period.start", "effectiveDateTime", "effectiveInstant"),
    *("effectivePeriod.start", "effectivePeriod.end", "effectiveTiming.event"),
)


class Resource(NamedTuple):
    # `TYPE/ID`, as a reference names it.
    key: str
    line_number: int
    # The Unix time of `meta.lastUpdated`, and `meta.versionId` if that is a number.
    updated_at: float | None = None
    version: int | None = None
    is_removed: bool = False
    is_withdrawn: bool = False
    # Other references to this resource: its `fullUrl`, and searches for its identifiers.
    aliases: tuple[str, ...] = ()
    time: Interval = Interval()
    # The start of the clinical event, in its own time zone.
    start: str = ""
    # References.
    subjects: tuple[str, ...] = ()
    encounters: tuple[str, ...] = ()
    # The code and the target of each `relatesTo`.
    relations: tuple[tuple[str, str], ...] = ()
    # By source.
    values: tuple[tuple[str, Value], ...] = ()
    # The Unix time of `issued`, which orders two labels of one clinical time.
    issued_at: float | None = None


def _select_text(content: Any, *paths: str) -> str:
    for path in paths:
        if elements := select_elements(content, path):
            return str(elements[0])
    return ""


def _read_time(content: Any, *paths: str) -> Interval | None:
    path = next((path for path in paths if _select_text(content, path)), None)
    try:
        return parse_interval(_select_text(content, path)) if path else None
    except (ValueError, OverflowError):
        raise InputError(f"{path} is no valid date") from None


def _parse_key(url: str) -> str:
    match = None if "?" in url else _REFERENCE_PATTERN.search(url[-_MAX_REFERENCE_LENGTH:])
    return match[1] if match else ""


def _format_search(resource_type: str, identifier: Any) -> str:
    system, value = (_select_text(identifier, name) for name in ("system", "value"))
    return f"{resource_type}?identifier={system}|{value}" if value else ""


def _read_reference(element: Any, default_type: str) -> str:
    """Return a key if the reference has one, and otherwise the form of `Resource.aliases`."""
    url = _select_text(element, "reference").strip()
    if reference := _parse_key(url) or unquote(url):
        return reference
    identifier = next(iter(select_elements(element, "identifier")), None)
    return _format_search(_select_text(element, "type") or default_type, identifier)


def _read_references(content: Any, path: str, default_type: str) -> tuple[str, ...]:
    return tuple(
        filter(None, (_read_reference(item, default_type) for item in select_elements(content, path)))
    )


def _is_withdrawn(content: Any) -> bool:
    return any(_select_text(content, name) in _WITHDRAWN_STATUSES for name in ("status", "docStatus"))


def _read_values(
    content: Any, resource_type: str, subjects: Set[str], sources: Set[str]
) -> Iterator[tuple[str, Value]]:
    """A contained observation counts as a part of its container."""
    focuses = [_read_reference(item, "Patient") for item in select_elements(content, "focus")]
    is_other = not subjects >= {*focuses, *_read_references(content, "subject", "Patient")}
    problem = OTHER_SUBJECT if is_other else UNKNOWN_MODIFIER if has_modifier(content) else ""
    values = list(extract_values(content, resource_type, sources))
    for item in select_elements(content, "contained"):
        if _select_text(item, "resourceType") == "Observation" and not _is_withdrawn(item):
            values += _read_values(item, "Observation", subjects, sources)
    return ((source, Value("", problem=problem) if problem else value) for source, value in values)


def _convert_bundle(content: Any, line_number: int, sources: Set[str]) -> Iterator[Resource]:
    updated = _read_time(content, "meta.lastUpdated")
    for entry in select_elements(content, "entry"):
        if _select_text(entry, "request.method") == "DELETE":
            if not (key := _parse_key(_select_text(entry, "request.url"))):
                raise InputError("a deletion's request.url is not TYPE/ID")
            time = _read_time(entry, "response.lastModified") or updated
            yield Resource(key, line_number, time.start if time else None, is_removed=True)
        else:
            for item in select_elements(entry, "resource"):
                yield from _convert_resource(item, line_number, sources, _select_text(entry, "fullUrl"))


def _convert_resource(content: Any, line_number: int, sources: Set[str], url: str = "") -> list[Resource]:
    """`url` is the `fullUrl` of its entry in a bundle."""
    if not (resource_type := _select_text(content, "resourceType")):
        raise InputError("the line has no resourceType")
    if resource_type == "Bundle":
        return list(_convert_bundle(content, line_number, sources))
    if resource_type not in ("Encounter", "Patient", "Observation", "DocumentReference"):
        return []
    if not (identifier := _select_text(content, "id") or re.split("[:/]", url)[-1]):
        raise InputError("the resource has no id")
    # Nothing refers to an observation.
    identifiers = [] if resource_type == "Observation" else select_elements(content, "identifier")
    searches = (
        _format_search(resource_type, item) for item in (*identifiers, content.get("masterIdentifier"))
    )
    updated, version = _read_time(content, "meta.lastUpdated"), _select_text(content, "meta.versionId")
    resource = Resource(
        f"{resource_type}/{identifier}",
        line_number,
        updated.start if updated else None,
        int(version) if re.fullmatch(r"[0-9]{1,18}", version) else None,
        is_withdrawn=_is_withdrawn(content),
        aliases=tuple(filter(None, [url if url.startswith("urn:") else "", *searches])),
    )
    if resource.is_withdrawn:
        return [resource]
    subjects = _read_references(content, "subject", "Patient")
    values = tuple(dict.fromkeys(_read_values(content, resource_type, set(subjects), sources)))
    relations = tuple(
        (_select_text(item, "code"), next(iter(_read_references(item, "target", resource_type)), ""))
        for item in select_elements(content, "relatesTo")
    )
    if not values and any(code in ("appends", "replaces", "transforms") for code, _ in relations):
        values = ((RELATED_SOURCE, decode_document(content)),)
    # Beside a clinical time, an invalid `issued` does not invalidate the resource.
    with suppress(InputError):
        if issued := _read_time(content, "issued"):
            resource = resource._replace(issued_at=issued.start)
    encounter_path = "encounter" if resource_type == "Observation" else "context.encounter"
    return [
        resource._replace(
            time=_read_time(content, *_START_PATHS, "issued", "date") or resource.time,
            start=_select_text(content, *_START_PATHS),
            subjects=subjects,
            encounters=_read_references(content, encounter_path, "Encounter"),
            relations=relations,
            values=values,
        )
    ]


def parse_resources(line: bytes, line_number: int, sources: Set[str]) -> list[Resource]:
    """Return the line's resource, or the resources and deletions of its bundle. Raises InputError."""
    with convert_input_errors("the resource"):
        try:
            return _convert_resource(msgspec.json.decode(line), line_number, sources)
        except (msgspec.MsgspecError, RecursionError) as error:
            raise InputError(f"invalid FHIR JSON ({error})") from None
        except UnicodeDecodeError:
            raise InputError("the line is not valid utf-8") from None
