"""Moves measurements that are written in the free text, such as `HR 170, BP 62/30`, to their columns."""

import re
from collections.abc import Iterable, Iterator, Sequence
from typing import Final

from peermoe.columns import quantities
from peermoe.columns.cells import ANY_UNIT, DEGREES, count_abnormal_levels, is_critical_cell, parse_cell
from peermoe.columns.declaration import Column
from peermoe.columns.migration import resolve_column
from peermoe.columns.quantities import identify_column
from peermoe.columns.record import IMPLAUSIBLE_VALUE, Cell, Note, Record
from peermoe.columns.vital_signs import list_passed_levels
from peermoe.text import normalise_text

# What follows a saturation on oxygen: `on 4L NC`, `via NRB`.
_OXYGEN_SUPPLY: Final = (
    r"[ (]{0,2}(?:(?:on|via|with|despite|w/|@)[ ]?(?:an?[ ])?)?"
    r"(?:\d\d?(?:\.\d)?[ ]?(?:l|lpm|lit(?:re|er)s?)(?:nc|np)?"
    r"|nc|np|nrb?m?|non.?rebreather|nasal[ ](?:cannula|prongs)|(?:face[ ]?|simple[ ])mask"
    r"|hfn[co]|high.?flow|[bc]i?pap|niv|bvm)\b"
    r"|[ ](?:on|despite)[ ](?:(?:home|supplemental|\d\d%)[ ])?(?:o2|oxygen|fio2|mask|venturi|vent|air)\b"
)
_DECIMAL: Final = r"\d{1,6}(?:\.\d{1,17}|,\d(?!\d))?"
# After a space, these spellings of units are more often words: `HR 170 in triage`. `170's` has no feet.
_WORD: Final = r"hr[ :=]*\d|'s\b|(?<=\ )(?:in|do|st|mon|[kmw])\b"
_VALUE_PATTERN: Final = re.compile(
    rf"""(?=\d)(?<![\d/])(?<!\d\.)(?!(?<=[o0])2\b)
    (?P<value>(?>{_DECIMAL}(?:-{_DECIMAL})?)(?:(?:'?s)?\ ?(?:/|over)\ ?(?:\d{{1,3}}|p(?:alp)?\b))?+
    (?:\ ?{DEGREES})?(?:[ -]?(?!{_WORD}){ANY_UNIT})?+)
    (?P<mean>/\d{{2,3}}\b)?(?:'?s\b)?(?P<air>\ ?(?:on\ )?(?:ra|room\ air)\b
        | (?<=[4-9]\d%)(?={_OXYGEN_SUPPLY})
        | (?<=%)\ (?:s[ap]o2|(?:o2\ )?sats?|saturation)\b(?![ :=]*\d))?(?!\w|[/.:-]\d)(?P<old>[ -]old\b)?
    (?P<systolic>\ systolic\b(?![ :=]*\d))?""",
    re.I | re.X,
)
# Labels that name a quantity in prose only.
_PROSE_LABELS: Final = {
    quantities.TEMPERATURE: r"|temp\.|fever|febrile|t",
    quantities.HEART_RATE: "|tachy(?:cardi[ac])?|brady(?:cardi[ac])?|p",
    quantities.RESPIRATORY_RATE: "|r",
    quantities.SATURATION: "|satt?ing|saturating|desats?|hypoxi[ac]|oxygen",
    quantities.BLOOD_PRESSURE: r"|b\.p\.?|hypotensi(?:ve|on)",
}
# Labels that are findings too, and therefore stay in the text.
_FINDING_PATTERN: Final = re.compile("pain$|fe[bv][er]|tachy|brady|desat|hypo")
# Units that need no label.
_UNIT_PATTERNS: Final = {
    quantities.HEART_RATE: re.compile("bpm$", re.I),
    quantities.BLOOD_PRESSURE: re.compile("/.+mm ?hg$", re.I),
    quantities.TEMPERATURE: re.compile(r"(?:\.\d+|\u00b0) ?[cf]$", re.I),
    quantities.AGE: re.compile(r"(?:y[/.]?o[mf]?|m/o)$", re.I),
}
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
_LINKING_WORD: Final = (
    r"(?:score|level|reading|of|is|was|were|at|in|the|to|from|as|per|by|ems|on|arrival|scene|home|today"
    r"|now|then|later|initially|currently|still|repeat|recheck|only|about|around|approx|approximately"
    r"|low|mid|high|elevated|dropped|dropping|fell|rose|increased|decreased|went|down|up)\b"
)
_VERB: Final = (
    r"are|has|have|had|been|remains|remained|noted|found|measured|recorded|reads|read|rising|falling"
)
# Where and how a value was measured, or its unit: `BP L arm 62/30`, `HR (bpm): 170`.
_CONDITION: Final = (
    r"(?:r/?a|room air|air|sitting|standing|lying|supine|resting|rest|triage|[lr]u[ae]"
    r"|manual(?:ly)?|oral(?:ly)?|rectal(?:ly)?|axillary|tympanic|temporal|radial|apical|irregular|regular"
    rf"|{_VERB}|(?:[lr]|left|right) arm|on \d\d? ?l(?:pm|/min)?(?: nc| o2)?)\b"
)
# Any symbol that ends no clause, such as an arrow or the asterisks of bold type.
_SYMBOL: Final = r"(?:[^\w.,;|?/#+]|_)"
_FLAG: Final = r"(?:[hl]{1,2}|a|hi|lo|high|low|abn|abnormal|crit|critical)\b"
_CONNECTOR: Final = (
    rf"(?:{_SYMBOL}{{1,4}}+(?:{_CONDITION}|{_LINKING_WORD}|crit(?:ical)?\b|bpm\b|mm ?hg\b)"
    rf"|{_SYMBOL}{{0,3}}[(\[](?:/min|{DEGREES}? ?[cf]|{_FLAG})[)\]]){{0,4}}"
    rf"(?:{_SYMBOL}|[.,;|?]){{0,8}}"
)
_TABLE_SEPARATOR: Final = r"(?:[ |,;:.-]++(?=\d)|[ |,;-]++)"
# After a label: the rest of its clause, or other numbers such as a reference range or a time.
_REMARK: Final = r"\b(?:[^\d.,;|]{0,40}|(?:[^a-z.,;]|\.(?=\d)|\b(?:bpm|ref|normal|range|at|[ap]m)\b){0,40})$"
# The text between two readings of one vital sign: `HR 80 -> 170`. `measured at 7` is a time.
_TREND_PATTERN: Final = re.compile(
    rf",?(?: {_LINKING_WORD}){{1,4}} |,?(?: (?:{_LINKING_WORD}|{_VERB})){{1,4}} (?:to|reads?) "
    r"| ?(?:[-=]{0,2}>|\u2192) ?",
    re.I,
)
# Before any other word, a number without a label counts something: `HR 80 then 2 seizures`.
_VALUE_END_PATTERN: Final = re.compile(rf" ?(?:$|[^\w ]|{_LINKING_WORD}|(?:and|after|with|en)\b)", re.I)
_PRESSURE_PAIR_PATTERN: Final = re.compile(r"([5-9]\d|[12]\d\d)/([2-9]\d|1\d\d)")
_PRESSURE_LABEL_PATTERN: Final = re.compile(r"(?:ni)?b\.?p|blood pressure", re.I)
# A grade, a count or a time of day: `pulse 2+`, `low sugar 2 times`.
_COUNT_PATTERN: Final = re.compile(
    r"0\d{3}|[0-4]\+|1?\d ?(?:times?(?! ?(?:per|a|/) ?min)|tab(?:let)?s?|pills?|episodes?|[ap]m|o'clock)\b",
    re.I,
)
# Unlike `pulse` and `BP`, these seldom end a sentence.
_VITAL_SIGN_LABEL_PATTERN: Final = re.compile(r"HR|(?i:rr|s[ap] ?[o0]2|o2.?sat|sats|gcs|\w+.?rate)")
_SHARE_LABEL_PATTERN: Final = re.compile(r"\b(?:fi ?o2|venturi|on)[ :=]*(?:of |at )?$", re.I)
_FLOW_PATTERN: Final = re.compile(r"\d\d? ?l", re.I)
_LABEL_START: Final = r"(?<![^\W_])(?<![a-z]['/])"
_ANY_NAME: Final = "|".join(quantity.names for quantity in quantities.QUANTITIES)
_ROW_VALUE_PATTERN: Final = re.compile(r"\d{1,3}+(?:[./]\d{1,3})?+(?: ?%)?+")
# A row may start with a time of day.
_ROW_PATTERN: Final = re.compile(
    rf"(?<=[.|] )(?:\d\d?:\d\d[ |,;]{{1,4}})?(?P<values>{_ROW_VALUE_PATTERN.pattern}"
    rf"(?:(?! ?\| \|)[ |,;]{{1,4}}{_ROW_VALUE_PATTERN.pattern}(?![\w:])){{1,11}})"
)
_NEXT_ROW_PATTERN: Final = re.compile(rf"[ .|]{{0,6}}{_ROW_PATTERN.pattern}")
_COMMON_DURATIONS: Final = ("12", "18", "24", "36", "48", "72")
_DURATION_CUE: Final = r"(?i)\b(?:for|x|since|past|last|over|after|about|every|q) $"
_UNIT_BEFORE_LABEL_PATTERN: Final = re.compile(r"% (?:s[ap] ?[o0]2|o2|sat)|/10 pain|/\d+ (?:ni)?b\.?p", re.I)
_TIME_PATTERN: Final = re.compile(r"(?<![\w.])[0-2]?\d:[0-5]\d$")
# The text between a reading and a later one of a series: `HR 80, 120, 170`, `sats 98% at home, 78% now`.
_SERIES_PATTERN: Final = re.compile(
    rf"(?=.*[,;(])(?:[ ,;(]|\d{{2,3}}+%?|{_LINKING_WORD}|{_CONDITION})++", re.I
)
# Any other number in a series is as often the next vital sign: `BP 120/80, 72, 20`.
_SERIES_VALUE_PATTERNS: Final = {
    quantities.HEART_RATE: re.compile(r"\d{3}"),
    quantities.SATURATION: re.compile(r"\d\d ?%"),
}
_SLASHED_LABELS_PATTERN: Final = re.compile(
    rf"(?<![\w/])(?P<names>[a-z]\w{{0,9}}+(?:/[a-z]\w{{0,9}}+){{1,7}})[ :=]{{1,3}}"
    rf"(?P<values>{_DECIMAL}%?(?:/{_DECIMAL}%?){{1,7}})",
    re.I,
)
# Precedes a number. `->` and `>>` are arrows.
_COMPARISON_PATTERN: Final = re.compile(
    r"(?:(?P<less><|\b(?:below|under|(?:less|lower) than))"
    r"|(?<![-=>])>|\b(?:above|over|(?:more|greater|higher) than)) ?$",
    re.I,
)
# A laboratory's flag, or the tube of `GCS 3T`. `L` may also be litres.
_FLAGGED_VALUE_PATTERN: Final = re.compile(r"(?<![\w.])(\d{1,3}(?:\.\d)?)(?:ll?|hh|t)\b(?!/)", re.I)
_MAX_LABEL_LENGTH: Final = 48
_DIGIT_PATTERN: Final = re.compile(r"\d")


