"""Reduces one line of FHIR JSON to the values that the mapping names. No error message quotes a value."""

import re
from collections.abc import Iterator, Set
from datetime import UTC, datetime
from typing import Any, Final, NamedTuple

import msgspec

from peermoe.errors import InputError
from peermoe.text_files import decode_text

_WITHDRAWN_STATUSES: Final = ("entered-in-error", "cancelled", "superseded")
_TEXT_TYPE_PATTERN: Final = re.compile(r"text/(?:plain|html|rtf)|application/(?:rtf|xhtml)", re.I)
# UCUM's annotations and brackets, as in `{beats}/min` and `[lb_av]`.
_UNIT_DECORATION_PATTERN: Final = re.compile(r"\{[^{}]*\}|_av\b|_i\b|[\[\]]")
_REFERENCE_PATTERN: Final = re.compile(r"(?:^|/)([A-Z]\w+/[^/?]+)(?:/_history/[^/]+)?$")


class Value(NamedTuple):
    text: str
    codes: tuple[str, ...] = ()


class Resource(NamedTuple):
    # `TYPE/ID`, as a reference names it.
    key: str
    line_number: int
    # Unix times, or None if the resource does not state them.
    updated_at: float | None
    is_removed: bool = False
    effective_at: float | None = None
    # The key of an encounter's patient, or of another resource's encounter.
    parent: str = ""
    # An encounter's start, in its own time zone.
    start: str = ""
    # By source. Empty for a resource that only replaces an earlier version.
    values: tuple[tuple[str, Value], ...] = ()


class _Element(msgspec.Struct, rename="camel"):
    pass


class _Coding(_Element):
    system: str = ""
    code: str = ""
    display: str = ""


class _Concept(_Element):
    coding: list[_Coding] = []
    text: str = ""


class _Quantity(_Element):
    value: float | None = None
    comparator: str = ""
    unit: str = ""
    code: str = ""


class _Component(_Element):
    code: _Concept = msgspec.field(default_factory=_Concept)
    value_quantity: _Quantity | None = None
    value_codeable_concept: _Concept | None = None
    value_string: str | None = None
    value_integer: int | None = None
    value_boolean: bool | None = None


class _Observation(_Component):
    component: list[_Component] = []


class _Attachment(_Element):
    content_type: str = "text/plain"
    data: bytes = b""


class _Content(_Element):
    attachment: _Attachment


class _Document(_Element):
    type: _Concept = msgspec.field(default_factory=_Concept)
    content: list[_Content] = []


def _select_elements(element: Any, path: str) -> list[Any]:
    """Follow a dotted path through objects and lists."""
    elements = [element]
    for name in path.split("."):
        children = (item.get(name) for item in elements if isinstance(item, dict))
        elements = [
            item
            for child in children
            if child is not None
            for item in (child if isinstance(child, list) else [child])
        ]
    return elements


def _select_text(content: Any, *paths: str) -> str:
    return next((str(item) for path in paths for item in _select_elements(content, path)), "")


def parse_time(text: str) -> datetime:
    """FHIR allows a year or a month alone, and gives a date no time zone. Raises ValueError."""
    time = datetime.fromisoformat(text + "-01-01"[len(text) - 4 :] if len(text) < 10 else text)
    return time if time.tzinfo else time.replace(tzinfo=UTC)


def _read_time(content: Any, *paths: str) -> float | None:
    try:
        return parse_time(text).timestamp() if (text := _select_text(content, *paths)) else None
    except (ValueError, OverflowError):
        raise InputError(f"{' or '.join(paths)} is no valid date") from None


def _read_reference(content: Any, path: str) -> str:
    match = _REFERENCE_PATTERN.search(_select_text(content, path)[-500:])
    return match[1] if match else ""


def _format_concept(concept: _Concept) -> Value:
    codes = tuple(coding.code for coding in concept.coding if coding.code)
    names = (concept.text, *(coding.display for coding in concept.coding), *codes)
    return Value(next(filter(None, names), ""), codes)


def _format_component(component: _Component) -> Value:
    if (quantity := component.value_quantity) and quantity.value is not None:
        unit = _UNIT_DECORATION_PATTERN.sub("", quantity.code or quantity.unit)
        # UCUM's `1` means no unit.
        return Value(f"{quantity.comparator}{quantity.value:.15g} {'' if unit == '1' else unit}".strip())
    if component.value_codeable_concept:
        return _format_concept(component.value_codeable_concept)
    values = component.value_string, component.value_integer, component.value_boolean
    return Value(next((str(value) for value in values if value is not None), ""))


