"""Moves measurements that are written in the free text, such as `HR 170, BP 62/30`, to their columns."""

import functools
import re
from collections.abc import Iterable, Iterator, Sequence
from typing import Final

from peermoe.columns import quantities
from peermoe.columns.cells import ANY_UNIT, DEGREES, count_abnormal_levels, is_critical_cell, parse_cell
from peermoe.columns.declaration import Column
from peermoe.columns.labels import (
    COMPARISON_PATTERN,
    CONDITION,
    FINDING_PATTERN,
    LABEL_START,
    LINKING_WORD,
    MAX_LABEL_LENGTH,
    PROSE_LABELS,
    VERB,
    Label,
    LabelFinder,
)
from peermoe.columns.migration import resolve_column
from peermoe.columns.quantities import identify_column
from peermoe.columns.record import IMPLAUSIBLE_VALUE, Cell, Note, Record
from peermoe.columns.vital_signs import list_passed_levels
from peermoe.text import normalise_text
from peermoe.text.word_cache import WordCache

# What follows a saturation on oxygen: `on 4L NC`, `via NRB`.
_OXYGEN_SUPPLY: Final = (
    r"[ (]{0,2}(?:(?:on|via|with|despite|w/|@)[ ]?(?:an?[ ])?)?"
    r"(?:\d\d?(?:\.\d)?[ ]?(?:l|lpm|lit(?:re|er)s?)(?:nc|np)?"
    r"|nc|np|nrb?m?|non.?rebreather|nasal[ ](?:cannula|prongs)|(?:face[ ]?|simple[ ])mask"
    r"|hfn[co]|high.?flow|[bc]i?pap|niv|bvm)\b"
    r"|[ ](?:on|despite)[ ](?:(?:home|supplemental|\d\d%)[ ])?(?:o2|oxygen|fio2|mask|venturi|vent|air)\b"
)
# `re` skips to a pattern's possible starts only if it begins with a character class, not with an assertion.
_DECIMAL_TAIL: Final = r"\d{0,5}(?:\.\d{1,17}|,\d(?!\d))?"
_DECIMAL: Final = rf"\d{_DECIMAL_TAIL}"
# After a space, these spellings of units are more often words: `HR 170 in triage`. `170's` has no feet.
_WORD: Final = r"hr[ :=]*\d|'s\b|(?<=\ )(?:in|do|st|mon|[kmw])\b"
_VALUE_PATTERN: Final = re.compile(
    rf"""(?P<value>\d(?<![\d/]\d)(?<!\d\.\d)(?!(?<=o2)\b)
    (?>{_DECIMAL_TAIL}(?:-{_DECIMAL})?)(?:(?:'?s)?\ ?(?:/|over)\ ?(?:\d{{1,3}}|p(?:alp)?\b))?+
    (?:\ ?{DEGREES})?(?:[ -]?(?!{_WORD}){ANY_UNIT})?+)
    (?P<mean>/\d{{2,3}}\b)?(?:'?s\b)?(?P<air>\ ?(?:on\ )?(?:ra|room\ air)\b
        | (?<=[4-9]\d%)(?={_OXYGEN_SUPPLY})
        | (?<=%)\ (?:s[ap]o2|(?:o2\ )?sats?|saturation)\b(?![ :=]*\d))?(?!\w|[/.:-]\d)(?P<old>[ -]old\b)?
    (?P<systolic>\ systolic\b(?![ :=]*\d))?""",
    re.I | re.X,
)
# Units that need no label.
_UNIT_PATTERNS: Final = {
    quantities.HEART_RATE: re.compile("bpm$", re.I),
    quantities.BLOOD_PRESSURE: re.compile("/.+mm ?hg$", re.I),
    quantities.TEMPERATURE: re.compile(r"(?:\.\d+|\u00b0) ?[cf]$", re.I),
    quantities.AGE: re.compile(r"(?:y[/.]?o[mf]?|m/o)$", re.I),
}
_QUANTITIES_BY_UNIT: Final = WordCache[str, quantities.Quantity | None](
    lambda value: next((item for item, pattern in _UNIT_PATTERNS.items() if pattern.search(value)), None)
)
_NEGATION_PATTERN: Final = re.compile(
    r"(?:(?P<answer>[:=?-] ?)?\b(?:no|not|denies|without)|\b(?P<condition>if)) $", re.I
)
_MAX_CUE_LENGTH: Final = 12
# A removed measurement must still end the scope of a negation: `denies fever, HR 120, chest pain`.
_OPEN_SCOPE_PATTERN: Final = re.compile(
    r"\b(?:no|not|nil|neg|negative|without|den(?:y|ies|ied))\b[^.;|]*$", re.I
)
_WORDS_FOLLOW_PATTERN: Final = re.compile(r"[^.;|]*?[a-z]", re.I)
_MAX_SCOPE_LENGTH: Final = 200
_TABLE_SEPARATOR: Final = r"(?:[ |,;:.-]++(?=\d)|[ |,;-]++)"
# The text between two readings of one vital sign: `HR 80 -> 170`. `measured at 7` is a time.
_TREND_PATTERN: Final = re.compile(
    rf",?(?: {LINKING_WORD}){{1,4}} |,?(?: (?:{LINKING_WORD}|{VERB})){{1,4}} (?:to|reads?) "
    r"| ?(?:[-=]{0,2}>|\u2192) ?",
    re.I,
)
# Before any other word, a number without a label counts something: `HR 80 then 2 seizures`.
_VALUE_END_PATTERN: Final = re.compile(rf" ?(?:$|[^\w ]|{LINKING_WORD}|(?:and|after|with|en)\b)", re.I)
_PRESSURE_PAIR_PATTERN: Final = re.compile(r"([5-9]\d|[12]\d\d)/([2-9]\d|1\d\d)")
_PRESSURE_LABEL_PATTERN: Final = re.compile(r"(?:ni)?b\.?p|blood pressure", re.I)
# A grade, a count or a time of day: `pulse 2+`, `low sugar 2 times`.
_COUNT_PATTERN: Final = re.compile(
    r"0\d{3}|[0-4]\+|1?\d ?(?:times?(?! ?(?:per|a|/) ?min)|tab(?:let)?s?|pills?|episodes?|[ap]m|o'clock)\b",
    re.I,
)
_SHARE_LABEL_PATTERN: Final = re.compile(r"\b(?:fi ?o2|venturi|on)[ :=]*(?:of |at )?$", re.I)
_FLOW_PATTERN: Final = re.compile(r"\d\d? ?l", re.I)
_ANY_NAME: Final = "|".join(quantity.names for quantity in quantities.QUANTITIES)
_ROW_VALUE_PATTERN: Final = re.compile(r"\d{1,3}+(?:[./]\d{1,3})?+(?: ?%)?+")
# A row may start with a time of day.
_ROW_PATTERN: Final = re.compile(
    rf"(?<=[.|] )(?:\d\d?:\d\d[ |,;]{{1,4}})?(?P<values>{_ROW_VALUE_PATTERN.pattern}"
    rf"(?:(?! ?\| \|)[ |,;]{{1,4}}{_ROW_VALUE_PATTERN.pattern}(?![\w:])){{1,11}})"
)
_FIRST_ROW_PATTERN: Final = re.compile(rf"[.|] (?=\d){_ROW_PATTERN.pattern}")
_NEXT_ROW_PATTERN: Final = re.compile(rf"[ .|]{{0,6}}{_ROW_PATTERN.pattern}")
_COMMON_DURATIONS: Final = ("12", "18", "24", "36", "48", "72")
_DURATION_CUE: Final = r"(?i)\b(?:for|x|since|past|last|over|after|about|every|q) $"
_UNIT_BEFORE_LABEL_PATTERN: Final = re.compile(r"% (?:s[ap] ?[o0]2|o2|sat)|/10 pain|/\d+ (?:ni)?b\.?p", re.I)
_TIME_PATTERN: Final = re.compile(r"(?<![\w.])[0-2]?\d:[0-5]\d$")
# The text between a reading and a later one of a series: `HR 80, 120, 170`, `sats 98% at home, 78% now`.
_SERIES_PATTERN: Final = re.compile(rf"(?=.*[,;(])(?:[ ,;(]|\d{{2,3}}+%?|{LINKING_WORD}|{CONDITION})++", re.I)
# Any other number in a series is as often the next vital sign: `BP 120/80, 72, 20`.
_SERIES_VALUE_PATTERNS: Final[dict[quantities.Quantity | None, re.Pattern[str]]] = {
    quantities.HEART_RATE: re.compile(r"\d{3}"),
    quantities.SATURATION: re.compile(r"\d\d ?%"),
}
_SLASHED_LABELS_PATTERN: Final = re.compile(
    rf"(?<![\w/])(?P<names>[a-z]\w{{0,9}}+(?:/[a-z]\w{{0,9}}+){{1,7}})[ :=]{{1,3}}"
    rf"(?P<values>{_DECIMAL}%?(?:/{_DECIMAL}%?){{1,7}})",
    re.I,
)
# A laboratory's flag, or the tube of `GCS 3T`. `L` may also be litres.
_FLAGGED_VALUE_PATTERN: Final = re.compile(r"(\d(?<![\w.]\d)\d{0,2}(?:\.\d)?)(?:ll?|hh|t)\b(?!/)", re.I)
_DIGIT_PATTERN: Final = re.compile(r"\d")
_LAST_SLASHED_LABEL_PATTERN: Final = re.compile(r"/[a-z]\w*+[ :=]{1,3}\d", re.I)
_PLURAL_PAIR_PATTERN: Final = re.compile(r"(?<=\d)'?s?/(\d+)'?s?$")
_LOW_SHARE_PATTERN: Final = re.compile(r"1?\d ?%")
_LARGE_NUMBER_PATTERN: Final = re.compile(r"[2-9]\d|1\d\d")
_WORD_END_PATTERN: Final = re.compile(r"[^\W\d] $")
_CACHED_MENTION_COUNT: Final = 8192