class MentionReader:
    def __init__(
        self, structured_columns: Sequence[Column | str], implicit_columns: Sequence[Column] = ()
    ) -> None:
        self._declarations = {
            column.name: column for column in (*map(resolve_column, structured_columns), *implicit_columns)
        }
        self._implicit_names = frozenset(column.name for column in implicit_columns)
        self._columns = columns = [name for name, column in self._declarations.items() if column.has_numbers]
        by_quantity: dict[quantities.Quantity | None, list[str]] = {}
        for column in columns:
            by_quantity.setdefault(identify_column(column).quantity, [column])
        by_quantity.pop(None, None)
        pressures = [*by_quantity.get(quantities.SYSTOLIC, ()), *by_quantity.get(quantities.DIASTOLIC, ())]
        by_quantity.setdefault(quantities.SYSTOLIC, by_quantity.get(quantities.BLOOD_PRESSURE, []))
        by_quantity.setdefault(quantities.BLOOD_PRESSURE, pressures)
        self._by_quantity = by_quantity
        self._age_columns = by_quantity.get(quantities.AGE, [])
        labels = [(re.escape(column), [column]) for column in columns]
        labels += [
            (quantity.names.replace(" ?", "[ _-]?") + _PROSE_LABELS.get(quantity, ""), names)
            for quantity, names in by_quantity.items()
            if quantity and names
        ]
        # The columns of each group of the pattern.
        self._targets = [names for _, names in labels]
        alternatives = "|".join(f"({pattern})" for pattern, _ in labels)
        self._label_pattern = re.compile(rf"{_LABEL_START}(?:{alternatives}){_CONNECTOR}$", re.I)
        self._distant_label_pattern = re.compile(rf"{_LABEL_START}(?=(?:{alternatives}){_REMARK})", re.I)
        heading = rf"{_LABEL_START}(?:{'|'.join(pattern for pattern, _ in labels)}|{_ANY_NAME})\b"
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
        self._max_label_length = _MAX_LABEL_LENGTH + max(map(len, columns), default=0)

    def read_note(self, note: Note, unread_columns: list[str] | None = None) -> Record:
        """A mention fills an empty cell, or replaces a less abnormal value. Others stay in the text.

        Appends to `unread_columns` each column for which the text may have a critical value that is not read.
        """
        record = Record(normalise_text(note), ()) if isinstance(note, str) else note
        text = record.text
        if not (self._columns and _DIGIT_PATTERN.search(text)):
            return record
        if unread_columns is not None:
            unread_columns += self._list_critical_columns(_iterate_slashed_pairs(text))
            unread_columns += self._find_flagged_columns(text)
        text = self._transpose_tables(text, unread_columns)
        text = self._trailing_labels_pattern.sub(
            lambda run: self._move_trailing_labels(run, unread_columns), text
        )
        cells = {cell.column: cell for cell in record.cells}
        parts, kept_start, previous_end = [], 0, 0
        previous_cells: list[Cell] = []
        for match in _VALUE_PATTERN.finditer(text):
            start, mentioned = self._parse_mention(match, previous_end, isinstance(note, str))
            if not (mentioned or match["mean"]) and _is_next_reading(match, previous_end):
                columns = [cell.column for cell in previous_cells]
                start, mentioned = previous_end, _parse_values(columns, match["value"])
            mentioned = list(map(self._apply_declared_unit, mentioned))
            if mentioned:
                previous_end, previous_cells = match.end(), mentioned
            elif unread_columns is not None:
                unread_columns += self._find_unread_columns(match, previous_end)
                unread_columns += _find_series_columns(match, previous_end, previous_cells)
            used = [cell for cell in mentioned if self._is_preferred(cell, cells.get(cell.column))]
            if used or (mentioned and self._implicit_names.issuperset(cell.column for cell in mentioned)):
                if unread_columns is not None:
                    unread_columns += [
                        cell.column
                        for cell in mentioned
                        if cell.column in self._implicit_names and _is_opposite(cell, cells.get(cell.column))
                    ]
                cells |= {cell.column: cell for cell in used}
                parts.append(text[kept_start:start].rstrip(" ,"))
                kept_start = match.end()
                if _OPEN_SCOPE_PATTERN.search(parts[-1][-_MAX_SCOPE_LENGTH:]) and _WORDS_FOLLOW_PATTERN.match(
                    text, kept_start
                ):
                    parts.append(";")
        if not parts:
            return record
        text = "".join([*parts, text[kept_start:]]).lstrip(" ,;.").rstrip(" ,")
        ordered = [cells[column] for column in self._declarations if column in cells]
        return Record(
            text,
            tuple(cell for cell in ordered if cell.column not in self._implicit_names),
            tuple(cell for cell in ordered if cell.column in self._implicit_names),
        )

    def _find_label(self, match: re.Match[str], min_start: int = 0) -> re.Match[str] | None:
        start = max(match.start() - self._max_label_length, min_start)
        return self._label_pattern.search(match.string, start, match.start())

    def _get_columns(self, label: re.Match[str]) -> list[str]:
        return self._targets[(label.lastindex or 0) - 1]

    def _apply_declared_unit(self, cell: Cell) -> Cell:
        return parse_cell(self._declarations[cell.column], cell.text) if cell.has_assumed_unit else cell

    def _transpose_tables(self, text: str, unread_columns: list[str] | None) -> str:
        """Rewrite `HR | RR. 170 | 30`, a row of values below its header, as `HR 170, RR 30`."""
        parts, end = list[str](), 0
        for header in self._header_pattern.finditer(text) if _ROW_PATTERN.search(text) else ():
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
            if not (label := self._find_label(match)) or label[0].lower().endswith(" on "):
                continue
            if (
                len(name := _get_name(label)) > 1
                and name not in ("o2", "oxygen")
                and not _FINDING_PATTERN.match(name)
            ):
                for cell in _parse_values(self._get_columns(label), match[1]):
                    is_intubated = match[0][-1] in "Tt" and cell.column not in self._age_columns
                    if is_critical_cell(cell) or (is_intubated and count_abnormal_levels(cell)):
                        yield cell.column

    def _move_trailing_labels(self, match: re.Match[str], unread_columns: list[str] | None) -> str:
        """Rewrite `170 HR, 80 SpO2` as `HR 170, SpO2 80`."""
        text, pairs = match.string, self._trailing_pair_pattern.findall(match[0])
        if (label := self._find_label(match)) and "," not in label[0]:
            return match[0]
        preceding = _get_preceding(match, self._max_label_length)
        # Without punctuation, the labels may precede their numbers: `temp 100 SpO2 78 tachy`.
        if re.search(r"[^\W\d]\w* \d", match[0]):
            if self._preceding_heading_pattern.search(preceding):
                return match[0]
            may_precede = re.search(r"\w $", preceding) or _FINDING_PATTERN.match(pairs[-1][1].lower())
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
            or _FINDING_PATTERN.match(name.lower())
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
        if re.fullmatch(r"1?\d ?%", value) and (label := self._find_label(match, previous_end)):
            return self._get_columns(label) if _VITAL_SIGN_LABEL_PATTERN.match(label[0]) else []
        if match["mean"] or not (
            _VALUE_END_PATTERN.match(text, match.end()) and re.match(r"[2-9]\d|1\d\d", value)
        ):
            return []
        start = max(match.start() - self._max_label_length, 0)
        if _TIME_PATTERN.search(text, start, match.end()):
            return []
        # After a reading, a range is the reference, and a decimal after an integer is another quantity.
        if "-" in value or ("." in value and not re.search(r"\.\d", text[start:previous_end])):
            start = max(start, previous_end)
        for label in self._distant_label_pattern.finditer(text, start, match.start()):
            if self._may_announce_value(label, match):
                targets = self._get_columns(label)
                columns += [
                    c.column for c in _parse_compared_values(targets, value, match) if is_critical_cell(c)
                ]
                # `temp 405` lacks its decimal point.
                is_mistyped = re.fullmatch(r"[ :=]*\d{3,4}", text[_get_name_end(label) : match.end()])
                if is_mistyped and parse_cell(targets[0], value).problem == IMPLAUSIBLE_VALUE:
                    columns.append(targets[0])
        return columns

    def _may_announce_value(self, label: re.Match[str], match: re.Match[str]) -> bool:
        text, name, end, preceding = (
            match.string,
            _get_name(label),
            _get_name_end(label),
            _get_preceding(label, 9),
        )
        if len(name) == 1 or name in ("sat", "o2", "oxygen") or _FINDING_PATTERN.match(name):
            return False
        is_lone_pressure = _PRESSURE_LABEL_PATTERN.match(name) and match["value"].isdecimal()
        is_hour = name == "hr" and not text.endswith("HR", 0, end)
        return not (
            (is_lone_pressure and not _COMPARISON_PATTERN.match(text, end + 1, match.start()))
            or (is_hour and re.search(r"(?i)(?:\d|an|one|per|last) ?$", preceding))
            or _is_denied(label, match.start())
            or self._heading_pattern.search(text, end, match.start())
        )

    def _is_preferred(self, mentioned: Cell, current: Cell | None) -> bool:
        if current is None or not current.text:
            return True
        if current.column in self._implicit_names:
            return _rank_value(mentioned) > _rank_value(current)
        # An age in the text may be a relative's.
        is_comparable = current.value is not None and current.column not in self._age_columns
        return is_comparable and count_abnormal_levels(mentioned) > count_abnormal_levels(current)

    def _parse_mention(self, match: re.Match[str], min_start: int, is_plain: bool) -> tuple[int, list[Cell]]:
        """Return where the mention that ends in `match` starts, and its cells."""
        text, value, start = match.string, match["value"], match.start()
        value = re.sub(r"(?<=\d)'?s?/(\d+)'?s?$", r"/\1", value)
        label = self._find_label(match, min_start)
        # Without the label of a pressure, `12/10/57` is a date.
        if match["mean"] and not (label and _PRESSURE_LABEL_PATTERN.match(label[0]) and _has_mean(match)):
            return start, []
        # The flow of `SpO2 on 2L 78%` is no saturation.
        if label and label[0].lower().endswith(" on ") and _FLOW_PATTERN.match(text, start):
            return start, []
        if label and self._is_measurement(label, match, min_start, is_plain):
            columns = self._get_columns(label)
            sign = "-" * (label[0].endswith(" -") and not identify_column(columns[0]).quantity)
            # In `SpO2 78 HR pending`, the next label is no unit.
            if _VITAL_SIGN_LABEL_PATTERN.match(label[0]) and not text.endswith("% ", 0, label.start()):
                value = value.removesuffix(" HR")
            if cells := _parse_compared_values(columns, sign + value, match):
                # In `sbp 120 pain 0`, the label is only the name of a column.
                is_listed = label[0] == f"{columns[0]} " and 0 < min_start == label.start() - 1
                is_finding = _FINDING_PATTERN.match(_get_name(label)) and not is_listed
                return _get_name_end(label) if is_finding else label.start(), cells
        return start, _parse_values(self._by_quantity.get(_identify_value(match), []), value)

    def _is_measurement(
        self, label: re.Match[str], match: re.Match[str], min_start: int, is_plain: bool
    ) -> bool:
        """Whether `label` announces the value `match`. The previous mention ends at `min_start`."""
        text, name, value = match.string, _get_name(label), match["value"]
        preceding = _get_preceding(label, 9)
        following = text[match.end() : match.end() + self._max_label_length].lstrip()
        if _is_denied(label, match.start()) or _COUNT_PATTERN.match(text, match.start()):
            return False
        has_clause_end = re.search("[.,;|?]", text[_get_name_end(label) : label.end()])
        if has_clause_end and not self._is_next_line_value(label, match, min_start):
            return False
        match name:
            case "hr":
                return min_start == label.start() - 1 or not _is_duration(label, value)
            case "pain" if not re.search(r"\D10$", value):
                is_last = not following[:1].isalpha() or following.startswith(tuple(self._columns))
                return is_plain and is_last
            case "t" | "p":
                # After a word, a letter is an initial. `P2` is a parity.
                is_initial = re.search(r"[^\W\d] $", preceding) and value.isdecimal()
                return not is_initial and bool(re.match(r"[1-9]\d", value))
            case "r":
                return 0 < min_start >= label.start() - 2
            case "sat":
                # A Saturday.
                return not (value.isdecimal() and int(value) <= 31)
            case "o2" | "oxygen":
                return not re.match("(?i)vent|mask|via|fio2", following)
        return True

    def _is_next_line_value(self, label: re.Match[str], match: re.Match[str], min_start: int) -> bool:
        """`HR. 170` is a measurement, unlike `took her pulse. 3 children` and `high BP, 45, male`."""
        text, name = match.string, _get_name(label)
        preceding = text[max(min_start, label.start() - self._max_label_length) : label.start()]
        is_prose = "," in label[0] or not _VITAL_SIGN_LABEL_PATTERN.match(label[0])
        is_two_digits = is_prose and bool(re.fullmatch(r"\d\d?", match["value"]))
        # A single letter may be an initial.
        if (is_two_digits or len(name) == 1) and (
            re.search(r"[^\W\d] $", preceding) or _FINDING_PATTERN.match(name)
        ):
            return False
        # In a table whose row lacks a cell, the last label is not that of the first value.
        if _ROW_PATTERN.match(text, match.start()) and self._header_pattern.search(
            text, max(label.start() - self._max_label_length, min_start), match.start() + 1
        ):
            return False
        return bool(
            _VALUE_END_PATTERN.match(text, match.end()) or self._heading_pattern.match(text, match.end() + 1)
        )


