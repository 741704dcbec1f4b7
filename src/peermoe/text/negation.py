"""Finds the words that a note negates. docs/model.md has the rules with examples.

To negate a reported finding under-triages, so a word whose scope is ambiguous stays affirmed. It is marked,
and the model learns from the network's labels what the form means there.
"""

import functools
import re
from collections.abc import Callable, Sequence
from typing import Final

# The last two are bit flags.
AFFIRMED, NEGATED, AMBIGUOUS = range(3)


def parse_tokens(text: str) -> frozenset[bytes]:
    return frozenset(text.encode().split())


LIST_CUES: Final = parse_tokens("denies denied deny denying negatives")
PREFIX_CUES: Final = LIST_CUES | parse_tokens("no not without neg negative nil -ve")
_RESULT_CUES: Final = parse_tokens("neg negative -ve")
_POSTFIX_CUES: Final = _RESULT_CUES | parse_tokens("absent denied")
ANSWER_CUES: Final = _POSTFIX_CUES | parse_tokens("no n none nil denies false")
_PRESENCE_WORDS: Final = parse_tokens("noted observed present reported seen")
_NEGATIVE_SIGNS: Final = parse_tokens("- (-) [-] []") | {b"- ", b"[ ]"}
POSITIVE_SIGNS: Final = parse_tokens("+ (+) [+] [x]")
_POSITIVE_WORDS: Final = POSITIVE_SIGNS | parse_tokens("pos positive positives")
SIGNS: Final = _NEGATIVE_SIGNS | POSITIVE_SIGNS
# The last is the first token of "w/o".
CUES: Final = PREFIX_CUES | ANSWER_CUES | _NEGATIVE_SIGNS | {b"w"}

