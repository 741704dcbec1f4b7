"""Finds the statements about airway, breathing, circulation or consciousness that are not plainly harmless.

No list has every wording of an emergency. These lists name the subjects and what is harmless to say about
them, so an unlisted wording costs an abstention, not a mild label. See journal/note-reading.md.
"""

import re
from collections.abc import Iterator, Sequence
from typing import Final

from peermoe.text.negation import ANSWER_MARKS, NEGATED, PREFIX_CUES, SIGNS, is_word, parse_tokens
from peermoe.text.phrases import ADJUNCT_WORDS, BODY_PARTS
from peermoe.text.word_cache import WordCache

# The absence of one of these is the emergency.
_FUNCTIONS: Final = parse_tokens(
    """airway airways alert arousable arouse aroused avpu awake awaken awakened awakens beat beating bp breath
    breathe breathed breathes breathing breaths circulation conscious consciousness exhale heart heartbeat
    inhale mentation perfused perfusing perfusion pulse pulses react reacting reacts resp respiration
    respirations respiratory respond responding responds response responsive responsiveness resps rousable
    rouse roused sats saturation spo ventilating vitals wake wakes waking woken"""
)
# Only something that is said about one of these can be.
_SITES: Final = parse_tokens("bleeding blood lips throat tongue trachea windpipe")
# The presence of one of these can be.
_STATES: Final = parse_tokens(
    """apneas arrested ashen asphyxiated asphyxiating bagging blacked bluish breathless bvm choke choked
    chokes collapse collapsed collapsing compressions cyanosed drowned drowsy dusky dying exsanguinating
    flaccid flatline flatlined floppy foaming frothing gasp gasped gasps grunting gurgling gushing
    haemorrhaging hanged lifeless loc motionless mottled nonresponsive resuscitated resuscitation
    semiconscious shocked smothered slumped slumping somnolent spurting stupor stuporous suffocated
    suffocating thready unconsciousness unresponsiveness crumpled inert insensible keeled moribund periarrest
    resus revive revived reviving stuporose unmoving unwakeable unwakable waxen"""
)
# So can these, which are everyday words too: `blue bead`, `closing the door`.
_EVERYDAY_STATES: Final = parse_tokens("blue closing dead gray grey hanging limp purple")
# Only the absence of one of these matters.
_ABILITIES: Final = parse_tokens(
    "air answering life move moves moving speak speaking stir stirring swallow swallowing talk talking"
)
_ABILITY_OBJECTS: Final = BODY_PARTS | parse_tokens(
    "bowels english fingers it left phone pills right thumb toe toes"
)
_ABILITY_PAIRS: Final = frozenset(
    b"open eyes,opening eyes,making sense,coming round,come round,came round".split(b",")
)
_FUNCTION_PAIRS: Final = frozenset(b"blood pressure,cardiac output,chest rise,air entry".split(b","))
# These have other meanings, or no harmless list of attributes. Only a deviation or an absence matters.
_OXYGEN_PREFIXES: Final = parse_tokens("o sao spo")
_MEASUREMENTS: Final = _OXYGEN_PREFIXES | parse_tokens(
    "bgl gcs glucose hr oxygen pressures rr sat sbp sugar sugars systolic"
)
_DEVIATION_PATTERN: Final = re.compile(
    rb"(?:bottom|crash|declin|desat|drop|fall|plummet|plung|sink|tank)(?:e?s|e|p?ed|p?ing)?|critical(?:ly)?"
    rb"|dangerous(?:ly)?|fell|low|poor|slow|un[a-z]{4,}able"
)
# These are deviations too, after a pair or `rate`.
_ABNORMAL_ATTRIBUTES: Final = parse_tokens(
    """abnormal asymmetric asymmetrical decreased decreasing diminished erratic extremely faint fast irregular
    paradoxical racing rapid reduced severely shallow silent slowed slowing soaring unequal uneven weak worse
    worsening"""
)
# A deviation may follow these: `oxygen level very low`.
_QUANTITY_NOUNS: Final = parse_tokens("level levels reading readings")
_STATE_PAIRS: Final = frozenset(
    b"air hunger,for air,passed out,passing out,knocked out,out cold,eyes rolled,eyes rolling".split(b",")
) | frozenset(b"in pea,code blue,crash call,death rattle,in extremis,fixed pupils".split(b","))
# Here the subject's word is part of another noun.
_COMPOUNDS: Final = frozenset(
    b"allergy alert,medic alert,medical alert,fall alert,alert band,alert bracelet,bp cuff".split(b",")
) | {noun + b" crumpled" for noun in parse_tokens("bonnet bumper car door fender hood truck van vehicle")}
_HISTORY_WORDS: Final = parse_tokens("history hx pmh")
# `responds to pain` is a level of consciousness, and `no response to tylenol` is none.
_REACTION_PATTERN: Final = re.compile(rb"respon[ds]|react|a?rous")
_STIMULI: Final = parse_tokens("pain painful")
_HOME_REMEDIES: Final = parse_tokens(
    """acetaminophen advil aleve analgesia analgesics antacids antibiotics ibuprofen motrin naproxen nsaids
    otc paracetamol tylenol"""
)
_BLOOD_COMPOUNDS: Final = parse_tokens(
    "count draw glucose pressure results sugar sugars test tests thinner thinners work"
)
_PARTICLES: Final = parse_tokens(
    "around color colour fast himself herself off over quickly rapidly shut tinge"
)
_PAIR_ENDINGS: Final = frozenset(pair.split()[1] for pair in _ABILITY_PAIRS | _FUNCTION_PAIRS | _STATE_PAIRS)
SUBJECT_WORDS: Final = _FUNCTIONS | _SITES | _STATES | _EVERYDAY_STATES | _ABILITIES | _PAIR_ENDINGS
# A subject with a negating prefix or suffix.
_DERIVED_PATTERN: Final = re.compile(
    rb"(?:un|non|hypo|semi|ir)-?(?:breath|conscious|respon[ds]|a?rous|a?wak|perfus|reactiv)[a-z]*"
    rb"|(?:pulse|breath|life)less[a-z]*"
)
# A denial of one of these denies no function: `no difficulty breathing`.
_PROBLEMS: Final = parse_tokens(
    """abnormal accessory altered attack better change changes complaint complaints compromise concern
    concerns condition conditions decreased difficult difficulties difficulty disease distress failure history
    hx illness improving increased infection involvement irregular issue issues labored laboured lose losing
    loss lost murmur noisy obstruction pain painful palpitations problem problems racing rapid resolving short
    shortness surgery swelling symptoms threatening trouble work worse"""
)
# These record that a vital function was measured or monitored, and its state may follow: `pulse noted weak`.
_PROCEDURE_WORDS: Final = parse_tokens(
    """applied attached auscultated baseline charted collected completed cuff cultures documented
    done drawn entered examined follows initial logged measured monitor monitored monitoring noted obtained
    ordered ox oximeter oximetry pending probe rate reassessed rechecked recorded repeat repeated
    requested reviewed routine sample samples sent triage updated verified"""
)
_HARMLESS_WORDS: Final = BODY_PARTS | parse_tokens(
    """acute adequate all appropriate appropriately assessed bad bilateral bilaterally bit bitten bounding
    brisk burn chapped check checked clear comfortable comfortably commands controlled cough coughing count
    cracked culture cut deep discomfort disease distal distally draw dry easily easy equal even fine full
    fully glucose good gum gums high history hurt hurts hx independently infection intact interactive
    irritation itchy laceration limits maintained maintaining medication medications meds midline mild minimal
    minor moist murmur nonlabored normal normally ok okay open orientated oriented own pain painful palpable
    patent pedal peripheral pink playful present protected radial rectal red regular results room scant
    scratchy slight smoker sore sounds speaking spontaneous spontaneously stable steady strep strong sugar
    sugars swab symptoms taken talking test tests thinner thinners tickle tinged tract ulcer unlabored
    unlaboured unremarkable upper vaginal warm well within wnl work x y yes"""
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
    """a also an any appear appears are be became becoming been being feel feeling feels felt for get gets
    getting go goes going got has have her his in is it it's its like look looked looking looks my now of
    quite really remains seem seemed seems so starting still the their to too turn turned turning turns up
    very was went were your"""
)
# It ends at these.
_BOUNDARY_WORDS: Final = ADJUNCT_WORDS - _LINKING_WORDS | parse_tokens(
    """and arrives because that there upon which notable positive significant brought but c complaining
    complains denied denies endorses f female from he here m male o or p patient plus presenting presents pt
    reports says she states then they w when while who yo"""
)
_ELLIPSIS_CUES: Final = parse_tokens(
    "can't cannot cant ceased gone isn't isnt longer lost not nothing stopped won't wont"
)
_FILLER_WORDS: Final = (ADJUNCT_WORDS | _LINKING_WORDS | {b"he", b"she", b"no"}) | parse_tokens(
    "and anymore before but first initially just more moment pt suddenly then they"
)
# A denial after one of these refers to it: `alert, pain gone`.
_HARMLESS_NOUNS: Final = BODY_PARTS | parse_tokens(
    """burn cough coughing cut discomfort infection irritation laceration medication medications meds murmur
    pain symptoms tickle ulcer"""
)
_MAX_DISTANCE: Final = 5
_IS_SUBJECT: Final = WordCache[bytes, bool](
    lambda token: token in SUBJECT_WORDS or token in _MEASUREMENTS or bool(_DERIVED_PATTERN.fullmatch(token))
)


