"""Reduces HTML, Markdown and terminal formatting to the visible text that is not struck out."""

import re
from collections import Counter
from html import unescape
from html.parser import HTMLParser
from typing import Final

from peermoe.text.line_breaks import BULLET
from peermoe.text.negation import ANSWER_CUES, PREFIX_CUES
from peermoe.text.style_sheet import StyleSheet
from peermoe.text.vital_functions import SUBJECT_WORDS

_BLOCK_TAGS: Final = frozenset(
    """address article aside blockquote body br caption center dd details div dl dt fieldset figcaption figure
    footer form h1 h2 h3 h4 h5 h6 header hr html item legend li list main nav ol p paragraph pre section
    summary table tbody tfoot thead tr ul""".split()  # noqa: SIM905
)
_CELL_TAGS: Final = frozenset(("td", "th"))
_LIST_TAGS: Final = frozenset(("dl", "list", "ol", "table", "ul"))
_VOID_TAGS: Final = frozenset(("base", "br", "col", "hr", "img", "input", "link", "meta", "wbr"))
_HIDDEN_TAGS: Final = frozenset(("del", "s", "script", "strike", "style", "template", "title", "xml"))
# These need no end tag. Any other name, as in `<S> chest pain` or `<head>`, may be the author's own text.
_UNPAIRED_TAGS: Final = _VOID_TAGS.union(
    _CELL_TAGS,
    "b body dd div dt em font html i li ol p span strong sub sup table tr u ul".split(),  # noqa: SIM905
)
_ATTRIBUTE: Final = r"""\s++[a-z_][\w:.-]*+(?:\s*+=\s*+(?:"[^"<]*+"|'[^'<]*+'|[^\s"'<>]++))?"""
# `<` is also a comparison, so the parser gets only those that start a well-formed construct.
_OPENING_PATTERN: Final = re.compile(
    rf"<(?:/?(?P<name>[a-z][\w:-]*+)(?P<attributes>(?:{_ATTRIBUTE})*+)\s*+(?P<slash>/?)>"
    r"|(?P<comment>!--)|(?P<declaration>(?:!doctype|\?xml|!\[(?:end)?if)[^<>]*+>))?",
    re.I,
)
_END_TAG_PATTERN: Final = re.compile(r"</([a-z][\w:-]*+)\s*+>", re.I)
_BOOLEAN_ATTRIBUTES: Final = frozenset(("checked", "disabled", "hidden", "nowrap", "readonly", "selected"))
# HTML has no `<o>`, and no use for an `<a>` without attributes. Beside them, `<s>` is a SOAP note's section.
_SOAP_EVIDENCE_PATTERN: Final = re.compile(r"<[oa]>", re.I)
_SOAP_TAG_PATTERN: Final = re.compile(r"</?[soa]>", re.I)
# The indentation of a document's source is no line break.
_INDENTATION_PATTERN: Final = re.compile(r"\r?\n[ \t]+|^\r?\n|\r?\n\Z")
# Only in a document is `a&ltb` a reference, and `&acute;` no word.
_ENTITY_PATTERN: Final = re.compile(
    r"&(?:nbsp|lt|gt|le|ge|amp|quot|apos|deg|#\d{2,6}|#x[\da-f]{1,5}|[lr][sda]quo|[nm]dash|minus|empty|check"
    r"|hellip|bull|middot|e[nm]sp|thinsp|shy|zwn?j|prime|plusmn|times|micro|frac(?:12|14|34)|sup[23]|[lrud]arr"
    r"|acute(?=;[a-z])|[aeiou](?:acute|grave|circ|uml)|[ano]tilde|ccedil|aring|oslash|szlig|cross);",
    re.I,
)
# Markdown, BBCode, a terminal's struck or concealed text and its other attributes, and Unicode's overlays.
_STRUCK_PATTERN: Final = re.compile(
    r"(?<!~)~~(?![\s~\d])[^~\n]{1,500}+~~|\[s\][^\[\n]{0,500}+\[/s\]"
    r"|\x1b\[(?:\d+;)?[89]m[^\x1b]{0,500}+(?=\x1b)|\x1b\[[\d;]{0,20}m|.[\u0335\u0336]",
    re.I,
)
# A database or an interface may have escaped a document once more.
_MAX_PASS_COUNT: Final = 2
# A negation cue or sign. The group is the text that it may deny.
_DENIAL_PATTERN: Final = re.compile(
    rf"(?:(?<![\w/])(?:{b'|'.join(sorted(PREFIX_CUES | ANSWER_CUES)).decode()}|w/o)(?![\w/])"
    r"|\(-\)|\[[- ]?\]|^\s*+-(?=\s*+$))(?=([^.,;\n]{0,80}))",
    re.I,
)


def _remove_denials(text: str) -> str:
    """Remove only the cues, because the words after one may be findings. That of `no pulse` stays."""

    def replace_denial(match: re.Match[str]) -> str:
        words = re.findall(rb"[a-z]+", match[1].lower().encode(errors="replace"))
        return "" if SUBJECT_WORDS.isdisjoint(words) else match[0]

    return _DENIAL_PATTERN.sub(replace_denial, text)


