"""Finds the statements about airway, breathing, circulation or consciousness that are not plainly harmless.

No list has every wording of an emergency. These lists name the subjects and what is harmless to say about
them, so an unlisted wording costs an abstention, not a mild label. See journal/note-reading.md.
"""

import re
from collections.abc import Iterator, Sequence
from typing import Final

from peermoe.text.negation import ANSWER_MARKS, NEGATED, SIGNS, is_word, parse_tokens
from peermoe.text.phrases import ADJUNCT_WORDS, BODY_PARTS
from peermoe.text.word_cache import WordCache

# The absence of one of these is the emergency.
_FUNCTIONS: Final = parse_tokens(
    """air airway airways alert arousable arouse aroused avpu awake awaken awakened awakens beat beating bp
    breath breathe breathed breathes breathing breaths circulation conscious consciousness exhale heart
    heartbeat inhale life mentation perfused perfusing perfusion pulse pulses react reacting reacts resp
    respiration respirations respiratory respond responding responds response responsive responsiveness resps
    rousable rouse roused sats saturation spo ventilating vitals wake wakes waking woken"""
)
# Only something that is said about one of these can be.
_SITES: Final = parse_tokens("bleeding lips throat tongue trachea windpipe")
# The presence of one of these can be.
_STATES: Final = parse_tokens(
    """apneas arrested ashen asphyxiated asphyxiating blacked blue bluish breathless choke choked chokes
    closing collapse collapsed collapsing cyanosed dead drowned drowsy dusky dying exsanguinating flaccid
    flatline flatlined floppy foaming frothing gasp gasped gasps gray grey grunting gurgling gushing
    haemorrhaging hanged hanging lifeless limp mottled motionless nonresponsive purple resuscitated
    resuscitation semiconscious shocked smothered somnolent spurting stupor stuporous suffocated suffocating
    thready unconsciousness unresponsiveness"""
)
SUBJECT_WORDS: Final = _FUNCTIONS | _SITES | _STATES
# A subject with a negating prefix or suffix.
_DERIVED_PATTERN: Final = re.compile(
    rb"(?:un|non|hypo|semi|ir)-?(?:breath|conscious|respon[ds]|a?rous|a?wak|perfus|reactiv)[a-z]*"
    rb"|(?:pulse|breath|life)less[a-z]*"
)
# A denial of one of these denies no function: `no difficulty breathing`.
_PROBLEMS: Final = parse_tokens(
    """abnormal accessory altered attack change changes complaint complaints compromise concern concerns
    condition conditions decreased difficult difficulties difficulty disease distress failure history hx
    illness increased infection involvement irregular issue issues labored laboured lose losing loss lost
    murmur noisy obstruction pain painful palpitations problem problems racing rapid short shortness surgery
    swelling symptoms threatening trouble work"""
)
_HARMLESS_WORDS: Final = BODY_PARTS | parse_tokens(
    """acute adequate all appropriate appropriately assessed bad bilateral bilaterally bit bitten bounding
    brisk burn chapped checked clear comfortable comfortably commands controlled cough coughing cracked
    culture cut deep discomfort distal distally dry easily easy equal even fine full fully good gum gums hurt
    hurts independently infection intact interactive irritation itchy laceration maintained maintaining
    midline mild minimal minor moist murmur nonlabored normal normally ok okay open orientated oriented own
    pain painful palpable patent pedal peripheral pink playful present protected radial rectal rate red
    regular room scant scratchy slight smoker sore sounds speaking spontaneous spontaneously stable steady
    strep strong swab symptoms taken talking tickle tract ulcer unlabored unlaboured unremarkable upper
    vaginal warm well wnl x y yes"""
)
# These reverse or weaken a statement, also from a few words away: `can not feel a pulse`.
_LOSS_PATTERN: Final = re.compile(
    rb"[a-z]+n't|(?:ca|wo|is|was|does|did|could|would)nt|absen(?:t|ce)|barely|cannot|ceased|cessation|fail(?:s|ed|ing)"
    rb"|false|gone|hardly|impossible|inability|lack(?:s|ing)?|los[est]s?|losing|missing|neg(?:ative)?|never|nil"
    rb"|no|none|not|quit|scarcely|shut(?:ting)?|stop(?:s|ped|ping)?|struggl[a-z]+|unable|without|zero"
    rb"|un[a-z]{4,}able"
)
# The statement continues beyond these.
_LINKING_WORDS: Final = parse_tokens(
    """a also an any appear appears are be became becoming been being feel feeling feels felt get gets getting
    go goes going got has have her his is it it's its like look looked looking looks my now of quite really
    remains seem seemed seems so starting still the their to too turn turned turning turns up very was went
    were your"""
)
# It ends at these.
_BOUNDARY_WORDS: Final = ADJUNCT_WORDS - _LINKING_WORDS | parse_tokens(
    """and arrives because but c complaining complains denied denies endorses f female from he m male o or p
    patient plus presenting presents pt reports says she states then they when while who w yo"""
)
_MAX_DISTANCE: Final = 5
_IS_SUBJECT: Final = WordCache[bytes, bool](
    lambda token: token in SUBJECT_WORDS or bool(_DERIVED_PATTERN.fullmatch(token))
)