def _is_loss_word(token: bytes) -> bool:
    return bool(_LOSS_PATTERN.fullmatch(token)) and token not in _HARMLESS_WORDS


def _is_deviation(token: bytes) -> bool:
    return token in _ABNORMAL_ATTRIBUTES or bool(_DEVIATION_PATTERN.fullmatch(token))


def _walk_clause(tokens: Sequence[bytes], index: int, step: int) -> Iterator[int]:
    """Yield the indices of the words on one side of `index`. A form's answer belongs to its question."""
    for position in range(index + step, index + step * 2 * _MAX_DISTANCE, step):
        token = tokens[position]
        if is_word(token):
            yield position
        elif not (token in SIGNS or token in (b" ", b"(", b")") or (token in ANSWER_MARKS and step > 0)):
            return


def _list_attributes(tokens: Sequence[bytes], index: int, step: int, is_quantity: bool) -> list[int]:
    """Return the indices up to the first word on one side that says something about the subject."""
    indices = list(_walk_clause(tokens, index, step))[:_MAX_DISTANCE]
    for count, position in enumerate(indices, 1):
        if tokens[position] in _PROCEDURE_WORDS or (is_quantity and tokens[position] in _QUANTITY_NOUNS):
            continue
        # `stuck in throat` describes the subject, and `bleeding for an hour` does not.
        if tokens[position] in _BOUNDARY_WORDS or (step > 0 and tokens[position] in (b"for", b"in")):
            break
        if tokens[position] not in _LINKING_WORDS:
            return indices[:count]
    return []