class MentionReader:
    def __init__(
        self, structured_columns: Sequence[Column | str], implicit_columns: Sequence[Column] = ()
    ) -> None:
        self._declarations = {
            column.name: column for column in (*map(resolve_column, structured_columns), *implicit_columns)
        }
        self._implicit_names = [column.name for column in implicit_columns]
        self._declared_names = [name for name in self._declarations if name not in self._implicit_names]
        self._columns = columns = [name for name, column in self._declarations.items() if column.has_numbers]
        by_quantity: dict[quantities.Quantity | None, list[str]] = {}
        for column in columns:
            by_quantity.setdefault(identify_column(column).quantity, [column])
        by_quantity.pop(None, None)
        pressures = [*by_quantity.get(quantities.SYSTOLIC, ()), *by_quantity.get(quantities.DIASTOLIC, ())]
        by_quantity.setdefault(quantities.SYSTOLIC, by_quantity.get(quantities.BLOOD_PRESSURE, []))
        by_quantity.setdefault(quantities.BLOOD_PRESSURE, pressures)
        self._by_quantity = {quantity: tuple(names) for quantity, names in by_quantity.items()}
        self._age_columns = by_quantity.get(quantities.AGE, [])
        labels = [(re.escape(column), [column]) for column in columns]
        labels += [
            (quantity.names.replace(" ?", "[ _-]?") + PROSE_LABELS.get(quantity, ""), names)
            for quantity, names in by_quantity.items()
            if quantity and names
        ]
        self._labels = LabelFinder(labels, columns)
        heading = rf"{LABEL_START}(?:{'|'.join(pattern for pattern, _ in labels)}|{_ANY_NAME})\b"
        self._heading_pattern = re.compile(heading, re.I)
        self._preceding_heading_pattern = re.compile(rf"{heading}[ :=]+$", re.I)
        pair = rf"({_ROW_VALUE_PATTERN.pattern}) ({heading})"
        self._trailing_pair_pattern = re.compile(pair, re.I)
        # Several alternatives match one name, so only an atomic group avoids exponential backtracking.
        pair = rf"{_ROW_VALUE_PATTERN.pattern} (?>{heading}(?(unit)|(?=[ ,;|.]{{1,3}}\d| ?(?:$|[,;|.)]))))"
        # The last label has no value of its own, and ends its clause unless a unit has settled the order.
        self._trailing_labels_pattern = re.compile(
            rf"(?=\d)(?<![\w/.:-])(?P<unit>(?=\d+% s[ap]o2 \d))?{pair}(?:[ ,;|.]{{1,3}}{pair}){{0,11}}"
            rf"(?(unit)|(?= ?(?:$|[,;|.)])))(?!\W{{1,8}}\d++(?! ?[a-z]))",
            re.I,
        )
        self._header_pattern = re.compile(
            rf"(?:{heading}(?: ?\([^()]{{1,8}}\))?{_TABLE_SEPARATOR}){{2,12}}+", re.I
        )
        self._max_label_length = self._labels.max_length
        # Every run has its last label or its unit. Only a column's name can have a number as a word.
        other_word = "" if any(re.search(r" \d", name) for name in columns) else r"(?![a-z]++2? [13-9])"
        self._trailing_label_pattern = re.compile(
            rf" (?<=[\d%] )(?:{other_word}{heading} ?(?:$|[,;|.)])|(?<=% )s[ap]o2 \d)", re.I
        )
        self._read_cells = functools.lru_cache(_CACHED_MENTION_COUNT)(self._parse_cells)

    def read_note(self, note: Note, unread_columns: list[str] | None = None) -> Record:
        """A mention fills an empty cell, or replaces a less abnormal value. Others stay in the text.

        Appends to `unread_columns` each column for which the text may have a critical value that is not read.
        """
        record = Record(normalise_text(note), ()) if isinstance(note, str) else note
        text = record.text
        if not (self._columns and _DIGIT_PATTERN.search(text)):
            return record
        if unread_columns is not None:
            if _LAST_SLASHED_LABEL_PATTERN.search(text):
                unread_columns += self._list_critical_columns(_iterate_slashed_pairs(text))
            if _FLAGGED_VALUE_PATTERN.search(text):
                unread_columns += self._find_flagged_columns(text)
        if _FIRST_ROW_PATTERN.search(text):
            text = self._transpose_tables(text, unread_columns)
        if self._trailing_label_pattern.search(text):
            text = self._trailing_labels_pattern.sub(
                lambda run: self._move_trailing_labels(run, unread_columns), text
            )
        cells = {cell.column: cell for cell in record.cells}
        parts, kept_start, previous_end, is_plain = [], 0, 0, isinstance(note, str)
        previous_cells: Sequence[Cell] = ()
        for match in _VALUE_PATTERN.finditer(text):
            start, mentioned = self._parse_mention(match, previous_end, is_plain)
            if (
                not mentioned
                and previous_cells
                and not match["mean"]
                and _is_next_reading(match, previous_end)
            ):
                columns = tuple(cell.column for cell in previous_cells)
                start, mentioned = previous_end, self._read_cells(columns, match["value"], "")
            if not mentioned:
                if unread_columns is not None:
                    unread_columns += self._find_unread_columns(match, previous_end)
                    if previous_cells:
                        unread_columns += _find_series_columns(match, previous_end, previous_cells)
                continue
            previous_end, previous_cells = match.end(), mentioned
            if self._store_cells(mentioned, cells, unread_columns):
                if kept := text[kept_start:start].rstrip(" ,"):
                    parts.append(kept)
                    if _has_open_scope(kept) and _WORDS_FOLLOW_PATTERN.match(text, previous_end):
                        parts.append(";")
                kept_start = previous_end
        if not kept_start:
            return record
        text = "".join([*parts, text[kept_start:]]).lstrip(" ,;.").rstrip(" ,")
        return Record(
            text,
            tuple(filter(None, map(cells.get, self._declared_names))),
            tuple(filter(None, map(cells.get, self._implicit_names))),
        )

    def has_label(self, text: str) -> bool:
        """Whether the normalised `text` may name a column. Only a vital sign or an age needs no label."""
        return self._labels.has_name(text)

    def _store_cells(
        self, mentioned: Sequence[Cell], cells: dict[str, Cell], unread_columns: list[str] | None
    ) -> bool:
        """Update `cells`, and return whether the mention leaves the text."""
        is_used, is_implicit = False, True
        for cell in mentioned:
            if (current := cells.get(cell.column)) is None:
                cells[cell.column], is_used = cell, True
                continue
            if cell.column not in self._implicit_names:
                is_implicit = False
            elif unread_columns is not None and _is_opposite(cell, current):
                unread_columns.append(cell.column)
            if self._is_preferred(cell, current):
                cells[cell.column], is_used = cell, True
        return is_used or is_implicit

    def _find_label(self, match: re.Match[str], min_start: int = 0) -> Label | None:
        return self._labels.find_label(match.string, match.start(), min_start)

    def _parse_cells(self, columns: tuple[str, ...], value: str, comparison: str) -> tuple[Cell, ...]:
        return tuple(
            parse_cell(self._declarations[cell.column], cell.text) if cell.has_assumed_unit else cell
            for cell in _parse_values(columns, value, comparison)
        )

    def _transpose_tables(self, text: str, unread_columns: list[str] | None) -> str:
        """Rewrite `HR | RR. 170 | 30`, a row of values below its header, as `HR 170, RR 30`."""
        parts, end = list[str](), 0
        for header in self._header_pattern.finditer(text):
            names, start, position = self._heading_pattern.findall(header[0]), header.start(), header.end()
            while row := _NEXT_ROW_PATTERN.match(text, position):
                values, position = _ROW_VALUE_PATTERN.findall(row["values"]), row.end()
                if len(names) == len(values):
                    parts += [
                        text[end:start] or ", " * bool(parts),
                        ", ".join(map("{} {}".format, names, values)),
                    ]
                    start = end = position
                    continue
                start = position
                if unread_columns is not None:
                    unread_columns += self._list_critical_columns(
                        (value, name) for name in names for value in values
                    )
        return "".join([*parts, text[end:]])

    def _list_critical_columns(self, pairs: Iterable[tuple[str, str]]) -> list[str]:
        records = (self.read_note(f"{name} {value}") for value, name in dict.fromkeys(pairs))
        return [
            cell.column
            for record in records
            for cell in record.cells + record.implicit_cells
            if is_critical_cell(cell)
        ]

    def _find_flagged_columns(self, text: str) -> Iterator[str]:
        """Yield the column of each severe value with an attached letter, as in `SpO2 78L`."""
        for match in _FLAGGED_VALUE_PATTERN.finditer(text):
            if not (label := self._find_label(match)) or label.text.lower().endswith(" on "):
                continue
            if len(label.name) > 1 and label.name not in ("o2", "oxygen") and not label.is_finding:
                for cell in _parse_values(label.columns, match[1]):
                    is_intubated = match[0][-1] in "Tt" and cell.column not in self._age_columns
                    if is_critical_cell(cell) or (is_intubated and count_abnormal_levels(cell)):
                        yield cell.column

    def _move_trailing_labels(self, match: re.Match[str], unread_columns: list[str] | None) -> str:
        """Rewrite `170 HR, 80 SpO2` as `HR 170, SpO2 80`."""
        text, pairs = match.string, self._trailing_pair_pattern.findall(match[0])
        if (label := self._find_label(match)) and "," not in label.text:
            return match[0]
        preceding = _get_preceding(text, match.start(), self._max_label_length)
        # Without punctuation, the labels may precede their numbers: `temp 100 SpO2 78 tachy`.
        if re.search(r"[^\W\d]\w* \d", match[0]):
            if self._preceding_heading_pattern.search(preceding):
                return match[0]
            may_precede = re.search(r"\w $", preceding) or FINDING_PATTERN.match(pairs[-1][1].lower())
            if may_precede and not _UNIT_BEFORE_LABEL_PATTERN.search(match[0]):
                if unread_columns is not None:
                    unread_columns += self._list_critical_columns(pairs)
                return match[0]
        (value, name), *other_pairs = pairs
        is_duration = name.lower() == "hr" and (name != "HR" or text.isupper() or value in _COMMON_DURATIONS)
        starts_clause = re.search(r"(?:^|[^\w ] ?)$", preceding)
        if not other_pairs and (
            (is_duration and len(value) < 3)
            or min(len(name), len(value)) == 1
            or FINDING_PATTERN.match(name.lower())
            or not identify_column(name).quantity
            or (len(value) == 2 and not (starts_clause or re.match("(?i)s[ap]o2|sats|rr", name)))
        ):
            return match[0]
        has_duration = is_duration and (len(value) == 1 or re.search(_DURATION_CUE, preceding))
        return ", ".join(
            f"{value} {name}"
            if (has_duration and not index) or _is_prose_pair(value, name)
            else f"{name} {value}"
            for index, (value, name) in enumerate(pairs)
        )

    def _find_unread_columns(self, match: re.Match[str], previous_end: int) -> list[str]:
        """In `pulse taken by her mother 170`, the number may or may not be the pulse."""
        text, value, columns = match.string, match["value"], []
        # No patient has a saturation of 15%, but a probe on a patient in arrest may show it.
        if _LOW_SHARE_PATTERN.fullmatch(value) and (label := self._find_label(match, previous_end)):
            return list(label.columns) if label.is_vital_sign else []
        if match["mean"] or not (
            _LARGE_NUMBER_PATTERN.match(value) and _VALUE_END_PATTERN.match(text, match.end())
        ):
            return []
        start = max(match.start() - self._max_label_length, 0)
        if _TIME_PATTERN.search(text, start, match.end()):
            return []
        # After a reading, a range is the reference, and a decimal after an integer is another quantity.
        if "-" in value or ("." in value and not re.search(r"\.\d", text[start:previous_end])):
            start = max(start, previous_end)
        for label in self._labels.iterate_distant_labels(text, start, match.start()):
            if self._may_announce_value(label, match):
                cells = _parse_values(label.columns, value, label.comparison)
                columns += [cell.column for cell in cells if is_critical_cell(cell)]
                # `temp 405` lacks its decimal point.
                is_mistyped = re.fullmatch(r"[ :=]*\d{3,4}", label.text[label.name_length :] + match[0])
                if is_mistyped and parse_cell(label.columns[0], value).problem == IMPLAUSIBLE_VALUE:
                    columns.append(label.columns[0])
        return columns

    def _may_announce_value(self, label: Label, match: re.Match[str]) -> bool:
        text, name, start = match.string, label.name, match.start() - len(label.text)
        if len(name) == 1 or name in ("sat", "o2", "oxygen") or label.is_finding:
            return False
        is_lone_pressure = _PRESSURE_LABEL_PATTERN.match(name) and match["value"].isdecimal()
        is_hour = name == "hr" and not label.text.startswith("HR")
        return not (
            (is_lone_pressure and not COMPARISON_PATTERN.match(label.text, label.name_length + 1))
            or (is_hour and re.search(r"(?i)(?:\d|an|one|per|last) ?$", _get_preceding(text, start, 9)))
            or _is_denied(label, text, start)
            or self._heading_pattern.search(text, start + label.name_length, match.start())
        )

    def _is_preferred(self, mentioned: Cell, current: Cell) -> bool:
        if not current.text:
            return True
        if current.column in self._implicit_names:
            return _rank_value(mentioned) > _rank_value(current)
        # An age in the text may be a relative's.
        is_comparable = current.value is not None and current.column not in self._age_columns
        return is_comparable and count_abnormal_levels(mentioned) > count_abnormal_levels(current)

    def _parse_mention(
        self, match: re.Match[str], min_start: int, is_plain: bool
    ) -> tuple[int, Sequence[Cell]]:
        """Return where the mention that ends in `match` starts, and its cells."""
        text, value, start = match.string, match["value"], match.start()
        if "/" in value and ("s" in value or "'" in value):
            value = _PLURAL_PAIR_PATTERN.sub(r"/\1", value)
        label = self._labels.find_label(text, start, min_start)
        # Without the label of a pressure, `12/10/57` is a date.
        if match["mean"] and not (label and _PRESSURE_LABEL_PATTERN.match(label.text) and _has_mean(match)):
            return start, ()
        if label:
            label_start, columns = start - len(label.text), label.columns
            # The flow of `SpO2 on 2L 78%` is no saturation.
            if label.text.lower().endswith(" on ") and _FLOW_PATTERN.match(text, start):
                return start, ()
            if self._is_measurement(label, label_start, match, min_start, is_plain):
                sign = "-" if label.text.endswith(" -") and not identify_column(columns[0]).quantity else ""
                # In `SpO2 78 HR pending`, the next label is no unit.
                if value.endswith(" HR") and label.is_vital_sign and not text.endswith("% ", 0, label_start):
                    value = value.removesuffix(" HR")
                if cells := self._read_cells(columns, sign + value, label.comparison):
                    # In `sbp 120 pain 0`, the label is only the name of a column.
                    is_finding = label.is_finding and not (
                        label.text == f"{columns[0]} " and 0 < min_start == label_start - 1
                    )
                    return label_start + label.name_length * is_finding, cells
        columns = self._by_quantity.get(_identify_value(match), ())
        return start, self._read_cells(columns, value, "") if columns else ()

    def _is_measurement(
        self, label: Label, label_start: int, match: re.Match[str], min_start: int, is_plain: bool
    ) -> bool:
        """Whether `label` announces the value `match`. The previous mention ends at `min_start`."""
        text, value = match.string, match["value"]
        if _COUNT_PATTERN.match(text, match.start()) or _is_denied(label, text, label_start):
            return False
        if label.has_clause_end and not self._is_next_line_value(label, label_start, match, min_start):
            return False
        match label.name:
            case "hr":
                return min_start == label_start - 1 or not _is_duration(label, text, label_start, value)
            case "pain" if not re.search(r"\D10$", value):
                following = self._get_following(match)
                return is_plain and (
                    not following[:1].isalpha() or following.startswith(tuple(self._columns))
                )
            case "t" | "p":
                # After a word, a letter is an initial. `P2` is a parity.
                is_initial = value.isdecimal() and _WORD_END_PATTERN.search(
                    _get_preceding(text, label_start, 2)
                )
                return not is_initial and value[0] in "123456789" and value[1:2].isdecimal()
            case "r":
                return 0 < min_start >= label_start - 2
            case "sat":
                # A Saturday.
                return not (value.isdecimal() and int(value) <= 31)
            case "o2" | "oxygen":
                return not re.match("(?i)vent|mask|via|fio2", self._get_following(match))
        return True

    def _get_following(self, match: re.Match[str]) -> str:
        return match.string[match.end() : match.end() + self._max_label_length].lstrip()

    def _is_next_line_value(
        self, label: Label, label_start: int, match: re.Match[str], min_start: int
    ) -> bool:
        """`HR. 170` is a measurement, unlike `took her pulse. 3 children` and `high BP, 45, male`."""
        text, start = match.string, max(min_start, label_start - self._max_label_length)
        is_prose = "," in label.text or not label.is_vital_sign
        is_two_digits = is_prose and bool(re.fullmatch(r"\d\d?", match["value"]))
        # A single letter may be an initial.
        if (is_two_digits or len(label.name) == 1) and (
            _WORD_END_PATTERN.search(text, start, label_start) or label.is_finding
        ):
            return False
        # In a table whose row lacks a cell, the last label is not that of the first value.
        if _ROW_PATTERN.match(text, match.start()) and self._header_pattern.search(
            text, start, match.start() + 1
        ):
            return False
        return bool(
            _VALUE_END_PATTERN.match(text, match.end()) or self._heading_pattern.match(text, match.end() + 1)
        )


