"""Formats FHIR's data types as cells. A value that cannot be formatted has a `problem` instead."""

import base64
import functools
import re
from collections.abc import Iterable, Iterator, Set
from typing import Any, Final

import msgspec

from peermoe.columns.cells import is_unrecorded
from peermoe.columns.record import UNREADABLE_VALUE
from peermoe.errors import InputError
from peermoe.text import normalise_text
from peermoe.text_files import decode_text

# The resource states that nothing was recorded.
ABSENT_VALUE: Final = "absent_value"
UNREADABLE_ATTACHMENT: Final = "unreadable_attachment"
# FHIR forbids using an element with a `modifierExtension` that the reader does not know.
UNKNOWN_MODIFIER: Final = "unknown_modifier"
OTHER_SUBJECT: Final = "other_subject"

_UCUM_SYSTEMS: Final = ("", "http://unitsofmeasure.org")
# UCUM's annotations and brackets, as in `{beats}/min` and `[lb_av]`.
_UNIT_DECORATION_PATTERN: Final = re.compile(r"\{[^{}]*\}|_av\b|_i\b|[\[\]]")
_TEXT_TYPE_PATTERN: Final = re.compile(r"\s*(?:text/(?:plain|html|rtf)|application/(?:rtf|xhtml))", re.I)
# The other codes of `dataAbsentReason`, such as `error` and `as-text`, mean that there was a result.
_UNRECORDED_REASONS: Final = frozenset(
    [
        *("unknown", "asked-unknown", "temp-unknown", "not-asked", "asked-declined"),
        *("not-applicable", "not-performed", "not-permitted"),
        # HL7's NullFlavor.
        *("NI", "UNK", "ASKU", "NAV", "NASK", "NA"),
    ]
)
# Other words, such as `unrecordable`, may describe a critical result.
_DECLINED_PATTERN: Final = re.compile(r"(?:(?:patient|pt|parent) )?(?:refused|declined)\.?", re.I)
# In an observation without a value, these elements may describe the result.
_RESULT_ELEMENTS: Final = ("interpretation", "note", "component", "hasMember", "derivedFrom")


class Value(msgspec.Struct, frozen=True, order=True, gc=False):
    text: str
    codes: tuple[str, ...] = ()
    # Why it cannot be used.
    problem: str = ""


_ABSENT: Final = Value("", problem=ABSENT_VALUE)
_UNREADABLE: Final = Value("", problem=UNREADABLE_VALUE)


class _Element(msgspec.Struct, rename="camel", gc=False):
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
    system: str = ""
    code: str = ""


class _Range(_Element):
    low: _Quantity = msgspec.field(default_factory=_Quantity)
    high: _Quantity = msgspec.field(default_factory=_Quantity)


class _Component(_Element):
    code: _Concept = msgspec.field(default_factory=_Concept)
    value_quantity: _Quantity | None = None
    value_range: _Range | None = None
    value_codeable_concept: _Concept | None = None
    value_string: str | None = None
    value_integer: int | None = None
    value_boolean: bool | None = None
    data_absent_reason: _Concept | None = None


class _Attachment(_Element):
    content_type: str = "text/plain"
    data: str = ""


def select_elements(element: Any, path: str) -> list[Any]:
    """Follow a dotted path through objects and lists."""
    name, _, rest = path.partition(".")
    if type(element) is not dict or (child := element.get(name)) is None:
        return []
    children = child if type(child) is list else [child]
    return [item for child in children for item in select_elements(child, rest)] if rest else children


def has_modifier(content: Any, path: str = "") -> bool:
    """Whether `content`, or an element along `path`, has a modifier."""
    if type(content) is dict and (content.get("modifierExtension") or content.get("implicitRules")):
        return True
    name, _, rest = path.partition(".")
    return bool(name) and any(has_modifier(child, rest) for child in select_elements(content, name))


def join_texts(texts: Iterable[str]) -> str:
    """Join normalised texts as sentences, so that a denial in one does not extend to the next."""
    *others, last = dict.fromkeys(filter(None, texts)) or [""]
    if not others:
        return last
    return " ".join([*(t if t.endswith((".", "?", "!")) else f"{t.rstrip(',;: ')}." for t in others), last])


def _format_concept(concept: _Concept) -> Value:
    codes = tuple(coding.code for coding in concept.coding if coding.code)
    names = (concept.text, *(coding.display for coding in concept.coding), *codes)
    return Value(next(filter(str.strip, names), ""), codes)


def _format_unit(quantity: _Quantity) -> str:
    is_ucum = quantity.system in _UCUM_SYSTEMS
    unit = quantity.code or quantity.unit if is_ucum else quantity.unit or quantity.code
    # UCUM's `1` means no unit.
    return "" if (unit := _UNIT_DECORATION_PATTERN.sub("", unit)) == "1" else unit


def _format_quantity(quantity: _Quantity, comparator: str = "") -> Value:
    if quantity.value is None:
        return Value("")
    return Value(f"{comparator or quantity.comparator}{quantity.value:.15g} {_format_unit(quantity)}".strip())