def _find_loss(tokens: Sequence[bytes], index: int, step: int) -> list[int]:
    """Return the indices up to a word on one side that may deny the subject."""
    indices = list(_walk_clause(tokens, index, step))[:_MAX_DISTANCE]
    for count, position in enumerate(indices, 1):
        token, following = tokens[position : position + 2]
        # A later `no` has an object of its own, and an earlier one may have had it.
        has_object = step > 0 and is_word(following) and token in (b"no", b"nil", b"without", b"neg")
        if has_object or (step < 0 and token in (b"and", b"but", b"with", b"pt", b"patient")):
            break
        if _is_loss_word(token) and not (step > 0 and token == b"not" and count > 2):
            # `not in distress` and `no trouble with breathing` deny the problem.
            objects = list(_walk_clause(tokens, position, 1))[:3] if step > 0 else indices[: count - 1]
            return indices[:count] if _PROBLEMS.isdisjoint(tokens[i] for i in objects) else []
    return []


def _find_elliptic_loss(tokens: Sequence[bytes], index: int) -> list[int]:
    """Return the index of a denial that has no object, and so refers back: `was breathing, now not`."""
    for position in range(index + 1, index + 2 * _MAX_DISTANCE):
        if (token := tokens[position]) == b"." == tokens[position + 1]:
            break
        if token in _ELLIPSIS_CUES:
            return (
                [position]
                if _FILLER_WORDS.issuperset(tokens[i] for i in _walk_clause(tokens, position, 1))
                else []
            )
        if token in _HARMLESS_NOUNS or (
            is_word(token) and token not in _FILLER_WORDS and token not in _HARMLESS_WORDS
        ):
            break
    return []


def _find_deviation(tokens: Sequence[bytes], polarities: bytearray, index: int) -> list[int]:
    """Return the indices of a statement such as `oxygen level very low`."""
    # `O2` has two tokens.
    if (is_oxygen := tokens[index] in _OXYGEN_PREFIXES) and tokens[index + 1] != b"2":
        return []
    for step in (-1, 1):
        side = _list_attributes(tokens, index + (is_oxygen and step > 0), step, is_quantity=True)
        if side and polarities[side[-1]] != NEGATED and _DEVIATION_PATTERN.fullmatch(tokens[side[-1]]):
            return sorted([index, *side])
    return []


def _has_denied_problem(tokens: Sequence[bytes], polarities: bytearray, index: int) -> bool:
    """Whether the negation of the subject at `index` covers a problem too: `denies shortness of breath`."""
    for step in (-1, 1):
        for position in list(_walk_clause(tokens, index, step))[:3]:
            if tokens[position] in _PROBLEMS and polarities[position] == NEGATED:
                return True
            if tokens[position] in PREFIX_CUES:
                break
    return False


def _is_doubtful_attribute(token: bytes, polarity: int) -> bool:
    is_denied_problem = token in _PROBLEMS and polarity == NEGATED
    return not (token in _HARMLESS_WORDS or token in _FUNCTIONS or is_denied_problem or _is_loss_word(token))