def _rank_value(cell: Cell) -> tuple[bool, int, int]:
    return is_critical_cell(cell), count_abnormal_levels(cell), len(list_passed_levels(cell))


def _is_opposite(cell: Cell, other: Cell) -> bool:
    """Whether the values are on opposite sides of normal, and the one that is not used may be urgent."""
    unused, used = sorted((cell, other), key=_rank_value)
    is_severe = is_critical_cell(unused) or count_abnormal_levels(unused) > 1
    return is_severe and set(list_passed_levels(unused)).isdisjoint(list_passed_levels(used))


def _has_open_scope(text: str) -> bool:
    start = max(text.rfind("."), len(text) - _MAX_SCOPE_LENGTH, 0)
    return not text.endswith(".") and bool(_OPEN_SCOPE_PATTERN.search(text[start:]))


def _is_denied(label: Label, text: str, label_start: int) -> bool:
    """`no fever over 38` has no measurement. In `smoker: no HR 170`, the cue answers another question."""
    is_after_word = text[label_start - 2 : label_start - 1].isalpha()
    if not (
        is_after_word
        and (cue := _NEGATION_PATTERN.search(_get_preceding(text, label_start, _MAX_CUE_LENGTH)))
    ):
        return False
    is_finding = label.is_finding or label.name.startswith("temp")
    return bool(label.comparison or cue["condition"] or (is_finding and not cue["answer"]))


