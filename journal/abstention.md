# Abstention

**Problem.** Empty text, `asdf qwer zxcv` and an untrained network all got an acuity, with probabilities up to 81%. The test had to refuse
90% of BANKING77's queries and at most 1% of a network's own notes, also with 150 notes or two-word complaints, and in networks and
exports that already exist.

**Options.** A threshold on the top probability cannot work: a linear model gives unknown text the prior, or whatever its collisions add
up to. A new table of known words would not exist in old exports. Their two tables of term frequencies do, and with a word and its
stem they give four independent buckets: a count-min sketch. A word is known if its estimate exceeds what 3.5% of random words get.
The counts of known and unknown words enter a likelihood ratio, with the network's share of unknown words estimated by Good-Turing.
English function words count against a text if they are unknown, but never for it.

Measured from the frequencies alone, without the vocabulary filter, as percent of own test notes / percent of BANKING77's test queries refused:

| Network | Collisions 1%, share at least 0.02 | 10%, at least 0.2 | 3.5%, share + 0.14 | **3.5%, at least 0.17** |
|---|---|---|---|---|
| First generator, 3 clinics | 0.0 / 99.9 | 0.0 / 98.2 | 0.0 / 99.4 | 0.0 / 99.4 |
| First generator, 128 clinics | 0.0 / 100 | 0.0 / 90.9 | 0.0 / 98.5 | 0.0 / 98.5 |
| Second generator, 128 clinics | 0.1 / 99.7 | 0.0 / 86.9 | 0.0 / 96.6 | 0.0 / 96.6 |
| 1,000 short rows | 1.7 / 99.9 | 0.0 / 98.2 | 0.3 / 99.6 | 0.0 / 99.2 |
| MIMIC-IV-ED demo, 166 real complaints, worst of four folds | 0.0 / 99.3 | 0.0 / 98.6 | 0.0 / 87.3 | 0.0 / 98.6 |
| BANKING77 itself, own queries only | 1.2 | 0.1 | 0.2 | 0.3 |
| A tenth of BANKING77, own queries only | 2.0 | 0.4 | 0.8 | 0.9 |

The first column also allowed 1.5% false alarms instead of 1%.

**Wrong guess:** that Good-Turing alone gives the share of unknown words. It is right on average, but new words come in phrases: a
three-clinic network refused 8.1% of other clinics' notes. With the floor it refuses 0.2%.

**Limits.** Collisions make one word in about 30 look known, so with `--vocabulary none` three nonsense words pass about one time in ten,
and a network of short complaints usually answers them. With the default vocabulary they arrive as empty text. Prose sent to a network
of terse notes can be refused although it is about triage.

## Input that the model could not read

**Problem.** Any numeric cell turned the test off, and it ran after the filter, so it never saw the removed words: `no puede respirar` with
normal vital signs got acuity 3.

**Decision.** The filter reports what it removed, and tells unknown words from names by context and by the list of names. If they are a large part
of a clause or of the note, only acuity 1 or 2 is returned. A name never causes an abstention if its context or the list marks it; a lone
unlisted one cannot be told from `Inconsciente`, and can. A first rule of 6 letters in a clause answered `cant breth`, hence the second, of 4 in the note.

A clinical term can pass the filter and still be untrained. Abstaining on each would refuse 15 to 29% of the MIMIC-IV-ED demo's test rows, 2.3% of
the short rows and 0 to 0.95% of the generators' notes. On the first two that share was about a tenth of the rare terms per note, which the
frequency table gives, so the rule starts where that estimate is under 1%. It was active at 7,500 and 9,300 notes, and not at 1,800. Below it, the term is only listed.

| Network, 10 rounds, one run | Own test notes refused | BANKING77 refused |
|---|---|---|
| First generator, 3 clinics | 0% | 98.6% |
| Second generator, 4 and 30 clinics | 0%, 0.12% | 97.9%, 96.8% |
| Short rows, without and with columns | 0%, 0.17% | 98.9%, 92.1% |
| 7,500 synthetic triage rows, without and with columns | 0%, 0% | 98.9%, 99.6% |
| MIMIC-IV-ED demo with columns: four folds; a fifth split | 0 of 208; 1 of 57 | 99.2% or more |
| BANKING77, 12 clinics, 3 rounds | 0.45% | |