def _format_range(low: _Quantity, high: _Quantity) -> Value:
    if low.value is None or high.value is None:
        return _format_quantity(high, "<=") if low.value is None else _format_quantity(low, ">=")
    if _format_unit(low) != _format_unit(high) or low.value > high.value:
        return _UNREADABLE
    upper = _format_quantity(high)
    return upper if low.value == high.value else Value(f"{low.value:.15g}-{upper.text}")


def _is_unrecorded_reason(reason: _Concept) -> bool:
    text, codes = _format_concept(reason).text.strip(), (coding.code for coding in reason.coding)
    is_declined = bool(_DECLINED_PATTERN.fullmatch(text))
    return is_declined or is_unrecorded(text) or not _UNRECORDED_REASONS.isdisjoint(codes)


def _format_component(content: dict[str, Any], component: _Component) -> Value:
    if has_modifier(content):
        return Value("", problem=UNKNOWN_MODIFIER)
    primitives = component.value_string, component.value_integer, component.value_boolean
    if component.value_quantity:
        value = _format_quantity(component.value_quantity)
    elif component.value_range:
        value = _format_range(component.value_range.low, component.value_range.high)
    elif component.value_codeable_concept:
        value = _format_concept(component.value_codeable_concept)
    elif primitives != (None, None, None):
        value = Value(next(str(item).strip() for item in primitives if item is not None))
    else:
        has_other_type = any(name.startswith("value") and item is not None for name, item in content.items())
        value = _UNREADABLE if has_other_type else Value("")
    if value.text or value.problem:
        return value
    if reason := component.data_absent_reason:
        return _ABSENT if _is_unrecorded_reason(reason) else _UNREADABLE
    return _UNREADABLE if any(map(content.get, _RESULT_ELEMENTS)) else _ABSENT


def _format_element(element: Any) -> Value:
    if not isinstance(element, dict):
        return Value(str(element))
    if isinstance(element.get("value"), int | float):
        return _format_quantity(msgspec.convert(element, _Quantity))
    is_coding = "code" in element or "display" in element
    value = _format_concept(msgspec.convert({"coding": [element]} if is_coding else element, _Concept))
    return value if value.text else _UNREADABLE if element.keys() - {"id", "extension", "text"} else _ABSENT


def _decode_attachment(attachment: _Attachment) -> str:
    try:
        # FHIR's base64Binary may have white space.
        content = base64.b64decode("".join(attachment.data.split()), validate=True)
    except ValueError:
        raise InputError("the attachment's `data` is not valid base64") from None
    charset = re.search(r"""charset\s*=\s*["']?([\w-]{1,20})""", attachment.content_type, re.I)
    return normalise_text(decode_text(content, charset[1] if charset else "utf-8", "its attachment"))


def decode_document(content: Any) -> Value:
    """Its attachments are formats of one text, so one is enough. Those with other words are all read."""
    attachments = msgspec.convert(select_elements(content, "content.attachment"), list[_Attachment])
    readable = [item for item in attachments if item.data and _TEXT_TYPE_PATTERN.match(item.content_type)]
    if has_modifier(content, "content") or has_modifier(content, "relatesTo"):
        return Value("", problem=UNKNOWN_MODIFIER)
    texts: dict[tuple[str, ...], str] = {}
    for _, text in sorted(("plain" not in item.content_type, _decode_attachment(item)) for item in readable):
        texts.setdefault(tuple(re.findall(r"\w+", text.casefold())) if readable[1:] else (), text)
    if text := join_texts(texts.values()):
        return Value(text)
    return _ABSENT if readable and readable == attachments else Value("", problem=UNREADABLE_ATTACHMENT)


def _match_sources(resource_type: str, concept: _Concept, sources: Set[str]) -> list[str]:
    return [
        source
        for coding in concept.coding
        for source in (f"{resource_type}:{coding.code}", f"{resource_type}:{coding.system}|{coding.code}")
        if source in sources
    ]


@functools.lru_cache(maxsize=16)
def _list_paths(resource_type: str, sources: frozenset[str]) -> list[tuple[str, str]]:
    prefix = f"{resource_type}."
    return [(source, source.removeprefix(prefix)) for source in sorted(sources) if source.startswith(prefix)]


def extract_values(content: Any, resource_type: str, sources: Set[str]) -> Iterator[tuple[str, Value]]:
    """Yield at least one value for each of `sources` that the resource matches."""
    if resource_type == "Observation":
        for element in (content, *select_elements(content, "component")):
            component = msgspec.convert(element, _Component)
            for source in _match_sources(resource_type, component.code, sources):
                yield source, _format_component(element, component)
    elif resource_type == "DocumentReference":
        concept = msgspec.convert(content.get("type", {}), _Concept)
        for source in _match_sources(resource_type, concept, sources):
            yield source, decode_document(content)
    else:
        for source, path in _list_paths(resource_type, frozenset(sources)):
            if elements := select_elements(content, path):
                if has_modifier(content, path):
                    yield source, Value("", problem=UNKNOWN_MODIFIER)
                    continue
                values = list(map(_format_element, elements))
                if text := "; ".join(value.text for value in values if value.text):
                    yield source, Value(text, tuple(code for value in values for code in value.codes))
                yield from ((source, value) for value in values if value.problem)
