# The closed vocabulary and text normalisation

**Problem.** A name was a word like any other. With default settings, a clinic could tell from its own `/v1/predict` which invented
names had acuity 1 elsewhere (AUC 1.00), and a holder found 91% of the surnames in one contribution. Separately, a no-break space after
each full stop took API accuracy from 63% to 36%, and line breaks took `predict --input` from 63% to 57%: exports were normalised, requests
were not, and the exports' normalisation joined the lines, so "denies drooling" negated the next line.

**Options.** The first four rows are from a preliminary study.

| Option | Result |
|---|---|
| The encoder's own token list as the vocabulary | Passes most surnames, and costs 18 points |
| Only words that five clinics use | Passes most surnames |
| Local differential privacy at epsilon 8 | Costs 4 points at 1,200 clinics and 12 at 200 |
| A dictionary without common names | Takes every observer to chance, but drops `stone`, `burns`, `NKDA` and `1000 mg`, and costs 1.2 to 2.7 points |
| **A dictionary that marks names, with rules on case and context** | Keeps those; see below |
| The same with spelling correction | Not built: it would map a name such as `Smyth` to a word, and so let it change the bytes sent. [Built later](spelling-and-negation.md), with a list of names |
| A placeholder for a removed span | Not built: a misspelling and a name look alike, and a fixed separator in `no sevre bleeding` would end the negation |

**The word list** is SCOWL up to size 50 without the rarer words that are also names, medical words up to size 70 chosen by their
affixes, and a model-written list of clinical words, abbreviations and drugs: 64,800 words in all. Debian's medical list is GPL-3. Each word is
clinical or general, and is no name, a rare name or a common one. A process bisects the file's 740 KB in place and caches the token classes
of each run of characters between spaces.

**Accuracy** (built-in model as of release 0.1, 30 rounds, seeds 10 and 11, change in points against `--vocabulary none`):

| Data | First list | With regions and products |
|---|---|---|
| First generator, `skew`, 100 clinics | -0.29, -0.24 | |
| Second generator, `skew`, 100 clinics | -0.46, -0.35 | |
| BANKING77, 48 clinics | -1.96, -1.85 | -0.68, -0.53 |

With the current built-in model (seed 103, 40 rounds, `python -m benchmarks.neural_quality DATA builtin`, with and without `--vocabulary none`), the filter
costs 0.21 on the first generator's `skew`, gains 0.05 on the second's, and costs 0.73 on BANKING77.

The generators lose only their typing errors. BANKING77 lost proper nouns, such as `Visa`, `Apple Pay` and `China`. About 120 regions and
products were added after reading the words that its training set lost, so its figure is no longer independent; another domain should expect the first
column until its operator adds words. Of the 222 chief complaints in the MIMIC-IV-ED demo, which were also read while the clinical list
was written, two words are removed, both misspelled.

**Names.** `python -m benchmarks.vocabulary` puts 5,000 of Faker's names for each of seven locales into six forms, and counts those that
give another result than an invented name. docs/privacy.md has the table. What remains is mostly a lone surname in lower case that is a
common word (`brown`, `hill`); removing those words would remove `black stool` too.

**Wrong guesses.**

- That two adjacent words that are both common names are a name. It removed `long lie` and `stone, burns`. The pair now also needs a label
  before it, a verb after it, or the start of the note.
- That SCOWL's list of names is one of people. It has `Left`, `Normal` and `Tylenol`, and lacks `Black`.
- That the removal path would be rare. In exports with names every note takes it, and it took 143 microseconds. A lookahead before the span
  pattern, and splitting only the chunks that a span cuts, took that to 52; a note without a name takes 9 to 14 (one core of a loaded EPYC machine).

**Where the setting lives.** The genesis record cannot change, so an existing network gets its words from each clinic's configuration. A
ledger record would reach all clinics at once, but would also let the coordinator turn a clinic's filter off.

## Special cases in 0.4.0

In a note in capitals, a dictionary word counts as a name only with other evidence, such as a label or a given name beside it: `JOHN HEAD` is removed, and `SMALL BALL` is kept.

A removed word ends the negation before it: `no xqzv chest pain` becomes `no; chest pain`.

A finding without a space after it is kept: `syncope.edu given`, `seizure@10.30`, `collapsed-1400`. If a removed identifier or surname may still include
a finding or a negation, as `collapsed@home.now`, `Burns, MRN 4821` and `PCR-2024-neg` do, only an urgent label is returned.
The same holds for a word attached to a removed number after a negation in its sentence: `denies fever, 1400-seizure`.

A word is corrected if it is one edit from a clinical or common word (`fevr`), sounds like a clinical one (`numonia`), or joins up to four
of them (`chestpain`). It is removed instead if its context or letter case suggests a name. One of 228,000 listed names is corrected only
after a negation or within a clinical phrase, such as `chest pian`. A network's added words are not correction targets.