class _TextExtractor(HTMLParser):
    def __init__(self, style_sheet: StyleSheet) -> None:
        super().__init__()
        self.parts: list[str] = []
        self._style_sheet = style_sheet
        # The name of each open element, and the CSS properties that hide its text.
        self._stack: list[tuple[str, frozenset[str]]] = []
        self._open_counts = Counter[str]()
        # It precedes the next text, which may be in a paragraph of the list item.
        self._bullet = ""

    @property
    def _hiding_properties(self) -> frozenset[str]:
        return self._stack[-1][1] if self._stack else frozenset()

    def _compute_hiding_properties(self, tag: str, attributes: dict[str, str]) -> frozenset[str]:
        if (
            tag in _HIDDEN_TAGS
            or (tag == "option" and "selected" not in attributes)
            # The narrative of a CDA document.
            or attributes.get("revised") == "delete"
        ):
            return frozenset(["display"])
        return self._style_sheet.compute_hiding_properties(tag, attributes, self._hiding_properties)

    def _separate_text(self, tag: str) -> None:
        if tag == "br" or (tag in _BLOCK_TAGS and self.parts and not self.parts[-1].endswith("\n")):
            self.parts.append("\n")
        elif tag in _CELL_TAGS and self.parts and not self.parts[-1].endswith("\n"):
            self.parts.append("\t")

    def _close_element(self, tag: str) -> None:
        while self._open_counts[tag]:
            name, _ = self._stack.pop()
            self._open_counts[name] -= 1
            if name == tag:
                break

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        attributes = {name: (value or "").lower() for name, value in attrs}
        # The next such element implies the end tag.
        if tag in ("li", "p", "td", "tr") and self._stack and self._stack[-1][0] == tag:
            self._close_element(tag)
        hiding_properties = self._compute_hiding_properties(tag, attributes)
        self._separate_text(tag)
        self._bullet = BULLET if tag in ("item", "li") else self._bullet
        if tag == "input" and hiding_properties <= self._style_sheet.uncertain_properties:
            if (kind := attributes.get("type", "text")) in ("checkbox", "radio"):
                self._bullet = ""
                value = " [x] " if "checked" in attributes else " [ ] "
            else:
                value = f" {dict(attrs).get('value') or ''} " if kind in ("number", "text") else ""
            if value := _remove_denials(value) if hiding_properties else value:
                self.parts.append(value)
        if tag not in _VOID_TAGS:
            self._stack.append((tag, hiding_properties))
            self._open_counts[tag] += 1

    def handle_endtag(self, tag: str) -> None:
        self._close_element(tag)
        if tag != "br" or not self.parts or not self.parts[-1].endswith("\n"):
            self._separate_text(tag)
        if tag in _LIST_TAGS:
            self.parts.append("\n")

    def handle_data(self, data: str) -> None:
        if hiding_properties := self._hiding_properties:
            # Of text that may be hidden, a finding is safe to read, and a denial is not.
            is_uncertain = hiding_properties <= self._style_sheet.uncertain_properties
            data = _remove_denials(data) if is_uncertain else ""
        if not data or (data.isspace() and self.parts and self.parts[-1].endswith("\n")):
            return
        is_flowing = any(self._open_counts[tag] for tag in ("p", "li", "td")) and not self._open_counts["pre"]
        self.parts.append(self._bullet + (_INDENTATION_PATTERN.sub(" ", data) if is_flowing else data))
        self._bullet = ""


def _convert_html(text: str) -> str:
    closed_names = {name.lower() for name in _END_TAG_PATTERN.findall(text)}
    if "s" in closed_names and _SOAP_EVIDENCE_PATTERN.search(text):
        text = _SOAP_TAG_PATTERN.sub("<br>", text)
    last_comment_end, tag_count = text.rfind("-->"), 0

    def escape_comparison(match: re.Match[str]) -> str:
        nonlocal tag_count
        name, attributes = (match["name"] or "").lower(), match["attributes"] or ""
        is_tag = name in closed_names or name in _UNPAIRED_TAGS or bool(match["slash"])
        is_tag |= name in _BLOCK_TAGS and bool(closed_names)
        # `<b and pulse>` has no attributes.
        is_tag &= "=" in attributes or _BOOLEAN_ATTRIBUTES.issuperset(attributes.lower().split())
        if not (is_tag or match["declaration"] or (match["comment"] and match.end() <= last_comment_end)):
            return "&lt;" + match[0][1:]
        tag_count += 1
        return "" if match["declaration"] else match[0]

    # The parser would also resolve `R&not` and `x&lt3`.
    document = _OPENING_PATTERN.sub(escape_comparison, re.sub(r"&(?!#?\w{1,8};)", "&amp;", text))
    if not tag_count:
        return _ENTITY_PATTERN.sub(lambda match: unescape(match[0].lower()), text)
    extractor = _TextExtractor(StyleSheet(text))
    extractor.feed(document)
    extractor.close()
    return "".join(extractor.parts)


def remove_markup(text: str) -> str:
    for _ in range(_MAX_PASS_COUNT):
        if "<" in text or "&" in text:
            text = _convert_html(text)
    if "~~" in text or "\x1b" in text or "[/" in text or not text.isascii():
        text = _STRUCK_PATTERN.sub("", text)
    return text