## Emergency terms in small networks

**Problem.** Below that size, `anaphalaxis after bee sting` got acuity 3 to 5. Short terms (`DKA`) and phrases (`no pulse`) were not even listed.

**Decision.** The frequencies cannot tell an untrained emergency from an untrained mild complaint, so a list of 132 terms does. No clinician has
reviewed it. It sets no label: if the network has rarely seen an affirmed term, only acuity 1 or 2 is returned.

**Wrong guess:** that a term with a frequency is trained. One note gives it a frequency, but no expert learns it, and its shared weight is small.
The probes are ten emergencies, alone and after two mild complaints. Six rounds, one run each:

| Network | Acuity 3 to 5 of 30 probes: before | Term in 0 notes abstains | Under 2 | **Under 4** | Own test notes refused: before, after |
|---|---|---|---|---|---|
| First generator, 3 clinics | 21 | 0 | 0 | 0 | 0%, 0.48% |
| Second generator, 4 clinics | 10 | 1 | 1 | 0 | 0%, 0.56% |
| Short rows, `row_count` 200 | 25 | 0 | 0 | 0 | 0.07%, 0.8%; another seed 1.4% |
| Short rows, `row_count` 1,000 | 29 | 3 | 0 | 0 | 0%, 0.27% |
| 300 synthetic triage rows | 21 | 4 | 0 | 0 | 0%, 0.58% |
| 1,800 synthetic triage rows | 11 | 5 | 1 | 1 | 0%, 0% |
| 7,500 synthetic triage rows | | | 4 | 2 | after: 0% |
| Generators, 20 and 30 clinics | | | 3, 1 | 3, 1 | after: 0.27%, 0.20% |
| MIMIC-IV-ED demo, 155 notes, four folds | 8 to 28 | 0 to 3 | 0 | 0 | 0, 7 of 207 |

The two smallest sets exceed the target of 1%, and do so at every threshold from 2 to 4. That is accepted: with the demo's vital signs, 4 of the 7
refused notes were urgent and would have got acuity 3.

**Limits.** An untrained emergency outside the list (`volvulus`) can still get acuity 3 to 5 in a small network: 3 to 15 of 15 such probes did.
A trained term can be outweighed by mild ones, as in `sore throat, cough, unresponsive`.

## Ordinary notes

**Problem.** The safety rules above were calibrated on synthetic notes. On real injury narratives (NEISS, in capitals), the built-in model abstained on 4%, and the filter changed 12%.
Settings were chosen on a fifth of the training notes, 7,075, after 6 rounds. The test year chose nothing.

| Change, each on top of the previous | Abstentions on the diagnosis task |
|---|---|
| Before | 4.49% |
| Capitals mark no name; rare words, abbreviations, derivations and infant ages pass | 2.60% |
| A removed word counts as trained elsewhere only above the collision bound of its own two buckets. Its stem is usually trained, so 18% passed by chance. | 2.45% |
| Without acuity labels, an emergency term is untrained only if its estimate, an upper bound, is under 4 notes. The collision bound was 92 notes, and hid even `unresponsive`. | about 1.0 less, from the counts by reason |
| Compounds pass; a misspelt everyday word hides no finding | about 0.25 less, likewise |
| Without acuity labels, another reading must move a quarter of the probability | 1.00% with the previous two |
| 143 more clinical words | 0.95% |

| Test notes, 12 rounds, one run | Before | After | BANKING77 refused: before, after |
|---|---|---|---|
| NEISS diagnosis, 14,726 notes | 3.95% | 0.87% | 85.3%, 85.8% |
| NEISS disposition | 3.61% | 0.54% | the same |
| Both generators, four scenarios, 24 clinics | 0.31 to 1.04% | 0.26 to 0.92% | over 97% |
| Both generators, 5 and 8 clinics | 0.6 to 3.3% | 0.6 to 2.7% | over 97% |
| MIMIC-IV-ED demo, four folds | 6 of 207 | 6 of 207 | 99.5% |

