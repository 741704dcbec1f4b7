"""Decides from its context whether a word that has a correction is a misspelling or a name."""

import re
from collections.abc import Iterator
from typing import Final

from peermoe.text import spelling
from peermoe.text.spans import find_candidate_spans, is_after_label, is_before_identifier, is_before_verb
from peermoe.text.spelling import Correction
from peermoe.text.tokenised_text import Replacement, TokenisedText
from peermoe.text.tokens import MAX_NAME_LENGTH, remove_corrections
from peermoe.text.vocabulary import FUNCTION_WORDS, WordKind, find_word_kind, fold_word, is_listed_name

# With a clinical word before it, one of these forms a phrase: "chest pain".
_PHRASE_HEADS: Final = frozenset(
    [
        "ache",
        "arrest",
        "attack",
        "bleed",
        "breath",
        "injury",
        "pain",
        "pains",
        "rash",
        "swelling",
        "throat",
        "wound",
    ]
)
# Words that run into a short number: "45Fchestpain", "painx3", "SpO2100".
MIXED_TOKEN_PATTERN: Final = re.compile(
    r"(?=.*[a-z]{3})([a-z]*?)(x?\d{1,3}|(?<=o)2100)([a-z]*)", re.IGNORECASE
)
_PREFIX_PATTERN: Final = re.compile(r"\b(un)(?: ?- ?| )([a-z]{4,30})\b", re.IGNORECASE)
_OTHER_NAME_PART_PATTERN: Final = re.compile(r"[NMSp]|i\.")


def _is_in_phrase(note: TokenisedText, index: int, correction: Correction) -> bool:
    """Whether a neighbour confirms the correction, as in `chest pian`, `hed injury` and `denies feaver`."""
    previous, word, following = note.get_tokens(index - 1, index + 2)
    if not correction.is_clinical:
        return False
    if index and note.classes[index - 1] == "f" and not word.istitle():
        return True
    if correction.cost > spelling.PHONETIC_COST:
        return False
    if following.lower() in _PHRASE_HEADS:
        return True
    previous = note.get_token(index - 2) if previous.lower() == "of" else previous
    kind = find_word_kind(fold_word(previous)) if correction.words[0] in _PHRASE_HEADS else None
    return bool(kind and kind.is_clinical and (word.islower() or previous[0].isupper()))


def _has_name_context(note: TokenisedText, start: int, stop: int) -> bool:
    span, has_label = note.classes[start:stop], is_after_label(note.classes, start)
    # A duration such as x3 has the class of an age such as 45F.
    has_verb = is_before_verb(note.classes, stop) and not note.get_token(stop).lower().startswith("x")
    if is_before_identifier(note.classes, stop):
        return True
    if "C" in span:
        return has_label or has_verb or "B" in span
    return (has_label and has_verb) or (has_verb and start == 0) or ("b" in span and (has_label or has_verb))


def _resembles_name(note: TokenisedText, index: int, correction: Correction) -> bool:
    word = note.get_token(index)
    if not word.istitle():
        return False
    if note.get_token(index - 1).islower() and note.classes[index - 1] not in "Vf":
        return True
    if not correction.is_clinical and correction.words[0] not in FUNCTION_WORDS:
        return correction.cost > spelling.OMISSION_COST
    return len(word) < spelling.MIN_DISTINCTIVE_LENGTH and correction.cost > spelling.OMISSION_COST


def _is_common_error(word: str, correction: Correction) -> bool:
    is_near = (correction.is_clinical or not word.istitle()) and correction.cost <= spelling.OMISSION_COST
    return is_near and not is_listed_name(fold_word(word))


def _format_correction(word: str, correction: Correction) -> str:
    text = " ".join(correction.words)
    return text.upper() if word.isupper() else text.capitalize() if word[0].isupper() else text


def _correct_attached_word(word: str) -> str | None:
    """Return None unless `word` is clinical or has a clinical correction."""
    kind = find_word_kind(word.lower())
    if len(word) <= 1 or kind in (WordKind.CLINICAL, WordKind.CLINICAL_RARE_NAME):
        return word
    correction = None if kind or is_listed_name(word.lower()) else spelling.find_correction(word)
    return _format_correction(word, correction) if correction and correction.is_clinical else None


def join_prefixes(text: str) -> str:
    """On its own, `un` is removed as a name, which would leave `responsive` of `un-responsive`."""
    if "un" not in text.lower():
        return text
    return _PREFIX_PATTERN.sub(
        lambda match: word if find_word_kind((word := match[1] + match[2]).lower()) else match[0], text
    )


def list_corrections(note: TokenisedText) -> list[Replacement]:
    corrections = list(_correct_words(note)) if "c" in note.classes or "C" in note.classes else []
    for identifier in re.finditer("X", note.classes) if "X" in note.classes else ():
        index = identifier.start()
        match = MIXED_TOKEN_PATTERN.fullmatch(note.get_token(index))
        if match and not re.search("[R#]", note.classes[max(0, index - 4) : index]):
            before, after = _correct_attached_word(match[1]), _correct_attached_word(match[3])
            if before is not None and after is not None:
                number = "2 100" if match[2] == "2100" else f" {match[2]}"
                corrections.append(Replacement(index, index + 1, f"{before}{number} {after}".strip()))
    return corrections


def _correct_words(note: TokenisedText) -> Iterator[Replacement]:
    for match in find_candidate_spans(remove_corrections(note.classes)):
        start, stop = match.span()
        if match.lastgroup not in ("name", "lower_case_name") or "c" not in note.classes[start:stop].lower():
            continue
        is_beside_name = bool(_OTHER_NAME_PART_PATTERN.search(note.classes, start, stop)) or any(
            is_listed_name(fold_word(note.get_token(index)))
            for index in range(start, stop)
            if note.classes[index] == "u"
        )
        words = {index: note.get_token(index) for index in range(start, stop) if note.classes[index] in "cC"}
        has_name_context = _has_name_context(note, start, stop) or any(
            is_listed_name(fold_word(word)) for word in words.values()
        )
        for index, word in words.items():
            correction = spelling.find_correction(word)
            assert correction
            if len(word) > MAX_NAME_LENGTH and correction.is_clinical and len(correction.words) == 1:
                is_corrected = not is_listed_name(fold_word(word))
            else:
                is_corrected = not is_beside_name and (
                    not (has_name_context or _resembles_name(note, index, correction))
                    or (len(word) > spelling.MIN_DISTINCTIVE_LENGTH and _is_common_error(word, correction))
                    or _is_in_phrase(note, index, correction)
                )
            if is_corrected:
                yield Replacement(index, index + 1, _format_correction(word, correction))