def _rank_value(cell: Cell) -> tuple[bool, int, int]:
    return is_critical_cell(cell), count_abnormal_levels(cell), len(list_passed_levels(cell))


def _is_opposite(cell: Cell, other: Cell | None) -> bool:
    """Whether the values are on opposite sides of normal, and the one that is not used may be urgent."""
    if other is None:
        return False
    unused, used = sorted((cell, other), key=_rank_value)
    is_severe = is_critical_cell(unused) or count_abnormal_levels(unused) > 1
    return is_severe and set(list_passed_levels(unused)).isdisjoint(list_passed_levels(used))


def _is_denied(label: re.Match[str], value_start: int) -> bool:
    """`no fever over 38` has no measurement. In `smoker: no HR 170`, the cue answers another question."""
    if not (cue := _NEGATION_PATTERN.search(_get_preceding(label, _MAX_CUE_LENGTH))):
        return False
    is_threshold = _COMPARISON_PATTERN.search(label.string, label.start(), value_start)
    is_finding = _FINDING_PATTERN.match(_get_name(label)) or _get_name(label).startswith("temp")
    return bool(is_threshold or cue["condition"] or (is_finding and not cue["answer"]))


def _get_name(label: re.Match[str]) -> str:
    return label[label.lastindex or 0].lower()


