"""Tells whether adjacent words plainly form one finding. A word that these lists lack may start another."""

import re
from collections.abc import Sequence
from typing import Final

from peermoe.text.emergency_list import search_emergency_terms
from peermoe.text.negation import (
    DETERMINERS,
    EVENTS,
    ITEM_SEPARATORS,
    MODIFIER_PATTERN,
    MODIFIERS,
    STATEMENT_WORDS,
    TERMINATORS,
    is_symptom,
    is_word,
    parse_tokens,
)
from peermoe.text.vocabulary import find_word_kind, is_possible_finding

BODY_PARTS: Final = parse_tokens(
    """abd abdo abdomen airway ankle appetite arm arms back belly bladder blood body bone bowel brain breast
    calf chest ear elbow exertion eye eyes face feet finger flank foot gait groin hand hands head hearing
    heart hip jaw joint kidney knee leg legs limb lip lips lung memory motor mouth muscle neck neuro nose resp
    rest rib shoulder sinus skin speech spine sputum stomach stool throat tongue tooth urination urine vision
    voice wall weight wrist"""
)
# With a body part, one of these is a whole finding.
_COMPLAINT_ADJECTIVES: Final = parse_tokens(
    "black bloody blue blurred blurry double runny slurred sore stiff"
)
# These are a part of a finding's name. Other modifiers, such as "second" or "prolonged", describe an event.
_NAMING_MODIFIERS: Final = _COMPLAINT_ADJECTIVES | parse_tokens(
    """abdominal abnormal allergic altered any associated auditory cardiac cold coughing dark decreased
    difficulty dry epigastric exertional facial fainting flu gi homicidal ill left low lower mental nasal
    neurologic neurological night other pelvic productive recent rectal respiratory right self sensory sick
    sided suicidal testicular trouble upper urinary vaginal visual"""
)
# These continue the finding before them.
_HEAD_NOUNS: Final = parse_tokens(
    """activity attack attacks attempt change changes difficulty disease disorder episode episodes flags
    history ideation including induced issues like loss onset problems related status such sx symptoms
    thoughts type use withdrawal"""
)
# The object of these and "of" is the negated finding itself, unlike in "no cause of syncope".
_RELATIONAL_NOUNS: Final = parse_tokens(
    """complain complaining complaint complaints episode episodes evidence feeling feelings history hx loss
    report reports sensation short shortness sign signs sx symptom symptoms thoughts"""
)
# A suffix proves no modifier: "no anticoagulant chest pain".
_PLAIN_MODIFIERS: Final = parse_tokens(
    """active actual additional an apparent as audible become bilateral c central chronic clear clonic
    complaining current currently documented endorse experience experienced experiencing family febrile feel
    feeling focal generalised generalized gross h including increased induced inspiratory intentional interval
    medical near nocturnal o observed obvious ongoing persistent personal pleuritic previous radiating
    recurrent red related reported s serious significant substernal such tonic unexplained unilateral visible
    witnessed"""
)
_SITE_ADJECTIVE_PATTERN: Final = re.compile(
    rb"(?!hospital|referral|arrival)[a-z]{3,}(?:al|lar|ary|ory|eous|ior)"
)
_LINKING_WORDS: Final = DETERMINERS | MODIFIERS | _NAMING_MODIFIERS | _PLAIN_MODIFIERS
_LOCATIVES: Final = parse_tokens("at in of on to")
TIME_WORDS: Final = STATEMENT_WORDS | parse_tokens(
    "afternoon again am earlier evening last morning now once pm started this twice"
)
# These name no finding, so their polarity does not matter.
ADJUNCT_WORDS: Final = (TIME_WORDS | _LOCATIVES) - {b"pale", b"clammy"} | parse_tokens(
    """a all an currently day days ever home hours month night observed past per recently reported the time
    week weeks with witnessed"""
)


def is_descriptive_word(word: bytes) -> bool:
    """Whether `word` suggests an event that took place: "second seizure", "episode of syncope"."""
    if word in _NAMING_MODIFIERS or word in BODY_PARTS or word in _LOCATIVES or is_symptom(word):
        return False
    is_modifier = len(word) > 2 and bool(MODIFIER_PATTERN.fullmatch(word))
    return is_modifier or word in DETERMINERS or word.startswith(b"episode")


def _continues_body_part(word: bytes) -> bool:
    is_new_phrase = word in BODY_PARTS or word in _NAMING_MODIFIERS or word in EVENTS or word in ADJUNCT_WORDS
    is_item_end = not is_word(word) or word in ITEM_SEPARATORS or word in TERMINATORS
    return word == b"wall" or not (is_new_phrase or is_item_end)


def is_compound(first: bytes, second: bytes) -> bool:
    """Whether `second` cannot be a report of its own after `first`: "mucosal lesions", "silent chest"."""
    if (
        is_symptom(first)
        or second in EVENTS
        or search_emergency_terms(word := second.decode(errors="replace"))
    ):
        return False
    is_noun = bool(find_word_kind(word)) and not word.endswith(("ing", "ed", "y", "less", "ish"))
    is_finding = is_symptom(second) or is_possible_finding(word) or not is_noun or second in STATEMENT_WORDS
    return bool(_SITE_ADJECTIVE_PATTERN.fullmatch(first)) or not (is_finding or second in _NAMING_MODIFIERS)


def continues_phrase(tokens: Sequence[bytes], index: int) -> bool:
    """Whether the word at `index` continues the finding before it. Two more tokens must follow."""
    first, second, following = tokens[index - 1 : index + 2]
    if second in _LOCATIVES:
        is_site = following in BODY_PARTS and not _continues_body_part(tokens[index + 2])
        is_site |= following in (b"left", b"right", b"mental") and second != b"of"
        return is_site or (second == b"of" and first in _RELATIONAL_NOUNS)
    # These have an object of their own in "loss of consciousness" and "difficulty breathing".
    is_head = following != b"of" and not (second == b"difficulty" and following.endswith(b"ing"))
    if (is_head and second in _HEAD_NOUNS) or (second == b"blood" and first in (b"up", b"vomiting")):
        return True
    if first in BODY_PARTS:
        return _continues_body_part(second) and tokens[index - 2] not in _COMPLAINT_ADJECTIVES
    if first in (b"with", b"onset"):
        return tokens[index - 2] in (b"associated", b"acute", b"new", b"sudden")
    return first in _LOCATIVES or first in _LINKING_WORDS