def _is_loss_word(token: bytes) -> bool:
    return bool(_LOSS_PATTERN.fullmatch(token)) and token not in _HARMLESS_WORDS


def _walk_clause(tokens: Sequence[bytes], index: int, step: int) -> Iterator[int]:
    """Yield the indices of the words on one side of `index`. A form's answer belongs to its question."""
    for position in range(index + step, index + step * 2 * _MAX_DISTANCE, step):
        token = tokens[position]
        if is_word(token):
            yield position
        elif not (token in SIGNS or token in (b" ", b"(", b")") or (token in ANSWER_MARKS and step > 0)):
            return


def _list_attributes(tokens: Sequence[bytes], index: int, step: int) -> list[int]:
    """Return the indices up to the first word on one side that says something about the subject."""
    indices = list(_walk_clause(tokens, index, step))[:_MAX_DISTANCE]
    for count, position in enumerate(indices, 1):
        if tokens[position] in _BOUNDARY_WORDS:
            break
        if tokens[position] not in _LINKING_WORDS:
            return indices[:count]
    return []


def _find_loss(tokens: Sequence[bytes], index: int, step: int) -> list[int]:
    """Return the indices up to a word on one side that may deny the subject."""
    indices = list(_walk_clause(tokens, index, step))[:_MAX_DISTANCE]
    for count, position in enumerate(indices, 1):
        token, following = tokens[position : position + 2]
        # A later `no` or `not` has an object of its own, and an earlier one may have had it.
        has_object = step > 0 and is_word(following) and token in (b"no", b"nil", b"without", b"neg")
        if has_object or (step < 0 and token in (b"and", b"but", b"with", b"pt", b"patient")):
            break
        if _is_loss_word(token) and not (step > 0 and token == b"not" and count > 2):
            return indices[:count]
    return []


def _list_doubtful_words(tokens: Sequence[bytes], polarities: bytearray, index: int) -> list[int]:
    """Return the indices of the statement about the subject at `index`, or none if it is harmless."""
    token, is_negated = tokens[index], polarities[index] == NEGATED
    if (is_negated and token not in _FUNCTIONS) or tokens[index + 1][:1].isdigit():
        return []
    sides = [_list_attributes(tokens, index, step) for step in (-1, 1)]
    nearby = [position for step in (-1, 1) for position in list(_walk_clause(tokens, index, step))[:3]]
    if is_negated and any(tokens[i] in _PROBLEMS and polarities[i] == NEGATED for i in nearby):
        return []
    losses = [_find_loss(tokens, index, step) for step in (-1, 1)]
    # `no` of `no distress breathing easily` and `not labored` deny the problem.
    losses = [
        side
        for side in losses
        if side and _PROBLEMS.isdisjoint([tokens[side[-1] + 1], *(tokens[i] for i in side[:-1])])
    ]
    doubtful = [
        side
        for side in sides
        if side
        and not (
            tokens[side[-1]] in _HARMLESS_WORDS
            or tokens[side[-1]] in _FUNCTIONS
            or _is_loss_word(tokens[side[-1]])
        )
        and not (tokens[side[-1]] in _PROBLEMS and polarities[side[-1]] == NEGATED)
    ]
    is_harmless = (token in _FUNCTIONS or token in _SITES) and not (is_negated or losses or doubtful)
    return [] if is_harmless else sorted({index}.union(*losses, *doubtful))


def find_doubtful_statements(tokens: Sequence[bytes], polarities: bytearray) -> Iterator[list[int]]:
    """Yield the indices of each statement's consecutive words. `tokens` are those of a `ParsedText`."""
    for index, is_subject in enumerate(map(_IS_SUBJECT.__getitem__, tokens)):
        if is_subject and (indices := _list_doubtful_words(tokens, polarities, index)):
            yield indices
