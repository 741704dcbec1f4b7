# Spelling correction and the scope of a negation

**Problem.** Deleting unknown words changed meaning. `no fevr severe chest pain` became `no severe chest pain`, `BG 1200` became `BG`, and one
misspelt word in title case took its neighbours with it as a name. A negation ended at the first comma, and signs were not read.

## Correction

Generating a word's 450 edits and looking each up would take milliseconds (calculated), and an index built at start would cost every clinic time
and memory. So a deletion index of 14,600 clinical and common words is built in advance (1.1 MB) and memory-mapped, as are the vocabulary and
a list of 229,000 names. After 500 notes the filter has 350 kB of private memory, against 870 kB before.

**Accuracy** in percent with 10% of the words misspelt or run together, an abstention counting as wrong (`python -m benchmarks.misspelling`,
synthetic notes, `skew`, 40 rounds, one figure per seed):

| Data | Closed vocabulary | None | Abstentions with the vocabulary |
|---|---|---|---|
| First generator, 200 clinics | 80.2 | 73.4 | 1.7 |
| Second generator, 200 clinics | 89.2 | 84.1 | 2.2 |
| Short rows, 6 clinics | 54.5, 52.0, 51.4 | 53.5, 52.1, 51.3 | 1.3, 1.2, 1.5 |

What stays unread is mostly two errors in one token, a rare general word, or a misspelling that is a listed surname (`strok`, `deines`).
Only the built-in model was measured.

**Names.** Of Faker's names, which the list was not built from, the share that changes the result rose by at most 0.1 points in the four forms with a
title or a given name. For a lone surname it rose by up to 0.3 points if capitalised, and 1.6 in lower case (German); the worst locales are unchanged.

**Wrong guesses.**

- That any unknown neighbour marks a near miss as a name. Two errors often adjoin. In lower case only a listed name now does. Together with allowing
  any edit of the commonest short words, and five more clinical words, that took abstentions from 3.0 and 3.2% to 1.9 and 1.8% (60 clinics).
- That any edit of any short common word is safe to correct. It read the Spanish `fiebre` as `fibre`.
- That the longest first part splits best. It read `nofever` as `nof ever`.

**Speed**, in notes per CPU second through the whole prediction, in batches of 1,000, three alternating runs on an EPYC machine with twice as many
runnable processes as cores:

| Notes | Before | Now |
|---|---|---|
| First generator | 28,800 to 30,900 | 14,800 to 19,000 |
| Each with a name and a record number | 11,500 to 16,300 | 7,900 to 11,600 |
| 10% misspelt, most errors new to the cache | 11,100 to 18,300 | 5,100 to 8,700 |

The first version reached 6,000 to 8,200 with names. Searching one 2 kB block instead of bisecting the file, caching the tokens of short chunks and
stopping at the first content word gave the rest; they were not timed separately. The remaining cost is Python per new misspelling and per removed span.

## Negation

`denies` governs a list, but `no fever, chest pain` is written with both meanings, and to negate a reported finding under-triages. Such words stay
affirmed and get one more term. A network whose notes always mean the negation learns it (at least 95% in `test_negation.py`, as for `denies` and signs).
Negated and affirmed words keep their hashes, so existing weights stay valid; in an old export the new term acts as any unseen word does.

A removed word in a negation's scope ends it, unless `or`, `and` or a comma follows. `no xqzv bleeding` is therefore read as bleeding, the safe error.

## A negation without punctuation

A cue negated the next four words, so `no relief from chest pain` and `no fever unresponsive` lost their finding. The scope now ends at words such
as `relief` or `due`. After `no` and a common finding, the rest is ambiguous. Both are word lists, so other phrases can still be negated too far.
Accuracy before and after, 8 rounds, one run: first generator 71.6% and 71.6%, second 89.7% and 89.5%, short rows 53.3% both.

## Uncertain words in 0.4.0

No rule reads both `no insulin seizure` and `no daytime seizure` correctly. Training takes the reading above. An uncertain denial does not train a plain report:
a word that the notes often have in such forms, and hardly ever plainly, gets [no mild label](../docs/api.md#ignored-input). A prediction also scores the opposite
reading of each uncertain word, and [abstains](../docs/api.md#ignored-input) if the label depends on it, unless both labels are acuity 1 or 2.
With other labels than acuities, the reading must also move a quarter of the probability.

| Uncertain words | Examples | An acuity is withheld if |
|---|---|---|
| Negated, but not by a plain denial | `no insulin chest pain`; `denies fever, seizure last night`; `no seizure until today`; `Fever No Seizure Y` | The report is more urgent, or has an untrained emergency term |
| Affirmed, but as likely denied | `no daytime seizure`; `no fever, cough, seizure`; `never had seizure`; `Seizure - no` | The denial gets another label |

A plain denial only names findings. A name of several words must consist of [listed modifiers and body parts](../src/peermoe/text/phrases.py), or
occur both affirmed and negated in at least 4 training notes. A likely report, such as `no fever, seizure`, has only the affirmed reading.
