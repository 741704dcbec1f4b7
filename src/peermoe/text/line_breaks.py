"""Decides whether a line break ends a clause, separates the items of a list, or only wraps a line."""

import re
from collections.abc import Sequence
from itertools import pairwise
from typing import Final

from peermoe.text.emergency_list import EMERGENCY_TERMS
from peermoe.text.negation import is_symptom
from peermoe.text.phrases import ADJUNCT_WORDS, continues_phrase
from peermoe.text.vital_functions import SUBJECT_WORDS
from peermoe.text.vocabulary import FUNCTION_WORDS, find_word_kind

# Every typographic bullet has become this one, at the start of a line.
BULLET: Final = "\u2022"

_CLAUSE_ENDINGS: Final = tuple(".,;:|?!")
_MARKER_PATTERN: Final = re.compile(rf"{BULLET} *|[-*o] +|[-*](?=[^\W\d])|\(?(?:\d\d?|[a-z])[.)] +(?=\D)")
_DENIAL_HEADING_PATTERN: Final = re.compile(
    r"\b(?:den(?:ies|ied|ying)|(?:neg|negative) for|(?<![/&])(?<![/&] )(?<!and )negatives|without|absent"
    r"|no(?= \w+ of|:))(?: any| \w+ of)?(?: (?:of )?the following(?: symptoms)?)?[ *_]*(?P<colon>:?)[ *_]*$",
    re.I,
)
# What may precede a denial that has no object yet. Any other word may be that object: `fever denied`.
_DENIAL_PREFIX_PATTERN: Final = re.compile(
    r"[ #*_]*(?:(?:pt|patient|he|she|also|ros|pertinent|relevant) ){0,3}", re.I
)
_FINAL_DENIAL_PATTERN: Final = re.compile(r"\bdenie[sd](?: any)?$", re.I)
_POSTFIX_DENIAL_PATTERN: Final = re.compile(r"\w (?:denied|neg|negative)$", re.I)
_DENIED_FIELD_PATTERN: Final = re.compile(r"(?:[:=?]| -) ?(?:\w+ ){0,2}(?:denie[sd]|not)(?: any)?$", re.I)
_ITEM_PATTERN: Final = re.compile(r"[^\W\d][^\d:.;?+\[]{0,60}[.;]?")
_LABEL_PATTERN: Final = re.compile(r"[^\W\d][\w /()-]{0,24}[:?]")
_ANSWER_PATTERN: Final = re.compile(
    r"(?:yes|no|true|false|none|nil|denie[sd]|absent|present|neg|negative)\.?", re.I
)
_ANSWERED_PATTERN: Final = re.compile(r"(?:[:=?]| -) ?[\w/]+$")
# No clause ends in one of these.
_OPEN_ENDING_PATTERN: Final = re.compile(
    r"(?:\b(?:not|cannot|cant|[a-z]+n't|unable|to|of|and|or|nor|with|without|w/o|c/o|p/w|for|the|is|are|has|any"
    r"|no longer)|(?:^|[.,;] |\b(?:pt|patient|he|she|has|is|and|but|with|also) )(?P<cue>no|nil|denie[sd]))$",
    re.I,
)
_NEGATED_CLAUSE_PATTERN: Final = re.compile(
    r"\b(?:no|not|nil|neg|negative|without|denie[sd])\b[^.;|]*$", re.I
)
_PROSE_PATTERN: Final = re.compile(r"[.,;|] \S|\b(?:the|a|and|was|when|while|his|her)\b", re.I)
_NUMBER_ROW_PATTERN: Final = re.compile(r"[\d./%:]++(?:[ |,;-]++[\d./%:]++)+")
_WORD_PATTERN: Final = re.compile(r"[^\W\d]+(?:'[^\W\d]+)?")
_EMERGENCY_PAIRS: Final = frozenset(
    term for term in EMERGENCY_TERMS if " " in term and not term.startswith("no ")
)
# The shortest widths at which text is taken as wrapped: if all of several lines are full, if it is
# prose, and otherwise. Shorter lines are more often a list.
_MIN_WIDTHS: Final = (18, 38, 58)
# Bounds the searches at the end of a line.
_MAX_ENDING_LENGTH: Final = 80


def _get_marker_style(line: str) -> str:
    """Items of one list have the same kind of marker or, without one, the same letter case."""
    if marker := _MARKER_PATTERN.match(line):
        return re.sub(r"\w+(?=[.)])", "1", marker[0].strip())
    return "lower" if line[:1].islower() else "upper"


def _remove_marker(line: str) -> str:
    return line[marker.end() :] if (marker := _MARKER_PATTERN.match(line)) else line


def _is_bare_heading(heading: re.Match[str], previous: str, item: str) -> bool:
    """Whether a denial without a colon governs `item`. It may instead answer `previous`, or be a sibling."""
    line = heading.string
    return bool(
        _MARKER_PATTERN.match(item)
        and _get_marker_style(line) != _get_marker_style(item)
        and _DENIAL_PREFIX_PATTERN.fullmatch(_remove_marker(line[: heading.start()]))
        and not (_ANSWER_PATTERN.fullmatch(line) and previous and not previous.endswith("."))
    )