def _get_preceding(text: str, stop: int, length: int) -> str:
    return text[max(stop - length, 0) : stop]


def _is_prose_pair(value: str, name: str) -> bool:
    """`7/10 pain` is a finding, and `28% O2` the oxygen that is given."""
    is_supplied = name.lower() in ("o2", "oxygen") and re.fullmatch(r"(?:[2-5]\d|60|100) ?%", value)
    return bool(is_supplied or FINDING_PATTERN.match(name.lower()))


def _is_duration(label: Label, text: str, label_start: int, value: str) -> bool:
    """`2 hr 30` and `GTT 2 hr 160` are durations, and `vomited x2 HR 170` is none."""
    preceding = _get_preceding(text, label_start, 20)
    if not (preceding[-2:-1].isdecimal() and re.search(r"(?<![\d/.])\d $", preceding)):
        return False
    if "min" in value.lower() and "/" not in value:
        return True
    if label.text.startswith("HR") and not text.isupper():
        return False
    return bool(re.fullmatch(r"[0-5]?\d", value) or re.search("(?i)gtt|gluc|sugar|prandial", preceding))


def _has_mean(match: re.Match[str]) -> bool:
    """Whether the third number lies between the others, unlike a date's year."""
    systolic, *diastolic = map(int, re.findall(r"\d+", match["value"]))
    return bool(diastolic) and systolic > 31 and diastolic[0] < int(match["mean"][1:]) < systolic