**Missed.** Networks of a few hundred or thousand notes stay above 1%. Most of their abstentions are emergencies that they have hardly seen: four of the demo's six are such notes,
with acuity 1 or 2, that would get acuity 3. Answering them would bring back the wrong answer.

**Tried, and dropped.**

- A higher assumed share of unknown words: 0.22 saved 0.2 points, but only 75% of BANKING77 was then refused.
- The margin of probability for acuities too: no gain on five generated networks.
- Trusting a pair of words that the notes only ever negate: a gain in two of eleven generated networks, and twice the passes by collision.
- SCOWL's size 80 in full: it has surnames such as `quarrington`, and shadows misspellings. Only its long words with a technical ending are used.
- Keeping every rare word: names that are rare words leaked up to a point more often. They now count as a part of a name beside one, or after a label.

A rare word used to be removed, which withheld a mild label. It now passes, so the built-in model withholds that label itself while the word is untrained.
The abbreviations and a dozen everyday words were added after reading the training notes' removed words; the other changes list no word.

**Names.** Of 14,000 random full names in four forms, as many pass as before, within 2. A lone surname in capitals passes in 10.2% of cases instead of 9.9%.

**Limits that remain.** No rule can remove `stone` from `with stone` as a surname and keep it as a finding: the two notes have the same bytes. And any table of fixed size gives some unknown words
a trained bucket. An exact count for each vocabulary word would add 139,000 masked values to every shared update, about twice its size, and cannot exist with `--vocabulary none`,
where nonsense gets through.

## The thresholds of `ignored` in 0.4.0

