# One note for each visit

**Problem.** Testers, which are models, found three faults in what a clinic trains on. A later export that corrected a label added a second note beside the wrong one.
Two one-row files of different dates counted as copies. Subdirectories and unlisted formats were skipped without a word.

**Decision.** `id_column` declares the visit, and its newest labelled row replaces the others. A wrong column would drop visits, so only names that can mean nothing else are
found automatically. `id` numbers rows, `visit_number` counts one patient's visits, and `episode_id` may span several.

| Which file is newer | Outcome |
|---|---|
| The one with the later visits | Wrong for a file of corrections, which has only old visits |
| By name | Wrong for `corrections.csv` beside `train.csv` |
| By modification time | Wrong after a copy or a restore, which rewrites the times in any order |
| **Names within a series, otherwise times** | Chosen. Where that [proves no order](bugs/superseded-labels-train.md), the files are reported. |

**Wrong guesses.**

- That `visit_id` always identifies a visit. An export may number its visits anew, and all but the last file would be dropped. So a column that nobody declared is not used if most of
  its repeated values join unrelated notes. A first version needed three such pairs, and missed two visits a year apart.
- That letter case could be ignored. Some systems' identifiers differ only in it.
- That a newest-first file's first row is always the newest. A correction is appended.
- That the identifier would replace the search for repeated runs of notes. Most exports have none, and `mrn` or `id` still show that two equal notes are different visits, so both stay.

A date in a file's name may be that of the export, as in cumulative files, so it separates only equal files of under 24 notes.

## RTF and HL7

Their control words were removed as unknown words, so only an urgent label was returned. `striprtf` now reads RTF before the filter. Reading its source showed three gaps, each
with a test: it drops whatever follows the first document, raises for character sets that Python lacks, and keeps deleted, struck and hidden text, so that `{\deleted no }seizure` was a denial.
HL7's escapes are a table of seven letters. A library for whole messages would treat every typed backslash, as in `N\V\D`, as an escape, and was not tried.

**Test.** `tests/data/test_visits.py`, `tests/text/test_escapes.py`