def _get_name_end(label: re.Match[str]) -> int:
    return label.end(label.lastindex or 0)


def _get_preceding(match: re.Match[str], length: int) -> str:
    return match.string[max(match.start() - length, 0) : match.start()]


def _is_prose_pair(value: str, name: str) -> bool:
    """`7/10 pain` is a finding, and `28% O2` the oxygen that is given."""
    is_supplied = name.lower() in ("o2", "oxygen") and re.fullmatch(r"(?:[2-5]\d|60|100) ?%", value)
    return bool(is_supplied or _FINDING_PATTERN.match(name.lower()))


def _is_duration(label: re.Match[str], value: str) -> bool:
    """`2 hr 30` and `GTT 2 hr 160` are durations, and `vomited x2 HR 170` is none."""
    preceding = _get_preceding(label, 20)
    if not re.search(r"(?<![\d/.])\d $", preceding):
        return False
    if "min" in value.lower() and "/" not in value:
        return True
    if label[0].startswith("HR") and not label.string.isupper():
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


def _find_series_columns(match: re.Match[str], previous_end: int, previous_cells: list[Cell]) -> list[str]:
    """Return the columns of the previous mention for which `match` may be a later, critical reading."""
    text, value = match.string, match["value"]
    return [
        cell.column
        for cell in previous_cells
        for quantity, pattern in _SERIES_VALUE_PATTERNS.items()
        if identify_column(cell.column).quantity is quantity
        and pattern.fullmatch(value)
        and match.start() - previous_end <= _MAX_LABEL_LENGTH
        and _SERIES_PATTERN.fullmatch(text, previous_end, match.start())
        and _VALUE_END_PATTERN.match(text, match.end())
        and is_critical_cell(parse_cell(cell.column, value))
    ]


