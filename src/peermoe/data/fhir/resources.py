"""Reduces one line of FHIR JSON to the values that the mapping names. No error message quotes a value."""

import functools
import re
from collections.abc import Iterator, Sequence, Set
from contextlib import suppress
from typing import Any, Final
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
_MAX_VERSION_LENGTH: Final = 18
# The time of the clinical event. `issued` and `date` are those of its record.
_START_PATHS: Final = (
    *(("period", "start"), ("effectiveDateTime",), ("effectiveInstant",)),
    *(("effectivePeriod", "start"), ("effectivePeriod", "end"), ("effectiveTiming", "event")),
)
_RECORD_PATHS: Final = (("issued",), ("date",))
_UNKNOWN_TIME: Final = Interval()


class Resource(msgspec.Struct, frozen=True, gc=False):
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
    time: Interval = _UNKNOWN_TIME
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


def _select_text(content: Any, name: str, inner_name: str = "") -> str:
    """Return the first element that `select_elements` would, without its lists."""
    if type(content) is not dict or (child := content.get(name)) is None:
        return ""
    if type(child) is list:
        elements = select_elements(content, f"{name}.{inner_name}")
        return str(elements[0]) if elements else ""
    return _select_text(child, inner_name) if inner_name else str(child)


def _parse_time(text: str, *path: str) -> Interval:
    try:
        return parse_interval(text)
    except (ValueError, OverflowError):
        raise InputError(f"{'.'.join(path)} is no valid date") from None


def _read_time(content: Any, *path: str) -> float | None:
    return _parse_time(text, *path).start if (text := _select_text(content, *path)) else None


def _read_event_time(content: dict[str, Any]) -> tuple[Interval, str]:
    """Return the values of `Resource.time` and `Resource.start`."""
    is_empty = False
    for path in (*_START_PATHS, *_RECORD_PATHS):
        if path[0] in content:
            if text := _select_text(content, *path):
                return _parse_time(text, *path), "" if is_empty or path in _RECORD_PATHS else text
            is_empty |= bool(select_elements(content, ".".join(path)))
    return _UNKNOWN_TIME, ""


# Consecutive resources often have the same patient and encounter.
@functools.lru_cache(maxsize=256)
def _search_key(url_suffix: str) -> str:
    return match[1] if (match := _REFERENCE_PATTERN.search(url_suffix)) else ""


def _parse_key(url: str) -> str:
    return "" if "?" in url else _search_key(url[-_MAX_REFERENCE_LENGTH:])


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
    references = []
    for item in select_elements(content, path):
        if reference := _read_reference(item, default_type):
            references.append(reference)
    return tuple(references)


def _is_withdrawn(content: Any) -> bool:
    return (
        _select_text(content, "status") in _WITHDRAWN_STATUSES
        or _select_text(content, "docStatus") in _WITHDRAWN_STATUSES
    )


def _read_values(
    content: Any, resource_type: str, subjects: Sequence[str], sources: Set[str], is_contained: bool = False
) -> list[tuple[str, Value]]:
    """A contained observation counts as a part of its container, which has `subjects`."""
    references = list(_read_references(content, "subject", "Patient")) if is_contained else []
    for item in select_elements(content, "focus"):
        references.append(_read_reference(item, "Patient"))
    is_other = references and not set(subjects).issuperset(references)
    problem = OTHER_SUBJECT if is_other else UNKNOWN_MODIFIER if has_modifier(content) else ""
    values = list(extract_values(content, resource_type, sources))
    for item in select_elements(content, "contained"):
        if _select_text(item, "resourceType") == "Observation" and not _is_withdrawn(item):
            values += _read_values(item, "Observation", subjects, sources, is_contained=True)
    return [(source, Value("", problem=problem)) for source, _ in values] if problem else values


def _convert_bundle(content: Any, line_number: int, sources: Set[str]) -> Iterator[Resource]:
    updated_at = _read_time(content, "meta", "lastUpdated")
    for entry in select_elements(content, "entry"):
        if _select_text(entry, "request", "method") == "DELETE":
            if not (key := _parse_key(_select_text(entry, "request", "url"))):
                raise InputError("a deletion's request.url is not TYPE/ID")
            time = _read_time(entry, "response", "lastModified")
            yield Resource(key, line_number, updated_at if time is None else time, is_removed=True)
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
    aliases = [url] if url.startswith("urn:") else []
    for item in (*identifiers, content.get("masterIdentifier")):
        if item and (search := _format_search(resource_type, item)):
            aliases.append(search)
    key, updated_at = f"{resource_type}/{identifier}", _read_time(content, "meta", "lastUpdated")
    text = _select_text(content, "meta", "versionId")
    version = int(text) if text.isascii() and text.isdecimal() and len(text) <= _MAX_VERSION_LENGTH else None
    if _is_withdrawn(content):
        return [Resource(key, line_number, updated_at, version, is_withdrawn=True, aliases=tuple(aliases))]
    subjects = _read_references(content, "subject", "Patient")
    values = tuple(dict.fromkeys(_read_values(content, resource_type, subjects, sources)))
    relations = []
    for item in select_elements(content, "relatesTo"):
        relations.append(
            (_select_text(item, "code"), next(iter(_read_references(item, "target", resource_type)), ""))
        )
    if not values and any(code in ("appends", "replaces", "transforms") for code, _ in relations):
        values = ((RELATED_SOURCE, decode_document(content)),)
    issued_at = None
    if "issued" in content:
        # Beside a clinical time, an invalid `issued` does not invalidate the resource.
        with suppress(InputError):
            issued_at = _read_time(content, "issued")
    time, start = _read_event_time(content)
    encounter_path = "encounter" if resource_type == "Observation" else "context.encounter"
    return [
        Resource(
            key,
            line_number,
            updated_at,
            version,
            aliases=tuple(aliases),
            time=time,
            start=start,
            subjects=subjects,
            encounters=_read_references(content, encounter_path, "Encounter"),
            relations=tuple(relations),
            values=values,
            issued_at=issued_at,
        )
    ]


def parse_resources(line: bytes, line_number: int, sources: Set[str]) -> list[Resource]:
    """Return the line's resource, or the resources and deletions of its bundle. Raises InputError."""
    try:
        return _convert_resource(msgspec.json.decode(line), line_number, sources)
    except (msgspec.MsgspecError, RecursionError) as error:
        raise InputError(f"invalid FHIR JSON ({error})") from None
    except UnicodeDecodeError:
        raise InputError("the line is not valid utf-8") from None
    except Exception:
        # Entering the context for every line would take a tenth of the time.
        with convert_input_errors("the resource"):
            raise