| `reason` | Meaning | May hide a finding |
|---|---|---|
| `name_or_identifier` | [Removed](../docs/privacy.md#the-closed-vocabulary) as a name, number, date or address. It is not quoted. | In a [category](../docs/columns.md), if it includes an emergency term or may include an attached finding (`syncope.nhs.uk`), or if all of its words are seldom names (`Pt Found Down`) |
| `unknown_words: WORD ...` | Outside the vocabulary, not corrected, and not marked as a name by their context. | From 6 letters and a third of a clause, or 4 letters and a quarter of the text. Always in a category, or if other clinics have trained the word. A misspelt everyday word does not count. |
| `untrained_words: WORD ...` | Affirmed [emergency terms](../src/peermoe/text/emergency_list.py), such as `anaphylaxis`, `DKA` or `no pulse`, that fewer than 4 training notes have; with acuity labels, also too few to tell from hash collisions. | Yes |
| | Untrained rare or derived words that make up a third of a clause. The neural model leaves these to its encoder. | Yes |
| | A plainly reported word, such as `syncope`, that the training notes have almost only in [uncertain denials](../docs/model.md), such as `no daytime syncope`. | Yes |
| | Other affirmed clinical terms of 6 or more letters that the model has never trained. Hash collisions hide some. The neural model leaves these to its encoder. | Only in a network of several thousand notes, where under 1% of them are expected to have one |
| | A category, or a flag such as `true`, `Yes`, `X` or `1`, that the training notes lack, or spell differently, in that column. `No` counts only where most notes affirm the column. A column of free text, such as `comments` or `history`, has no categories. | Yes |
| `ambiguous_negation: WORD ...` | The author may have meant these words as denied or as reported, and [the label depends on which](../docs/model.md). If the denial is not urgent, acuity 1 and 2 are withheld too. | Yes |
| `unreadable_value`, `implausible_value`, `incompatible_unit` | A [cell](../docs/columns.md) without a usable measurement, or a critical number in the free text that may be this column's. | Yes |
| `untrained_value` | A critical or very abnormal measurement in a range that fewer than 4 training notes have, or too few to tell from hash collisions. | Yes |
| `unfitted_column` | Too few clinics record the column. | No |

## Unfamiliar text in 0.4.0

**Abstention.** The term frequencies show which words the network's notes use. A text is `unfamiliar_text` if its share of unknown words is a
hundred times likelier for a foreign text than for one of those notes. Where notes are long, a text without any known word is too. Where they
are short complaints, two or three new words still get an answer. [api.md](../docs/api.md) lists the other reasons to abstain.

## Unrelated text, and the filter of known words

**Problem.** Three random dictionary words got a label in 19 to 26% of cases, and in all cases in a network of short complaints. There were two causes. Stems, bigrams and numbers
saturate the two frequency tables, and a dictionary word often shares its stem with a trained one, so about 7% of unknown words looked frequent. And a network of short complaints required no known word.

**An oracle came first:** the exact set of words that two notes of a clinic have. Percent refused, without the checks of ignored input:

| Evidence of a known word | NEISS: own notes; BANKING77; random words | First generator, 20 clinics: the same |
|---|---|---|
| The frequency tables | 0.4; 86.9; 75.5 | 0.0; 98.3; 80.2 |
| The exact set (3,204 and 441 words) | 0.0; **24.6**; 91.0 | 0.0; 99.5; 99.7 |
| Both | 0.4; 90.0; 97.2 | 0.0; 99.6; 99.7 |

**Wrong guess:** that exact knowledge of the trained words is the answer. 35,000 real notes have nearly every common English word twice, so it alone answers three quarters of the banking queries.
A word must be frequent too, and frequent words are few. So only those need confirming.

| Option | Verdict |
|---|---|
| A counter for each of the vocabulary's 139,000 words | Five times the shared update (calculated). It cannot serve `--vocabulary none`, ties the format to the word list, and lists every rare word that two notes have. Not built. |
| A counter for each vocabulary word that the tables call frequent | Exact and small, but has the same two limits of vocabulary. Not built. |
| **A Bloom filter of the words that the tables call frequent,** a quarter of it in each update | 3,840 more values in a shared update (13%), and 7.7 KB in the shared parts. The largest update is still the first, which sizes the byte grant. |

A text needs one confirmed content word. The likelihood ratio still reads the tables, so a new word, which the filter learns within four rounds, costs nothing in a note that has an old one.
In a network of short complaints, a word that the vocabulary does not list as an everyday one suffices, as before; that rule alone gives the gain in those rows, and also applies to stored networks.

Percent, before and after; simulator, built-in model, 6 rounds, one run each:

| Network | Own test notes refused | Three random dictionary words answered | BANKING77 answered |
|---|---|---|---|
| First generator, 20 clinics | 0.37, 0.37 | 18.7, 0.25 | 1.9, 0.8 |
| Second generator, 24 clinics | 0.59, 0.59 | 21.0, 0.45 | 2.9, 1.3 |
| NEISS diagnosis | 0.69, 0.69 | 24.8, 2.8 | 13.1, 11.6 |
| BANKING77, 12 clinics | 0.81, 0.81 | 26.1, 2.7 | |
| 7,500 short rows | 0.28, 0.28 | 99.95, 0.35 | 1.2, 0.6 |
| 1,000 short rows | 1.44, 1.52 | 99.95, 0.2 | 0.9, 0.4 |
| 200 short rows | 2.47, 3.20 | 99.95, 0.1 | 0.7, 0.3 |
| MIMIC-IV-ED demo, four folds | 6 of 207, the same | 100, 0 | 0.6, 0.3 |

With `--vocabulary none`, three nonsense words were answered in 14.6% of cases, and now in none of 2,000. These runs had parts of 4,096 bits. The remaining answers match the oracle's: those texts have a word
that the network's notes really use.

**Everyday words.** Most banking queries that still passed had no clinical word. With acuity labels, such a text now needs more evidence for it than against it. Applied to the NEISS network, that took
BANKING77's test queries from 12% to 3.2%, and refused no further note there, in the short rows, the MIMIC-IV-ED demo or either generator's network. The threshold was chosen on its training queries; stricter ones gained 0.3 points and cost short complaints up to 0.8.
Other label sets keep the old rule, because their notes may have only everyday words. `My card is broken` still passes: telling its topic needs an encoder.

**Limits.** The filter is complete after five shared updates, and empty before the second. A private network has none.
