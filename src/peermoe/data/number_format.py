"""Formats a workbook's number as its cell displays it (ECMA-376 part 1, 18.8.31)."""

import operator
import re
from decimal import ROUND_HALF_UP, Decimal, localcontext
from fractions import Fraction
from functools import lru_cache
from typing import NamedTuple

_TOKEN_PATTERN = re.compile(
    r'"(?P<quoted>[^"]*)"|\\(?P<escaped>.)|\[\$(?P<currency>[^]-]*)[^]]*\]'
    r"|\[(?P<comparison><>|[<>]=?|=)(?P<threshold>-?\d+(?:\.\d+)?)\]|\[[^]]*\]|[_*]."
    r"|(?P<digits>general|@|(?:[0#?]+\\? )?[0#?]+/(?:[1-9]\d*|[0#?]+)|\.?[0#?][0#?,.]*(?:e[+-][0#]+)?)"
    r"|(?P<plain>.)",
    re.IGNORECASE,
)
_HIDDEN_ZERO_PATTERN = re.compile(r'(?:[^;]*;[^;]*;|\[=0\])[" ]*(?:;|$)')
_COMPARISONS = {
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
    "=": operator.eq,
    "<>": operator.ne,
}
# Excel's own limit.
_MAX_FORMAT_LENGTH = 255


class _Section(NamedTuple):
    # The text before, between and after the groups of digit placeholders.
    literals: list[str]
    placeholders: list[str]
    percent_count: int = 0
    condition: tuple[str, float] | None = None


@lru_cache(maxsize=1024)
def _parse_sections(number_format: str) -> list[_Section]:
    sections = [_Section([""], [])]
    for token in _TOKEN_PATTERN.finditer(number_format[:_MAX_FORMAT_LENGTH]):
        section = sections[-1]
        if token["plain"] == ";":
            sections.append(_Section([""], []))
        elif token["comparison"]:
            sections[-1] = section._replace(condition=(token["comparison"], float(token["threshold"])))
        elif token["digits"]:
            section.placeholders.append(token["digits"].lower())
            section.literals.append("")
        else:
            section.literals[-1] += "".join(
                filter(None, token.group("quoted", "escaped", "currency", "plain"))
            )
            sections[-1] = section._replace(percent_count=section.percent_count + (token["plain"] == "%"))
    return sections


def _select_section(value: float, sections: list[_Section]) -> tuple[_Section, str]:
    """Return the section for `value`, and the sign that the section does not write itself."""
    sign = "-" * (value < 0)
    if any(section.condition for section in sections):
        for section in sections:
            if not section.condition or _COMPARISONS[section.condition[0]](value, section.condition[1]):
                return section, sign
        return _parse_sections("General")[0], sign
    index = 1 if value < 0 else 2 if value == 0 else 0
    if index < len(sections) and sections[index].placeholders != ["@"]:
        return sections[index], ""
    return sections[0], sign


def _format_fraction(magnitude: Decimal, placeholders: str) -> str:
    whole = int(magnitude) if " " in placeholders else 0
    divisor = placeholders.partition("/")[2]
    if divisor[0] in "0#?":
        fraction = Fraction(magnitude - whole).limit_denominator(10 ** len(divisor) - 1)
        numerator, denominator = fraction.as_integer_ratio()
    else:
        numerator, denominator = round((magnitude - whole) * int(divisor)), int(divisor)
    if " " in placeholders and numerator in (0, denominator):
        return str(whole + numerator // denominator)
    return f"{whole or ''} {numerator}/{denominator}".strip()


def _format_digits(magnitude: Decimal, placeholders: str) -> str:
    if placeholders in ("general", "@"):
        return f"{float(magnitude):.15g}"
    if "/" in placeholders:
        return _format_fraction(magnitude, placeholders)
    mantissa, exponent_marker, _ = placeholders.partition("e")
    integer_format, _, decimal_format = mantissa.replace(",", "").partition(".")
    # Each trailing comma divides by 1000.
    magnitude = magnitude.scaleb(3 * (len(mantissa.rstrip(",")) - len(mantissa)))
    with localcontext(rounding=ROUND_HALF_UP):
        if exponent_marker:
            digits, _, exponent = f"{magnitude:.{len(decimal_format)}E}".partition("E")
            return f"{digits}E{int(exponent) if magnitude else 0:+03}"
        integer, _, decimals = f"{magnitude:.{len(decimal_format)}f}".partition(".")
    decimals = decimals.rstrip("0").ljust(decimal_format.rfind("0") + 1, "0")
    return f"{integer.zfill(integer_format.count('0'))}.{decimals}".rstrip(".")


def format_number(value: float, number_format: str) -> str:
    """Thousands separators are omitted, because `1,200` is ambiguous and `value` is not."""
    sections = _parse_sections(number_format or "General")
    section, sign = _select_section(value, sections)
    # `0;-0;` hides the zero of a formula that refers to an empty cell.
    is_hidden_zero = (
        not value
        and any(part.placeholders for part in sections[:2])
        and _HIDDEN_ZERO_PATTERN.match(number_format or "")
    )
    # A colour, a symbol or the dash of an accounting format does not replace the value.
    if not (section.placeholders or any(map(str.isalnum, section.literals[0])) or is_hidden_zero):
        return format_number(value, "General")
    # An integer has no binary noise, and may be an identifier of over 15 digits.
    spelling = str(abs(value)) if isinstance(value, int) else f"{abs(value):.15g}"
    magnitude = Decimal(spelling).scaleb(2 * section.percent_count)
    digits = _format_digits(magnitude, "".join(section.placeholders))
    # In a format such as `000"/"00`, the groups are filled from the right and the first takes the rest.
    text = section.literals[-1]
    for index in reversed(range(len(section.placeholders))):
        start = -len(section.placeholders[index]) if index else 0
        digits, text = digits[:start], section.literals[index] + digits[start:] + text
    return sign + text.strip()
