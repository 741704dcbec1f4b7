# Reading exports

**Problem.** Exports come from record systems and spreadsheets, are replaced while a clinic runs, and hold text that must
not reach a log. A silent misread trains every clinic in the cohort on wrong labels.

## Finding the header

`csv.Sniffer` guesses the delimiter from character frequencies, which free text full of commas defeats. The column names
are known, so the reader instead tries four delimiters on each of the first 100 lines until one yields all of them. That
also disposes of title rows and `sep=;` lines. Encodings are not guessed: a wrong guess is a silent misread, so the
message names the option. pandas was not tried, because every clinic process would carry it.

The parser is strict. The lenient default reads everything after an unbalanced quote as one cell, which drops rows with no
sign. A row with more cells than the header is invalid for the same reason: `temp 38,5,2` would get label 5.

## Stray quotes

Strictness was not enough. Database dumps write tab-separated text without quoting, so `"I cannot breathe` in one row and
`laceration 2"` two rows later make one valid quoted value, and three notes became one with the last label. Turning quoting
off for tabs would break spreadsheets' files, which do quote. The reader now checks whether the first and last line of a
multi-line record are each a complete row with a valid label. With tabs they are then rows. With commas, `"temp 38,5` can be the
first line of a real note, so the lines are reported as ambiguous and skipped.

## Invalid rows

Refusing a file for one bad label cost a clinic a month of notes for one typing error. Skipping without a limit would hide
a wrong label set. The limit is 3 rows or 10%, whichever is more. `Emergent` alone is not mapped to a level, because the
names differ between triage scales; `2 - Emergent` carries its own number.

## Duplicated files

| Option | Outcome |
|---|---|
| Drop equal notes | Wrong: `Chest pain,2` is many visits. It also changes the label prior. |
| Keep each note's highest count in any file | Wrong for weekly files of short complaints, which share most notes. |
| Compare file hashes | Misses a copy that was saved again, and overlapping periods. |
| Equal note multisets, copy names with half the notes shared, and shared runs of six notes | Chosen. Linear time. |

Workbooks are read with openpyxl's streaming mode. python-calamine was not tried: its sheets are dense arrays, so one stray
cell in the last row and column would decide the memory use.

## Errors without notes

An unknown label should be quoted, but after a shift the label cell holds part of a note. Quoting anything short was the
first idea; `Patient Ann, Quill` then prints a surname. Quoting single lower-case words was the second, until the privacy
test found a lower-case surname in a log. Now only small numbers, short codes and a fixed list of triage terms are quoted,
and nothing is if the text cell holds a valid label (swapped columns).
A missing-column error does not list the columns found, since in a file without a header they are a note.

## Half-written files

| Option | Outcome |
|---|---|
| Require a rename or a marker file | Exact, but export jobs do not do it. Recommended in the docs, not required. |
| inotify `CLOSE_WRITE` | Misses writes from other machines on a network share. |
| Unchanged between two polls | With hourly rounds, delays every file by an hour. |
| Unchanged for 2 s, or 30 s without a final line break | Chosen. |

A writer that stalls almost always stops inside a row, hence the longer delay. Waiting for ever would refuse typed files,
which often lack the last line break. An early read repairs itself, since a changed file is read again in full.

## Measurements

177 mechanically altered copies of three files (generated notes, a wide triage table, `links.csv`) were compared with
their originals. They found one silent misread: the rate `1.000` in a semicolon file was read as 1 Mbps. The first version
refused only `1,000`, on the wrong guess that a point is always decimal. They also found two needless refusals, of labels
and rates in exponent form. All three are fixed.

`read_notes` takes 30, 308 and 2,170 ms for 5,000, 50,000 and 500,000 notes (best of 5, one core of a shared 32-vCPU AMD
EPYC VM). A bare `csv.reader` is 3 to 5 times faster. The difference is normalisation in Python, and was left, because a
file is read only when it changes. A poll that finds no change takes 0.02 ms for one file.

## A real file

`triage.csv` of the MIMIC-IV-ED Demo 2.2 (PhysioNet, ODbL; not included here) reads as it is with
`--text-column chiefcomplaint --label-column acuity`: 207 notes, and 15 unlabelled rows skipped. Eight clinic processes
with unmodified copies ran 20 rounds on it.

Split by patient into 140 training notes over eight clinics and 67 test notes, the built-in model scored 56.5% in round 1
and 50.4% in round 20 (one run). The test set's commonest label scores 55.2%, and the training set's 38.8%. So the trial
shows that the file trains, not that the model is useful: 67 notes give a standard error of 6 points.

## Workbooks and quoted labels in 0.4.0

| Part | Accepted |
|---|---|
| Workbook | A number is read as its cell displays it, such as `98%` or `37.0 °C`. A format with neither digits nor words hides no number, except a zero under `0;-0;`. A merged value applies to each visit that it covers. A formula without a stored result is refused, and so is a merge that spreads a visit's identifier over several rows of values, or a column's name over several columns. |

No message quotes the text column. A label cell can hold part of a note when cells have shifted, so an unknown label is
quoted only if it is a number of up to three digits, a short code such as `ESI3`, a spreadsheet error, or a triage term
from a fixed list, such as `urgent`. Otherwise the message gives its length.
