"""Finds the words whose polarity the author may have meant otherwise than `negation` reads it.

"no daytime seizure" has the form of "no insulin seizure", so no rule reads both correctly. A negated word is
certain only in a plain denial. A gap in the word lists therefore costs an abstention, not a mild label.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from itertools import groupby, pairwise, takewhile
from typing import Final

from peermoe.text import negation
from peermoe.text.negation import AMBIGUOUS, NEGATED, is_symptom, is_word, parse_tokens
from peermoe.text.phrases import ADJUNCT_WORDS, TIME_WORDS, continues_phrase, is_compound, is_descriptive_word

_AFFIRMATIVE_ANSWERS: Final = parse_tokens("yes y")
_ANSWERS: Final = _AFFIRMATIVE_ANSWERS | parse_tokens("no n none")
_ANSWER_PUNCTUATION: Final = negation.SIGNS | negation.DELIMITERS | negation.ANSWER_MARKS | {b")", b"]", b"/"}
# `negation` has no scope for these, so existing weights read their findings as affirmed.
UNREAD_CUES: Final = parse_tokens("absence didn't didnt doesn't doesnt free hasn't hasnt never neither")
# After one of `_PREDICATE_CUES`, only these introduce a denied finding.
_OBJECT_MARKERS: Final = parse_tokens("associated complaining had have of")
_PREDICATE_CUES: Final = (UNREAD_CUES | {b"not"}) - {b"neither"}
# `negation` affirms a finding that one of these, or a final `ANSWER_CUES`, may deny.
UNREAD_DENIAL_WORDS: Final = UNREAD_CUES | parse_tokens("complaining yes")
# These limit a denial to another time or degree: "no seizure until today", "no chest pain like this".
_EXCEPTION_WORDS: Final = parse_tokens("until till til except apart aside besides yes")
_COMPARISON_WORDS: Final = parse_tokens("before like other to")
_COMPARED_WORDS: Final = parse_tokens("last now than this today tonight yesterday")
# A clause of only these refers to the denied finding: "no chest pain at rest but on exertion".
_ELLIPSIS_WORDS: Final = ADJUNCT_WORDS | parse_tokens("did does exertion had has it one yes")
_HEDGES: Final = parse_tokens("likely possible probable suspected witnessed")
# Before "or", these restrict a denied item: "no fever, severe headache or syncope".
_RESTRICTIVE_WORDS: Final = (negation.DETERMINERS | _HEDGES | {b"known", b"prior"}) - {b"had", b"became"}
_VITAL_SIGN_LABELS: Final = parse_tokens("bp gcs hr obs pulse rr sat sats spo temp vitals")
# After fewer symptoms, as in "no fever, syncope", a report is likelier than a list.
_MIN_LIST_LENGTH: Final = 2
# An answer may follow a question mark.
_SENTENCE_ENDS: Final = negation.SENTENCE_ENDS - {b"?"}
_CLAUSE_ENDS: Final = _SENTENCE_ENDS | {b","}
_LIST_ENDS: Final = negation.SENTENCE_ENDS | negation.TERMINATORS | negation.SIGNS | {b"+ "}


# Whether the network's notes have two words as one finding.
PhraseTest = Callable[[bytes, bytes], bool]


class UncertainScopes:
    """One note's `tokens`, which end in `PADDING`. The filter removed text beside `removal_neighbours`."""

    def __init__(
        self,
        tokens: Sequence[bytes],
        polarities: bytearray,
        is_after_slash: Callable[[int], bool],
        removal_neighbours: Set[bytes],
        is_trained_phrase: PhraseTest,
    ) -> None:
        self._tokens, self._polarities, self._is_after_slash = tokens, polarities, is_after_slash
        self._removal_neighbours, self._is_trained_phrase = removal_neighbours, is_trained_phrase

    def find_uncertain_indices(self, cue_indices: Iterable[int], *, includes_negated: bool) -> Iterator[int]:
        """`cue_indices` are those of the tokens in `CUES` or `UNREAD_CUES`."""
        tokens, clause = self._tokens, range(0)
        for index in cue_indices:
            token = tokens[index]
            if token in negation.SIGNS or self._is_plain_sentence(index):
                continue
            if token in negation.PREFIX_CUES or token in UNREAD_CUES or token == b"w":
                cue_index = index + (token == b"w")
                items = self._list_items(cue_index)
                if includes_negated:
                    yield from self._select_words(
                        self._find_possible_reports(cue_index, items), is_negated=True
                    )
                yield from self._select_words(self._find_possible_denials(cue_index, items), is_negated=False)
            if token in negation.ANSWER_CUES and not is_word(tokens[index + 1]):
                yield from self._select_words(self._find_words_before_question(index), is_negated=True)
            if (
                token in _ANSWERS
                and is_word(tokens[self._skip_punctuation(index) - 1])
                and index not in clause
            ):
                clause = range(self._find_clause_edge(index, -1) + 1, self._find_clause_edge(index, 1))
                yield from self._find_contradicted_answers(clause)

    def _is_plain_sentence(self, index: int) -> bool:
        """Whether a sentence is only the cue at `index` and a short finding, as most denials are."""
        previous, cue, first, second, third = self._tokens[index - 1 : index + 4]
        if not (cue in negation.PREFIX_CUES and previous in _SENTENCE_ENDS and is_word(first)):
            return False
        return second in _SENTENCE_ENDS or (
            third in _SENTENCE_ENDS
            and ADJUNCT_WORDS.isdisjoint((first, second))
            and self._is_trained_phrase(first, second)
        )

    def _find_clause_edge(self, index: int, step: int) -> int:
        while self._tokens[index] not in _CLAUSE_ENDS:
            index += step
        return index

    def _skip_punctuation(self, index: int) -> int:
        """Return the end of the question whose answer is at `index`."""
        while self._tokens[index - 1] in _ANSWER_PUNCTUATION:
            index -= 1
        return index

    def _select_words(self, indices: Iterable[int], *, is_negated: bool) -> Iterator[int]:
        for index in indices:
            token = self._tokens[index]
            is_finding = is_word(token) and token not in ADJUNCT_WORDS and token not in negation.PREFIX_CUES
            if is_finding and (self._polarities[index] == NEGATED) == is_negated:
                yield index

    def _get_tokens(self, indices: range) -> Sequence[bytes]:
        return self._tokens[indices.start : indices.stop]

    def _list_items(self, cue_index: int) -> list[range]:
        """Return the items up to the end of the cue's clause, each without its leading punctuation."""
        tokens, items, start = self._tokens, list[range](), cue_index + 1
        for index in range(start, last := start + negation.MAX_SCOPE_LENGTH + 2 * negation.MAX_ITEM_LENGTH):
            token = tokens[index]
            is_end = token in _LIST_ENDS or index == last - 1 or token + tokens[index + 1] == b"co"
            if index <= cue_index + 2 and not items and token in (b"having", b"complaining", b"c"):
                is_end = index > start and tokens[start] != b"ever"
            if is_end or token in negation.ITEM_SEPARATORS:
                items += [range(start, index)] if start < index else []
                start = index + 1
            elif index == start and (token == b"for" or not (is_word(token) or token[:1].isdigit())):
                start += 1
            if is_end:
                break
        return items

    def _continues_phrase(self, index: int) -> bool:
        first, second = self._tokens[index - 1], self._tokens[index]
        if not (is_word(first) and is_word(second)):
            return False
        return (
            continues_phrase(self._tokens, index)
            or (ADJUNCT_WORDS.isdisjoint((first, second)) and self._is_trained_phrase(first, second))
            or self._is_after_slash(index)
            or (self._is_two_word_item(index) and is_compound(first, second))
        )

    def _is_two_word_item(self, last_index: int) -> bool:
        previous, following = self._tokens[last_index - 2], self._tokens[last_index + 1]
        return (previous in negation.PREFIX_CUES or previous in negation.ITEM_SEPARATORS) and (
            following in _SENTENCE_ENDS or following in negation.ITEM_SEPARATORS
        )

    def _find_phrase_stop(self, item: range) -> int:
        return next((index for index in item[1:] if not self._continues_phrase(index)), item.stop)

    def _find_phrase_start(self, stop: int) -> int:
        """Return the start of the finding that ends, with its adjuncts, before `stop`."""
        start = stop - 1
        while stop - start < negation.MAX_ITEM_LENGTH and is_word(self._tokens[start - 1]):
            if not (self._continues_phrase(start) or ADJUNCT_WORDS.issuperset(self._tokens[start:stop])):
                break
            start -= 1
        return start

    def _is_bare_finding(self, item: range) -> bool:
        """Whether `item` only names a finding, without a time, a place or a description."""
        tokens, stop = self._get_tokens(item), self._find_phrase_stop(item)
        phrase, rest = tokens[: stop - item.start], tokens[stop - item.start :]
        is_remark = not rest or (rest[0] in _ANSWER_PUNCTUATION and TIME_WORDS.isdisjoint(rest))
        return (
            is_remark
            and not any(token[:1].isdigit() for token in tokens)
            and not any(map(is_descriptive_word, phrase[:-1] or phrase))
            and self._removal_neighbours.isdisjoint(phrase)
            and self._tokens[item.stop] not in (b"now", b"just", b"only", b"still", b"then")
        )

    def _has_exception(self, cue_index: int, stop: int) -> bool:
        if self._tokens[stop] == b"but":
            contrast = list(takewhile(is_word, self._tokens[stop + 1 : stop + 2 + negation.MAX_ITEM_LENGTH]))
            if contrast and _ELLIPSIS_WORDS.issuperset(contrast):
                return True
        tokens = self._tokens[cue_index + 1 : stop + 1]
        return not _EXCEPTION_WORDS.isdisjoint(tokens) or any(
            first in _COMPARISON_WORDS and second in _COMPARED_WORDS for first, second in pairwise(tokens)
        )

    def _find_possible_reports(self, cue_index: int, items: Sequence[range]) -> Iterator[int]:
        """Yield the indices after the cue that a plain denial does not cover."""
        tokens, previous = self._tokens, self._tokens[cue_index - 1]
        is_double_negation = previous in (b"not", b"never", b"cannot") or previous.endswith(b"n't")
        is_after_statement = is_double_negation or bool(
            items and self._has_exception(cue_index, items[-1].stop)
        )
        disjunctions = [item.start - 1 for item in items if tokens[item.start - 1] in negation.DISJUNCTIONS]
        verb = tokens[cue_index + 1]
        is_verb_list = tokens[cue_index] == b"not" and verb.endswith(b"ing") and not is_symptom(verb)
        is_verb_list &= tokens[cue_index + 2] == b","
        for item in items:
            stop = self._find_phrase_stop(item)
            disjunction = next((index for index in disjunctions if index >= item.start - 1), None)
            if item is items[0] or (
                disjunction and (disjunction < item.start or tokens[disjunction - 1] == b",")
            ):
                is_denied = True
            elif disjunction:
                word = tokens[item.start]
                is_denied = stop == item.stop or not is_word(tokens[stop])
                is_denied &= (
                    word in _RESTRICTIVE_WORDS or word.endswith(b"ing") or not is_descriptive_word(word)
                )
            else:
                is_denied = self._is_bare_finding(item)
            # A noun continues no list of verbs: "not eating, chest pain or syncope".
            is_denied &= not is_verb_list or tokens[item.start].endswith(b"ing")
            is_denied &= tokens[item.stop].rstrip() not in negation.POSITIVE_SIGNS or is_word(
                tokens[item.stop + 1]
            )
            yield from range(stop, item.stop) if is_denied and not is_after_statement else item
            is_after_statement |= not (is_denied or ADJUNCT_WORDS.isdisjoint(tokens[stop : item.stop]))

    def _governs_findings(self, cue_index: int, items: Sequence[range]) -> bool:
        cue, following = self._tokens[cue_index : cue_index + 2]
        if (
            not items
            or not is_word(following)
            or (cue in _PREDICATE_CUES and following not in _OBJECT_MARKERS)
        ):
            return False
        # The cue of "covid neg syncope" is a result.
        is_prefix = cue in UNREAD_CUES or self._polarities[cue_index + 1] != AMBIGUOUS
        return is_prefix and not self._has_exception(cue_index, items[-1].stop)

    def _trim_item(self, item: range) -> range:
        """Omit what does not make `item` a statement: "syncope HR 80", "cough for 2 weeks or"."""
        tokens, stop = self._tokens, self._find_phrase_stop(item)
        word, following = tokens[stop : stop + 2]
        is_neutral = word in _VITAL_SIGN_LABELS or (word == b"at" and following in (b"this", b"present"))
        is_neutral |= (
            word in (b"for", b"in", b"over")
            and tokens[item.stop] in negation.DISJUNCTIONS
            and self._polarities[item.start] == NEGATED
        )
        return range(item.start, stop) if is_neutral else item

    def _find_possible_denials(self, cue_index: int, items: Sequence[range]) -> Iterator[int]:
        """Yield the indices after the cue for which a denial is at least as likely as a report."""
        tokens, polarities = self._tokens, self._polarities
        is_negated = all(polarities[index] == NEGATED for item in items for index in item)
        if is_negated or not self._governs_findings(cue_index, items):
            return
        candidates = list(takewhile(self._may_be_denied, map(self._trim_item, items)))
        closing_starts = [
            item.start for item in candidates if tokens[item.start - 1] in negation.DISJUNCTIONS
        ]
        symptom_count = 0
        for position, item in enumerate(candidates):
            is_listed = symptom_count == position >= _MIN_LIST_LENGTH and polarities[item.start] == AMBIGUOUS
            if tokens[cue_index] in negation.LIST_CUES:
                is_listed |= position >= _MIN_LIST_LENGTH and polarities[item.start] == AMBIGUOUS
                is_listed |= item != items[position] and polarities[items[position - 1].start] == NEGATED
            is_bare = self._is_bare_finding(item)
            if not position or item.start <= max(closing_starts, default=0) or (is_listed and is_bare):
                yield from range(item.start, self._find_denial_stop(item))
            symptom_count += is_bare and is_symptom(tokens[item.stop - 1])

    def _find_denial_stop(self, item: range) -> int:
        """A denial may pass an unlisted modifier, "no daytime seizure", or a list without commas."""
        stop, words = self._find_phrase_stop(item), self._get_tokens(item)
        is_compound = (
            stop == item.stop - 1 and words[-1] in (b"seizure", b"syncope") and not is_symptom(words[-2])
        )
        is_list = sum(map(is_symptom, words[:_MIN_LIST_LENGTH])) == _MIN_LIST_LENGTH < len(words)
        is_list &= not any(word in ADJUNCT_WORDS or is_descriptive_word(word) for word in words)
        return item.stop if (is_compound or is_list) and self._polarities[stop - 1] == NEGATED else stop

    def _may_be_denied(self, item: range) -> bool:
        words = self._get_tokens(item)
        if not (all(map(is_word, words)) and TIME_WORDS.isdisjoint(set(words) - {b"hx"})):
            return False
        if not self._removal_neighbours.isdisjoint(words):
            return False
        # Unlike "no change in chest pain", "no change in vision" denies a finding.
        if not (
            negation.SCOPE_ENDS.isdisjoint(words) or (words[0] == b"change" and self._is_bare_finding(item))
        ):
            return False
        for index in item[:-1]:
            word, previous = self._tokens[index], self._tokens[index - 1]
            if word in negation.REPORT_WORDS and self._tokens[index + 1] != b"of":
                # "possible seizure or syncope" is one report.
                is_own_item = previous == b"," == self._tokens[item.stop]
                if not (word in _HEDGES and (is_own_item or previous in negation.DETERMINERS)):
                    return False
        return True

    def _find_words_before_question(self, cue_index: int) -> Iterator[int]:
        """A cue after its finding may not reach the word before that: "seizure fever denied"."""
        start = self._find_phrase_start(self._skip_punctuation(cue_index))
        if is_word(self._tokens[start]) and self._polarities[start] == NEGATED != self._polarities[start - 2]:
            yield start - 1

    def _find_contradicted_answers(self, clause: range) -> Iterator[int]:
        """In a form, answers follow their questions: "Fever No Seizure Y", "Seizure: No [ ] Yes [x]"."""
        tokens = self._tokens
        answers, is_form = dict[int, bool](), False
        for is_answer, group in groupby(
            clause, lambda i: tokens[i] in _ANSWERS or tokens[i] in _ANSWER_PUNCTUATION
        ):
            indices = list(group)
            words = [tokens[index] for index in indices if tokens[index] in _ANSWERS]
            if not (is_answer and words and is_word(tokens[indices[0] - 1])):
                continue
            choices = [word in _AFFIRMATIVE_ANSWERS for word in words]
            # The object of "no" may have been removed, and "no. 2" is a number.
            is_last = indices[-1] == clause[-1] and not tokens[clause.stop + 1][:1].isdigit()
            # Alone, "n" is nausea.
            is_last &= bool(answers) or words != [b"n"]
            is_form |= len(set(choices)) > 1 or (any(choices) and tokens[indices[-1] + 1] != b"o")
            is_form |= is_last and tokens[indices[-1]] != b"#" and self._removal_neighbours.isdisjoint(words)
            signs = [tokens[index] for index in indices if tokens[index] in negation.SIGNS]
            if len(signs) == len(choices):
                choices = [
                    c == (sign in negation.POSITIVE_SIGNS) for c, sign in zip(choices, signs, strict=True)
                ]
            answers[indices[0]] = any(choices)
        for stop, is_affirmed in answers.items() if is_form else ():
            if is_affirmed or self._polarities[stop - 1] != NEGATED:
                question = range(self._find_phrase_start(stop), stop)
                yield from self._select_words(question, is_negated=is_affirmed)