SENTENCE_ENDS: Final = parse_tokens(". ; | ? !") | {b"\n", b"\xff"}
ANSWER_MARKS: Final = parse_tokens(": = ?")
DISJUNCTIONS: Final = parse_tokens("or nor")
ITEM_SEPARATORS: Final = DISJUNCTIONS | parse_tokens(", / and &")
_OPENING_BRACKETS: Final = parse_tokens("( [ {")
_CLOSING_BRACKETS: Final = parse_tokens(") ] }")
# These end an item, but may stand between a cue and its finding: "denies - cough", "cough (denied)".
DELIMITERS: Final = _OPENING_BRACKETS | parse_tokens("-- // => < > * ~ #") | {b" "}
_NON_WORDS: Final = SENTENCE_ENDS | DELIMITERS | _CLOSING_BRACKETS
TERMINATORS: Final = PREFIX_CUES | parse_tokens(
    """but however although though except yet just only now then still has having reports reporting endorses
    admits complains complaining states presents feels appears looks positive pt patient he she"""
)
# After a finding, one of these starts another: "no fever severe chest pain".
_QUALIFIERS: Final = parse_tokens(
    "severe sudden crushing worsening worst heavy profuse massive very mild moderate had became"
)
DETERMINERS: Final = _QUALIFIERS | parse_tokens(
    "a any been ever for further have having in new of other previously recent recently"
)
# These make a later item of a list a statement of its own: "denies fever, vomiting since Monday".
STATEMENT_WORDS: Final = parse_tokens(
    """x since for today yesterday tonight overnight ago is was are noted present by after took given lives
    came sent seen hx nkda pale clammy"""
)
# These make the rest of a list ambiguous: "denied fever, reported seizure".
REPORT_WORDS: Final = parse_tokens(
    """admitted complain complained described describes developed endorsed experienced likely noticed possible
    possibly probable probably report reported reportedly said saw says stated suspected witnessed"""
)
# After a comma, these make only their own item ambiguous: "denies fever, new facial droop".
_ONSET_WORDS: Final = parse_tokens("active actively new ongoing witnessed")
# A finding after one of these is reported: "no relief from chest pain", "not walking due to chest pain".
SCOPE_ENDS: Final = parse_tokens(
    """relief improvement improving improved better change resolution resolving help helping
    after because despite due here presenting presented since if whether sure certain rule ruled exclude
    excluded doubt first stop stopped stopping control controlled memory recollection recall remember"""
)
# After a finding, the rest of the item is an event that took place: "no warning before syncope".
_CIRCUMSTANCE_WORDS: Final = parse_tokens("before prior during following from until till when while")
_COMMON_FINDINGS: Final = parse_tokens(
    """fever fevers chills cough nausea vomiting diarrhea diarrhoea rash pain headache trauma injury loc sob
    cp allergies meds helmet seatbelt appetite sputum dizziness bleeding swelling wheeze wheezing pmh"""
)
# A word after one of these may start the next finding: "no fever chest pain".
_FINDING_ENDS: Final = _COMMON_FINDINGS | parse_tokens(
    "with w eating drinking feeding sleeping walking talking speaking breathing responding"
)
# These end a finding too, unless a slash or one of `_CONTINUATIONS` follows: "no phlegm-syncope".
_SYMPTOM_PATTERN: Final = re.compile(
    rb"""(?!witness|tibia|labia)[a-z]{2,}(?:itis|[aoy]sis|emesis|axis|pno?ea|rrho?ea|ness|oma|pathy|ache|ia|thorax)s?
    | (?:abrasion|abscess|ache|allergy|angina|antibiotics|anticoagulants|anxiety|asthma
        |bleed|blister|bloating|bruise|bruising|cancer|clot|complaint|concern|confusion|congestion|constipation
        |contacts|contraction|copd|coryza|coughing|crackle|cramp|cramping|deficit|deformity|diabetes|discharge
        |discomfort|distension|distress|drainage|drooling|droop|drugs|o?edema|emesis|epilepsy|erythema
        |fall|fatigue|fracture|frequency|guarding|hallucination|heartburn|hives|htn|incontinence|infection
        |injuries|itch|itching|jaundice|laceration|lesion|lethargy|lump|malaise|medications|migraine|mucus
        |murmur|nosebleed|pains|palpitation|phlegm|pus|rashes|reflux|rigor|seizure|sneezing|spasm|spotting
        |stridor|sweat|sweating|syncope|temp|temperature|thinner|tingling|tinnitus|travel|tremor|urgency
        |vertigo|vomit|wheezes|wounds)s?""",
    re.VERBOSE,
)
_CONTINUATIONS: Final = STATEMENT_WORDS | parse_tokens(
    """about activity around associated at attack attacks currently disorder episode episodes exacerbation
    flare from history in induced like observed of on over related reported risk sx symptoms to type w with
    witnessed"""
)
# One of these starts a clause after any word but a modifier: "no insulin collapsed", but "no near syncope".
EVENTS: Final = parse_tokens(
    "collapsed fainted overdosed seizing seizure stabbed syncope unconscious unresponsive"
)
MODIFIERS: Final = parse_tokens(
    """absence acute another breakthrough brief childhood complete complex definite evidence fhx frank full hx
    known lifetime longer major minor more multiple nor overt past pmhx poss post pre prev prior prob pseudo
    repeat second sign signs simple susp the true withdrawal"""
)
MODIFIER_PATTERN: Final = re.compile(
    rb"[a-z]+(?:ac|al|ar|ble|[ae]nt|ed|ic|ile|ing|ive|ly|ous|ry)|[a-z]{1,2}|onset|" + b"|".join(MODIFIERS)
)
_ADJECTIVE_PATTERN: Final = re.compile(rb"[a-z]{4,}(?:ic|ive|ous|less|[^e]ed)")
# The object of these is the negated finding itself.
_SYMPTOM_VERB_PATTERN: Final = re.compile(
    rb"associat|accompan|complain|develop|endors|exhibit|experienc|express|feel|not|observ|report|show|suffer"
)
MAX_ITEM_LENGTH: Final = 4
_MAX_POSTFIX_ITEM_LENGTH: Final = 2
# Bounds the work for one cue.
MAX_SCOPE_LENGTH: Final = 48
# It bounds every search, and also precedes the first token, at negative indices.
PADDING: Final = (b".",) * 3


def is_word(token: bytes) -> bool:
    return token[0] >= 0x61 and token not in _NON_WORDS


@functools.lru_cache(maxsize=4096)
def is_symptom(token: bytes) -> bool:
    return token in _COMMON_FINDINGS or bool(_SYMPTOM_PATTERN.fullmatch(token))