def _is_next_reading(match: re.Match[str], previous_end: int) -> bool:
    return bool(
        _TREND_PATTERN.fullmatch(match.string, previous_end, match.start())
        and _VALUE_END_PATTERN.match(match.string, match.end())
    )


def _find_series_columns(
    match: re.Match[str], previous_end: int, previous_cells: Sequence[Cell]
) -> list[str]:
    """Return the columns of the previous mention for which `match` may be a later, critical reading."""
    text, value = match.string, match["value"]
    return [
        cell.column
        for cell in previous_cells
        if (pattern := _SERIES_VALUE_PATTERNS.get(identify_column(cell.column).quantity))
        and pattern.fullmatch(value)
        and match.start() - previous_end <= MAX_LABEL_LENGTH
        and _SERIES_PATTERN.fullmatch(text, previous_end, match.start())
        and _VALUE_END_PATTERN.match(text, match.end())
        and is_critical_cell(parse_cell(cell.column, value))
    ]


def _iterate_slashed_pairs(text: str) -> Iterator[tuple[str, str]]:
    """Yield each value of `HR/SpO2: 170/78` with its label."""
    for match in _SLASHED_LABELS_PATTERN.finditer(text):
        values, names = match["values"].split("/"), match["names"].split("/")
        if len(values) == len(names):
            yield from zip(values, names, strict=True)