def _join_denied_lists(lines: Sequence[str]) -> list[str]:
    """Rewrite a heading such as `Denies:`, and the findings below it, as one sentence."""
    result, index = list[str](), 0
    while index < len(lines):
        line, start = lines[index], index + 1
        heading = _DENIAL_HEADING_PATTERN.search(line, max(len(line) - _MAX_ENDING_LENGTH, 0))
        start += heading is not None and lines[start : start + 1] == [""]
        stop = start
        while (
            heading
            and stop < len(lines)
            and _get_marker_style(lines[stop]) == _get_marker_style(lines[start])
            and _ITEM_PATTERN.fullmatch(_remove_marker(lines[stop]))
            and (stop == start or _MARKER_PATTERN.match(lines[stop]) or not lines[stop - 1].endswith("."))
        ):
            stop += 1
        previous = next(filter(None, result[:-3:-1]), "")
        if (
            heading
            and stop > start
            and (heading["colon"] or _is_bare_heading(heading, previous, lines[start]))
        ):
            items = (_remove_marker(item).rstrip(".,; ") for item in lines[start:stop])
            result += [f"{line.rstrip(' *_:')}: {', '.join(items)}", ""]
            index = stop
        else:
            result.append(line)
            index += 1
    return result


def _join_answers(lines: Sequence[str]) -> list[str]:
    """Rewrite a form that has each answer on the line below its question as `question: answer`."""
    indices = [index for index, line in enumerate(lines) if index and _ANSWER_PATTERN.fullmatch(line)]
    # A single `no` before further text may be a wrapped one.
    if len(indices) == 1 and "".join(lines[indices[0] + 1 :])[:1].islower():
        return list(lines)
    result = list(lines)
    for index in indices:
        if (question := result[index - 1])[-1:].isalpha() and not _ANSWER_PATTERN.fullmatch(lines[index - 1]):
            result[index - 1], result[index] = f"{question}: {lines[index]}", ""
    return result


def _measure_width(lines: Sequence[str]) -> int | None:
    """Return the width at which `lines` may have been wrapped."""
    width, pairs = max(map(len, lines)), [pair for pair in pairwise(lines) if all(pair)]
    is_prose = any(map(_PROSE_PATTERN.search, lines))
    is_regular = len(pairs) > 1 and all(_is_full(line, following, width) for line, following in pairs)
    return width if width >= _MIN_WIDTHS[0 if is_prose and is_regular else 1 if is_prose else 2] else None


def _is_full(line: str, following: str, width: int) -> bool:
    return len(line) + 1 + len(following.split(" ", 1)[0]) > width


def _continues_line(previous: str, line: str, following: str, width: int | None) -> bool:
    """Whether the break between `line`, which ends without punctuation, and `following` ends no clause."""
    ending, first_word = line[-_MAX_ENDING_LENGTH:], following.split(" ", 1)[0]
    if _MARKER_PATTERN.match(following) or _NUMBER_ROW_PATTERN.fullmatch(following):
        return False
    last, (first, second, *_) = (
        ending.rsplit(" ", 1)[-1].lower(),
        [*_WORD_PATTERN.findall(following[:80].lower()), ".", "."],
    )
    if f"{last} {first}" in _EMERGENCY_PAIRS:
        return True
    if _LABEL_PATTERN.match(following) and not (width and following[0].islower()):
        return False
    is_answered = _ANSWERED_PATTERN.search(ending) and (_ANSWER_PATTERN.fullmatch(last) or len(last) == 1)
    is_new_sentence = first_word.istitle() and first_word.isalpha() and len(first_word) > 1
    if is_answered or (_ANSWER_PATTERN.fullmatch(line) and previous.endswith((":", "?"))):
        return False
    is_full = bool(width and _is_full(line, following, width))
    # A denial that may be complete must not reach the next line's finding.
    if first.encode() not in SUBJECT_WORDS and _DENIED_FIELD_PATTERN.search(ending):
        return False
    if open_ending := _OPEN_ENDING_PATTERN.search(ending):
        if denial := _FINAL_DENIAL_PATTERN.search(ending):
            is_bare = _DENIAL_PREFIX_PATTERN.fullmatch(re.split("[.;|]", ending[: denial.start()])[-1])
            return not is_new_sentence and bool(is_full or is_bare)
        is_cue = open_ending["cue"] or (last == "not" and first.encode() not in SUBJECT_WORDS)
        return not (is_new_sentence and is_cue)
    if not is_full or is_new_sentence:
        return False
    is_complete = is_symptom(last.encode()) or _POSTFIX_DENIAL_PATTERN.search(ending)
    if is_complete and _NEGATED_CLAUSE_PATTERN.search(ending):
        tokens = [word.encode() for word in (".", last, first, second, ".")]
        return first in FUNCTION_WORDS or tokens[2] in ADJUNCT_WORDS or continues_phrase(tokens, 2)
    return True


def _is_hyphenated(line: str, following: str) -> bool:
    head, tail = re.search(r"[^\W\d]{2,}(?=-$)", line[-_MAX_ENDING_LENGTH:]), _WORD_PATTERN.match(following)
    return bool(head and tail and following[0].islower() and find_word_kind((head[0] + tail[0]).lower()))


def join_lines(text: str) -> str:
    """Return `text` on one line. A break that ends a clause, and so a negation, becomes a full stop."""
    lines = [line.strip() for line in re.sub(rf"\n *(?=\n{BULLET})", "", text).strip().split("\n")]
    if len(lines) == 1:
        return lines[0].lstrip(BULLET).strip()
    width = _measure_width(lines)
    lines, parts = _join_answers(_join_denied_lists(lines)), []
    for previous, line, following in zip(["", *lines], lines, [*lines[1:], ""], strict=False):
        if not (content := line.lstrip(BULLET).strip()):
            continue
        if following and _is_hyphenated(content, following):
            parts += [content[:-1], ""]
        elif content.endswith(_CLAUSE_ENDINGS) or (
            following and _continues_line(previous, content, following, width)
        ):
            parts += [content, " "]
        else:
            parts += [content, ". "]
    return "".join(parts[:-1])