class NegationScopes:
    """Sets the `polarities` of one note's `tokens`, which end in `PADDING`."""

    def __init__(
        self, tokens: Sequence[bytes], polarities: bytearray, is_after_slash: Callable[[int], bool]
    ) -> None:
        self._tokens, self._polarities, self._is_after_slash = tokens, polarities, is_after_slash

    def apply_cue(self, index: int) -> None:
        """Call it for the tokens in `CUES`, in rising order."""
        tokens = self._tokens
        cue = tokens[index]
        # The list after `positives and negatives:` has both.
        if cue == b"negatives" and not _POSITIVE_WORDS.isdisjoint(tokens[max(index - 3, 0) : index]):
            return
        if cue in _NEGATIVE_SIGNS:
            self._apply_sign(index)
        elif cue == b"w" and tokens[index + 1] == b"o":
            self._apply_prefix(index + 1)
        elif self._is_denied_presence(index):
            self._set_polarity(index, index + 2, NEGATED)
            self._apply_postfix(index, _MAX_POSTFIX_ITEM_LENGTH)
        elif cue == b"absent" and tokens[index + 1] == b":" and tokens[index - 1] in SENTENCE_ENDS:
            self._apply_prefix(index)
        elif self._is_postfix(index):
            self._polarities[index] = cue in PREFIX_CUES
            # The cue may belong to either side in "syncope - denied - fever", unless a question follows.
            is_ambiguous = not is_word(tokens[index + 1]) and self._has_adjacent_word(index, 1)
            next_stop = self._find_item_stop(self._skip_delimiters(index + 1, 1))
            polarity = (
                AMBIGUOUS if is_ambiguous and not tokens[next_stop] == tokens[index - 1] == b":" else NEGATED
            )
            self._apply_postfix(index, 1 if cue in _RESULT_CUES else _MAX_POSTFIX_ITEM_LENGTH, polarity)
        elif cue in PREFIX_CUES:
            self._polarities[index] = NEGATED
            if self._may_be_answer(index):
                stop = min(self._find_item_stop(index + 1), index + 1 + MAX_ITEM_LENGTH)
                self._set_polarity(index + 1, stop, AMBIGUOUS)
            else:
                self._apply_prefix(index)

    def _is_denied_presence(self, index: int) -> bool:
        """Whether the cue starts a form's answer such as "confusion: not present"."""
        previous, cue, word, following = self._tokens[index - 1 : index + 3]
        is_answer = previous in ANSWER_MARKS and cue in (b"not", b"none") and not is_word(following)
        return is_answer and word in _PRESENCE_WORDS

    def _may_be_answer(self, index: int) -> bool:
        """Whether the cue may end the previous item: "covid neg chest pain", "PMH: nil chest pain"."""
        tokens = self._tokens
        if tokens[index + 1] in (b"for", b":") or not (
            tokens[index] in _RESULT_CUES or tokens[index] == b"nil"
        ):
            return False
        previous = tokens[previous_index := self._skip_delimiters(index - 1, -1)]
        is_test = is_word(previous) and previous not in ITEM_SEPARATORS and previous not in TERMINATORS
        return previous in ANSWER_MARKS or (
            tokens[index] in _RESULT_CUES and is_test and self._polarities[previous_index] != NEGATED
        )

    def _set_polarity(self, start: int, stop: int, polarity: int) -> None:
        self._polarities[start:stop] = bytes([polarity]) * (stop - start)

    def _skip_delimiters(self, index: int, step: int) -> int:
        while self._tokens[index] in DELIMITERS:
            index += step
        return index

    def _has_adjacent_word(self, index: int, step: int) -> bool:
        """Whether the next token in the direction `step`, beyond delimiters and brackets, is a word."""
        for position in range(index + step, index + step * MAX_SCOPE_LENGTH, step):
            if self._tokens[position] not in DELIMITERS and self._tokens[position] not in _CLOSING_BRACKETS:
                break
        return is_word(self._tokens[position])

    def _skip_remark(self, index: int) -> int:
        """A list continues after a remark in brackets, which is not negated: "denies cough (dry), rash"."""
        if self._tokens[index] in _OPENING_BRACKETS:
            for stop in range(index, index + MAX_SCOPE_LENGTH):
                if self._tokens[stop] in _CLOSING_BRACKETS:
                    return stop + 1
                if self._tokens[stop] in SENTENCE_ENDS:
                    break
        return index

    def _find_item_stop(self, start: int) -> int:
        tokens, stop = self._tokens, start
        while stop - start <= MAX_ITEM_LENGTH and is_word(token := tokens[stop]):
            if token in ITEM_SEPARATORS or (token == b"c" and tokens[stop + 1] == b"o"):
                break
            if token in TERMINATORS and not (token == b"having" and tokens[stop - 1] in PREFIX_CUES):
                break
            if token in _QUALIFIERS and stop > start and tokens[stop - 1] not in DETERMINERS:
                break
            stop += 1
        return stop

    def _find_stop_after(self, words: frozenset[bytes], item: range) -> int | None:
        for index in item:
            if self._tokens[index] in words:
                return index + 1
        return None

    def _mark_run_on_clause(self, item: range, is_noun_phrase: bool) -> None:
        """The words of a negated item that follow its first symptom are ambiguous."""
        for index in item[1:]:
            previous, token = self._tokens[index - 1 : index + 1]
            if previous == b"coughing" and token in (b"blood", b"up"):
                continue
            is_boundary = is_symptom(previous)
            if is_noun_phrase and token in EVENTS and previous not in DETERMINERS | _CONTINUATIONS:
                is_boundary |= not MODIFIER_PATTERN.fullmatch(previous)
            if is_boundary and token not in _CONTINUATIONS and not self._is_after_slash(index):
                self._set_polarity(index, item.stop, AMBIGUOUS)
                return

    def _find_predicate_stop(self, item: range) -> int | None:
        """A verb has at most one object: "not tolerating fluids syncope", "not witnessed syncope"."""
        verb = self._tokens[item.start]
        if verb in DETERMINERS or _SYMPTOM_VERB_PATTERN.match(verb) or not verb.endswith((b"ed", b"ing")):
            return None
        return min(item.start + 1 + verb.endswith(b"ing"), item.stop)

    def _is_postfix(self, index: int) -> bool:
        tokens = self._tokens
        if tokens[index] not in ANSWER_CUES:
            return False
        is_last = not is_word(tokens[index + 1]) and tokens[index + 1] not in (b":", b"/", b"&")
        if tokens[index - 1] in ANSWER_MARKS:
            return (
                is_last or tokens[self._find_item_stop(index + 1)] == tokens[index - 1] != tokens[index + 1]
            )
        return is_last and tokens[index] in _POSTFIX_CUES

    def _apply_postfix(self, index: int, max_length: int, polarity: int = NEGATED) -> None:
        """In an item of more than `max_length` words, only the last is certain: "chest pain troponin neg"."""
        tokens = self._tokens
        index = self._skip_delimiters(index - 1, -1) + 1
        start = stop = index - (tokens[index - 1] in ANSWER_MARKS)
        while stop - start < MAX_ITEM_LENGTH and is_word(tokens[start - 1]):
            # A word after a colon answers the previous question: "fever: yes cough: no".
            if tokens[start - 1] in TERMINATORS or (start < stop < index and tokens[start - 2] == b":"):
                break
            start -= 1
        if stop - start - 2 * (b"of" in tokens[start:stop]) > max_length:
            self._set_polarity(start, stop, AMBIGUOUS)
            start = stop - 1
        self._set_polarity(start, stop, polarity)

    def _is_statement(self, start: int, stop: int) -> bool:
        tokens = self._tokens
        following = tokens[self._skip_delimiters(stop, 1)]
        return (
            stop - start > MAX_ITEM_LENGTH
            or tokens[start] in (b"with", b"on")
            or following[:1].isdigit()
            or following in STATEMENT_WORDS
            or tokens[stop] in (b":", b"=")
            or not STATEMENT_WORDS.isdisjoint(tokens[start:stop])
        )

    def _is_report(self, cue_index: int, start: int, stop: int) -> bool:
        """Whether the list item from `start` to `stop` may begin a clause that the cue does not govern."""
        tokens, word = self._tokens, self._tokens[start]
        # A noun continues no list of verbs: "not eating, seizure or syncope".
        is_noun_after_verb = (
            tokens[cue_index] == b"not"
            and start == cue_index + 3
            and self._find_predicate_stop(range(cue_index + 1, start - 1))
            and not word.endswith(b"ing")
            and is_symptom(word)
            and not is_symptom(tokens[cue_index + 1])
        )
        # Without a subject, "witnessed" is an adjective.
        start += word in _ONSET_WORDS
        return bool(is_noun_after_verb) or not REPORT_WORDS.isdisjoint(tokens[start : stop - 1])

    def _apply_prefix(self, index: int) -> None:
        tokens = self._tokens
        governs_list = tokens[index] in LIST_CUES or tokens[index + 1] in (b"for", b":")
        start = index + 1 + (tokens[index + 1] == b":")
        # In "fever - denies - syncope", the cue answers the previous item.
        is_answer = tokens[index - 1] == tokens[start]
        if (governs_list or tokens[start] == b"*") and not is_answer:
            start = self._skip_delimiters(start, 1)
        stop = self._find_item_stop(start)
        if b"yes" in (*tokens[start:stop], tokens[self._skip_delimiters(stop, 1)]):
            return
        item = range(start, min(stop, start + MAX_ITEM_LENGTH))
        if scope_stop := self._find_stop_after(SCOPE_ENDS, item):
            self._set_polarity(start, scope_stop, NEGATED)
            return
        negated_stop = self._find_stop_after(_CIRCUMSTANCE_WORDS, item)
        if negated_stop and tokens[negated_stop - 2] not in DETERMINERS and negated_stop > start + 1:
            item = range(start, negated_stop)
        self._set_polarity(start, item.stop, NEGATED)
        if stop == start and not governs_list and tokens[stop] not in DISJUNCTIONS:
            return
        # A later "or" negates these too.
        pending_items = [item if item.stop == negated_stop else range(start, stop)]
        is_list = governs_list and STATEMENT_WORDS.isdisjoint(tokens[start + 2 : stop])
        if not is_list and (finding_stop := self._find_stop_after(_FINDING_ENDS, item)):
            self._set_polarity(finding_stop, item.stop, AMBIGUOUS)
        if not is_list:
            self._mark_run_on_clause(item, tokens[index] != b"not")
        if tokens[index] == b"not" and (predicate_stop := self._find_predicate_stop(item)):
            self._set_polarity(predicate_stop, item.stop, AMBIGUOUS)
        first_word, has_report = tokens[start], False
        while stop - index < MAX_SCOPE_LENGTH:
            if tokens[separator := self._skip_remark(stop)] not in ITEM_SEPARATORS:
                return
            start = separator + 1 + (tokens[separator + 1] in ITEM_SEPARATORS)
            stop = self._find_item_stop(start)
            # A report may have its own "or", but ", or" closes the negated list.
            if tokens[start - 1] in DISJUNCTIONS and not (has_report and tokens[separator] == b"or"):
                for item in (*pending_items, range(separator, min(stop, start + MAX_ITEM_LENGTH))):
                    self._set_polarity(item.start, item.stop, NEGATED)
                self._mark_run_on_clause(item, tokens[index] != b"not")
            elif stop == start or self._is_statement(start, stop):
                return
            else:
                has_report |= self._is_report(index, start, stop)
                governs_list &= not (
                    has_report
                    or tokens[start] in _QUALIFIERS
                    or _ADJECTIVE_PATTERN.fullmatch(tokens[stop - 1])
                )
                is_onset = tokens[start - 1] == b"," and tokens[start] in _ONSET_WORDS - {first_word}
                self._set_polarity(separator, stop, NEGATED if governs_list and not is_onset else AMBIGUOUS)
            pending_items.append(range(separator, stop))
            # A conjunction introduces the last item.
            if tokens[start - 1] not in (b",", b"/") and tokens[stop] == b",":
                return

    def _find_clause_edge(self, index: int, step: int) -> int:
        for edge in range(index, index + step * MAX_SCOPE_LENGTH, step):
            if self._tokens[edge] in SENTENCE_ENDS or self._tokens[edge] == b",":
                break
        return edge

    def _apply_sign(self, index: int) -> None:
        """A clause's first and last signs show whether its signs precede their findings or follow them."""
        tokens = self._tokens
        sign = tokens[index]
        clause = range(self._find_clause_edge(index, -1), self._find_clause_edge(index, 1))
        signs = [position for position in clause if tokens[position] in SIGNS]
        polarity = NEGATED if sign[:1] != b"-" or self._has_positive_sign(index) else AMBIGUOUS
        is_prefix = not self._has_adjacent_word(signs[0], -1)
        if sign == b"- " or not self._has_adjacent_word(signs[-1], 1):
            self._apply_postfix(index, _MAX_POSTFIX_ITEM_LENGTH, polarity)
        else:
            stop = min(self._find_item_stop(index + 1), index + 1 + MAX_ITEM_LENGTH)
            self._set_polarity(index + 1, stop, polarity if is_prefix or sign == b"-" else AMBIGUOUS)

    def _has_positive_sign(self, index: int) -> bool:
        """Without one nearby in the same note, a hyphen may be a bullet or a dash.

        That sign must be on the same side of its finding, and for a hyphen between words in its sentence.
        """
        tokens = self._tokens

        def get_side(position: int) -> int:
            return self._has_adjacent_word(position, 1) - self._has_adjacent_word(position, -1)

        for step in (-1, 1):
            for position in range(index, index + step * MAX_SCOPE_LENGTH, step):
                if not 0 < position < len(tokens) - len(PADDING):
                    break
                if tokens[position] in SENTENCE_ENDS and not get_side(index):
                    break
                if tokens[position] in POSITIVE_SIGNS and get_side(position) * get_side(index) >= 0:
                    return True
        return False