def _has_other_meaning(token: bytes, following: bytes) -> bool:
    if token in _EVERYDAY_STATES and is_word(following):
        is_predicate = (
            following in _LINKING_WORDS - {b"a", b"the"}
            or following in _BOUNDARY_WORDS
            or following in _PARTICLES
        )
        return not (is_predicate or following in BODY_PARTS or following in SUBJECT_WORDS)
    return token == b"blood" and following in _BLOOD_COMPOUNDS


def _has_harmless_context(tokens: Sequence[bytes], index: int) -> bool:
    """Whether the subject at `index` is in a compound noun, a past diagnosis or a response to a drug."""
    token, following = tokens[index : index + 2]
    if not _COMPOUNDS.isdisjoint(b" ".join(tokens[start : start + 2]) for start in (index - 1, index)):
        return True
    if token == b"heart" and following in _PROBLEMS:
        return tokens[index - 1 - (tokens[index - 1] in (b"of", b":"))] in _HISTORY_WORDS
    return bool(_REACTION_PATTERN.match(token)) and following == b"to" and tokens[index + 2] in _HOME_REMEDIES


def _list_doubtful_words(tokens: Sequence[bytes], polarities: bytearray, index: int) -> list[int]:
    """Return the indices of the statement about the subject at `index`, or none if it is harmless."""
    token, is_negated = tokens[index], polarities[index] == NEGATED
    pair = b" ".join(tokens[index - 1 : index + 1])
    if pair in _STATE_PAIRS:
        return [] if is_negated else [index - 1, index]
    if token in _MEASUREMENTS and (
        (found := _find_deviation(tokens, polarities, index)) or token not in _FUNCTIONS
    ):
        return found
    is_ability, is_pair = token in _ABILITIES or pair in _ABILITY_PAIRS, pair in _FUNCTION_PAIRS
    is_function = is_pair or token in _FUNCTIONS
    if (
        token in _PAIR_ENDINGS and not (is_ability or is_pair or token in _EVERYDAY_STATES)
    ) or _has_other_meaning(token, tokens[index + 1]):
        return []
    if _has_harmless_context(tokens, index):
        return []
    if tokens[index + 1][:1].isdigit() or (is_negated and not (is_ability or is_function)):
        return []
    if is_negated and _has_denied_problem(tokens, polarities, index):
        return []
    parts = [side for step in (-1, 1) if (side := _find_loss(tokens, index, step))]
    if not parts and (is_ability or is_function) and (loss := _find_elliptic_loss(tokens, index)):
        parts.append(loss)
    if is_ability:
        # Only a limb is affected in `unable to move left arm`.
        has_object = not _ABILITY_OBJECTS.isdisjoint(tokens[i] for i in _walk_clause(tokens, index, 1))
        is_harmless = has_object or not (parts or is_negated)
    elif token in _STATES or token not in SUBJECT_WORDS:
        return [index]
    else:
        sides = [
            _list_attributes(tokens, index - is_pair, -1, is_pair),
            _list_attributes(tokens, index, 1, is_pair),
        ]
        # Any word may adjoin a pair or `rate`: `takes blood pressure pills`, `heart rate unchanged`.
        sides = [
            side
            for side in sides
            if side
            and (not (is_pair or b"rate" in map(tokens.__getitem__, side)) or _is_deviation(tokens[side[-1]]))
        ]
        # `shortness of breath` is complete, whatever follows it.
        sides = [side for side in sides if tokens[side[-1]] in _PROBLEMS][:1] or sides
        parts += [side for side in sides if _is_doubtful_attribute(tokens[side[-1]], polarities[side[-1]])]
        if _REACTION_PATTERN.match(token):
            parts += [side for side in sides if tokens[side[-1]] in _STIMULI]
        is_harmless = (is_function or token in _SITES) and not (is_negated or parts)
    return [] if is_harmless else sorted({index - is_pair, index}.union(*parts))


def is_denied_function(tokens: Sequence[bytes], polarities: bytearray, indices: Sequence[int]) -> bool:
    """Whether a statement is like `no airway`, whose terms `no airway compromise` trains too."""
    last = indices[-1]
    return tokens[last] in _FUNCTIONS and polarities[last] == NEGATED and not is_word(tokens[last + 1])


def find_doubtful_statements(tokens: Sequence[bytes], polarities: bytearray) -> Iterator[list[int]]:
    """Yield the indices of each statement's consecutive words. `tokens` are those of a `ParsedText`."""
    for index, is_subject in enumerate(map(_IS_SUBJECT.__getitem__, tokens)):
        if is_subject and (indices := _list_doubtful_words(tokens, polarities, index)):
            yield indices