def _is_pressure_pair(match: re.Match[str]) -> bool:
    """Beside a word, a pair may be a dose: `insulin 70/30`."""
    pair = _PRESSURE_PAIR_PATTERN.fullmatch(match["value"])
    return bool(
        pair
        and int(pair[1]) > int(pair[2])
        and not _get_preceding(match.string, match.start(), 2).strip().isalpha()
        and _VALUE_END_PATTERN.match(match.string, match.end())
    )


def _identify_value(match: re.Match[str]) -> quantities.Quantity | None:
    """Return the quantity of a value without a label."""
    value, air = match.group("value", "air")
    # An empty group stands for an oxygen supply, whose share may precede it: `FiO2 60% on mask`.
    if air or (
        air == "" and not _SHARE_LABEL_PATTERN.search(_get_preceding(match.string, match.start(), 16))
    ):
        return quantities.SATURATION
    if match["systolic"] or _is_pressure_pair(match):
        return quantities.BLOOD_PRESSURE
    if match["old"]:
        # Further into a note, `3 day old` describes a wound as often as the patient.
        return quantities.AGE if match.start() == 0 or re.search("(?i)[^a]y", value) else None
    return _QUANTITIES_BY_UNIT[value]


def _parse_values(columns: Sequence[str], value: str, comparison: str = "") -> list[Cell]:
    """Only a pair of pressures fills two columns. `comparison` stays only where it passes a threshold."""
    cells = [parse_cell(column, value) for column in columns[: 1 + ("/" in value or "over" in value)]]
    return [
        max(cell, parse_cell(cell.column, comparison + value), key=count_abnormal_levels)
        if comparison
        else cell
        for cell in cells
        if cell.value is not None
    ]