def _iterate_slashed_pairs(text: str) -> Iterator[tuple[str, str]]:
    """Yield each value of `HR/SpO2: 170/78` with its label."""
    for match in _SLASHED_LABELS_PATTERN.finditer(text) if "/" in text else ():
        values, names = match["values"].split("/"), match["names"].split("/")
        if len(values) == len(names):
            yield from zip(values, names, strict=True)


def _is_pressure_pair(match: re.Match[str]) -> bool:
    """Beside a word, a pair may be a dose: `insulin 70/30`."""
    pair = _PRESSURE_PAIR_PATTERN.fullmatch(match["value"])
    return bool(
        pair
        and int(pair[1]) > int(pair[2])
        and not _get_preceding(match, 2).strip().isalpha()
        and _VALUE_END_PATTERN.match(match.string, match.end())
    )


def _identify_value(match: re.Match[str]) -> quantities.Quantity | None:
    """Return the quantity of a value without a label."""
    value = match["value"]
    # An empty group stands for an oxygen supply, whose share may precede it: `FiO2 60% on mask`.
    if match["air"] or (match["air"] == "" and not _SHARE_LABEL_PATTERN.search(_get_preceding(match, 16))):
        return quantities.SATURATION
    if match["systolic"] or _is_pressure_pair(match):
        return quantities.BLOOD_PRESSURE
    if match["old"]:
        # Further into a note, `3 day old` describes a wound as often as the patient.
        return quantities.AGE if match.start() == 0 or re.search("(?i)[^a]y", value) else None
    return next((quantity for quantity, pattern in _UNIT_PATTERNS.items() if pattern.search(value)), None)


def _parse_compared_values(columns: Sequence[str], value: str, match: re.Match[str]) -> list[Cell]:
    """Keep the comparison before `match` only where it passes a threshold, as in `SBP <90`."""
    cells = _parse_values(columns, value)
    if comparison := _COMPARISON_PATTERN.search(match.string, max(match.start() - 16, 0), match.start()):
        value = ("<" if comparison["less"] else ">") + value
        return [max(cell, parse_cell(cell.column, value), key=count_abnormal_levels) for cell in cells]
    return cells


def _parse_values(columns: Sequence[str], value: str) -> list[Cell]:
    """Only a pair of pressures fills two columns."""
    cells = [parse_cell(column, value) for column in columns[: 1 + ("/" in value or "over" in value)]]
    return [cell for cell in cells if cell.value is not None]
