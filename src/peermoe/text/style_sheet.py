"""Decides whether CSS hides or strikes out an element's text. Some hiding properties are uncertain."""

import re
from collections import defaultdict
from typing import Final

# For each property, the values that hide text.
_HIDING_VALUES: Final = {
    "color": "transparent",
    "display": "none",
    "font-size": r"0(?![.\d])",
    "mso-hide": "all",
    "opacity": r"0(?![.\d])",
    "text-decoration": ".*line-through",
    "visibility": "hidden|collapse",
}
_ALIASES: Final = {"font": "font-size", "text-decoration-line": "text-decoration"}
# A child element can reset only these.
_INHERITED_PROPERTIES: Final = frozenset(("color", "font-size", "visibility"))
# An animation or a script can reveal a text, and a shadow or a background can draw a transparent one.
_REVEALING_PATTERNS: Final = {
    re.compile(r"animation[\w-]*+\s*+:|<script|\sonload\s*+="): {
        "color",
        "font-size",
        "opacity",
        "visibility",
    },
    re.compile(r"(?:text-shadow|background-clip|text-stroke|text-fill-color)[\w-]*+\s*+:"): {"color"},
}
# These elements do not inherit the property, or have an attribute that sets it.
_RESET_PROPERTIES: Final = {
    **dict.fromkeys(("button", "input", "select", "table", "textarea"), ("color", "font-size")),
    "a": ("color",),
}
# The property of an element with the attribute `hidden`, if a rule that may not match it sets `display`.
_OVERRIDDEN_ATTRIBUTE: Final = "hidden"
_FONT_ATTRIBUTES: Final = {"color": "color", "size": "font-size"}
_SHEET_PATTERN: Final = re.compile(r"<style([^<>]*+)>((?:<!--|[^<])*+)")
_COMMENT_PATTERN: Final = re.compile(r"/\*[^*]*+\*/|<!--|-->")
_BRACE_PATTERN: Final = re.compile(r"([{}])")
_CONDITIONAL_MEDIA_PATTERN: Final = re.compile(r"""media\s*+=\s*+["']?+(?!(?:all|screen)\s*+(?:["']|$))""")
_SIMPLE_SELECTOR_PATTERN: Final = re.compile(r"[\w.#-]++|[^.#]*\s[\w-]*+[.#][\w-]++")
_SUFFIX_PATTERN: Final = re.compile(r"\[[^\[\]]*+\]|:[\w-]*+(?:\([^()]*+\))?")
_NAME_PATTERN: Final = re.compile(r"[.#]?[\w-]++|\*")


def _parse_declarations(style: str) -> dict[str, bool]:
    """Return whether each property that `style` sets hides text."""
    result = {}
    for declaration in style.split(";"):
        name, _, value = map(str.strip, declaration.partition(":"))
        if (name := _ALIASES.get(name, name)) in _HIDING_VALUES and not value.startswith("inherit"):
            result[name] = bool(re.match(_HIDING_VALUES[name], value))
    return result


class StyleSheet:
    """The rules of all `<style>` elements of `document`."""

    def __init__(self, document: str) -> None:
        # The properties by selector. A rule for a bare tag name yields to a hiding one, unlike other rules.
        self._hiding, self._defaults, self._overrides = (defaultdict[str, set[str]](set) for _ in range(3))
        document = document.lower()
        # Text that only these hide may be visible.
        self.uncertain_properties = {_OVERRIDDEN_ATTRIBUTE} | {
            name
            for pattern, names in _REVEALING_PATTERNS.items()
            if pattern.search(document)
            for name in names
        }
        for attributes, sheet in _SHEET_PATTERN.findall(document):
            # Inside an at-rule such as `@media print`, the depth exceeds 1.
            depth, selectors = int(bool(_CONDITIONAL_MEDIA_PATTERN.search(attributes))), ""
            parts = _BRACE_PATTERN.split(_COMMENT_PATTERN.sub("", sheet))
            for content, brace in zip(parts[::2], parts[1::2], strict=False):
                if brace == "{":
                    depth, selectors = depth + 1, content.rpartition(";")[2]
                else:
                    self._add_rule(selectors, _parse_declarations(content), is_conditional=depth > 1)
                    depth, selectors = depth - 1, ""

    def _add_rule(self, selectors: str, declarations: dict[str, bool], is_conditional: bool) -> None:
        hiding = {name for name, is_hiding in declarations.items() if is_hiding}
        for selector in map(str.strip, selectors.split(",")):
            if not is_conditional and _SIMPLE_SELECTOR_PATTERN.fullmatch(selector):
                self._hiding[selector.split()[-1]] |= hiding
            # A rule that shows text is assumed to match wherever its last name does.
            if names := _NAME_PATTERN.findall(_SUFFIX_PATTERN.sub("", selector)):
                rules = self._defaults if selector.isalnum() or selector == "*" else self._overrides
                rules[names[-1]] |= declarations.keys() - hiding

    def compute_hiding_properties(
        self, tag: str, attributes: dict[str, str], parent_properties: frozenset[str]
    ) -> frozenset[str]:
        names = [f".{name}" for name in attributes.get("class", "").split()] + [f"#{attributes.get('id')}"]
        selectors = ["*", tag, *names, *(tag + name for name in names)]
        properties = dict.fromkeys(parent_properties, True) | dict.fromkeys(
            _RESET_PROPERTIES.get(tag, ()), False
        )
        if tag == "font":
            properties |= {name: False for key, name in _FONT_ATTRIBUTES.items() if key in attributes}
        properties["display"] = "hidden" in attributes
        for rules, is_hiding in ((self._defaults, False), (self._hiding, True), (self._overrides, False)):
            properties |= {name: is_hiding for selector in selectors for name in rules.get(selector, ())}
        properties |= (declarations := _parse_declarations(attributes.get("style", "")))
        properties[_OVERRIDDEN_ATTRIBUTE] = "hidden" in attributes and "display" not in declarations
        hiding = {name for name, is_hiding in properties.items() if is_hiding}
        if tag in ("body", "html"):
            # No document is meant to stay empty.
            hiding &= {"text-decoration"}
        return (parent_properties - _INHERITED_PROPERTIES) | hiding