def _format_element(element: Any) -> Value:
    if not isinstance(element, dict):
        return Value(str(element))
    is_coding = "code" in element or "display" in element
    return _format_concept(msgspec.convert({"coding": [element]} if is_coding else element, _Concept))


def _decode_document(document: _Document) -> Value:
    """Its attachments are formats of one text."""
    for attachment in (content.attachment for content in document.content):
        if attachment.data and _TEXT_TYPE_PATTERN.match(attachment.content_type):
            charset = re.search(r'charset="?([\w-]{1,20})', attachment.content_type, re.I)
            return Value(decode_text(attachment.data, charset[1] if charset else "utf-8", "its attachment"))
    raise InputError("the document has no attachment with `data` in plain text, HTML or RTF")


def _match_sources(resource_type: str, concept: _Concept, sources: Set[str]) -> list[str]:
    names = (name for coding in concept.coding for name in (coding.code, f"{coding.system}|{coding.code}"))
    return [source for name in names if (source := f"{resource_type}:{name}") in sources]


def _extract_values(content: Any, resource_type: str, sources: Set[str]) -> Iterator[tuple[str, Value]]:
    if resource_type == "Observation":
        observation = msgspec.convert(content, _Observation)
        for component in (observation, *observation.component):
            for source in _match_sources(resource_type, component.code, sources):
                yield source, _format_component(component)
    elif resource_type == "DocumentReference":
        document = msgspec.convert(content, _Document)
        for source in _match_sources(resource_type, document.type, sources):
            yield source, _decode_document(document)
    else:
        for source in sources:
            if source.startswith(f"{resource_type}."):
                values = list(map(_format_element, _select_elements(content, source.partition(".")[2])))
                codes = tuple(code for value in values for code in value.codes)
                yield source, Value("; ".join(value.text for value in values if value.text), codes)


def _convert_resource(content: Any, line_number: int, sources: Set[str]) -> list[Resource]:
    if not (resource_type := _select_text(content, "resourceType")):
        raise InputError("the line has no resourceType")
    updated_at = _read_time(content, "meta.lastUpdated")
    if resource_type == "Bundle":
        requests = _select_elements(content, "entry.request")
        keys = [_read_reference(item, "url") for item in requests if _select_text(item, "method") == "DELETE"]
        if not all(keys):
            raise InputError("a deletion's request.url is not TYPE/ID")
        return [Resource(key, line_number, updated_at, is_removed=True) for key in keys]
    if resource_type not in ("Encounter", "Patient", "Observation", "DocumentReference"):
        return []
    if not (identifier := _select_text(content, "id")):
        raise InputError("the resource has no id")
    key = f"{resource_type}/{identifier}"
    if any(_select_text(content, name) in _WITHDRAWN_STATUSES for name in ("status", "docStatus")):
        return [Resource(key, line_number, updated_at)]
    parent_path = {"Encounter": "subject", "Observation": "encounter"}.get(resource_type, "context.encounter")
    time_paths = (
        "period.start",
        "effectiveDateTime",
        "effectiveInstant",
        "effectivePeriod.start",
        "issued",
        "date",
    )
    values = tuple(item for item in _extract_values(content, resource_type, sources) if item[1].text)
    is_encounter = resource_type == "Encounter"
    return [
        Resource(
            key,
            line_number,
            updated_at,
            effective_at=_read_time(content, *time_paths),
            parent=_read_reference(content, f"{parent_path}.reference"),
            start=_select_text(content, "period.start") if is_encounter else "",
            # An encounter is a row even if only other resources have its values.
            values=(*values, (resource_type, Value(identifier))) if is_encounter else values,
        )
    ]


def parse_resources(line: bytes, line_number: int, sources: Set[str]) -> list[Resource]:
    """Return the line's resource, or the deletions of its bundle. Raises InputError."""
    try:
        return _convert_resource(msgspec.json.decode(line), line_number, sources)
    except (msgspec.MsgspecError, RecursionError) as error:
        raise InputError(f"invalid FHIR JSON ({error})") from None
    except UnicodeDecodeError:
        raise InputError("the line is not valid utf-8") from None
