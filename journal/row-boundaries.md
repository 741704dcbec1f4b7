# Row boundaries

**Problem.** A writer that omits the quotes around a note's line break or comma splits the note, and each part gets a label of its own. The reader guessed
from footers, section titles, identifiers and psql's margins which short lines were parts. Testers, which are models, kept finding files on both sides of each guess.

| Option | Result |
|---|---|
| Keep the guesses | `cough`, `limp,1` and two other forms were truncated without a message. |
| Every row with too few or too many fields is an error | Refuses ordinary files: omitted trailing cells, a trailing delimiter, `End of report`. Not built. |
| **A line is an error if it and its neighbour also parse as one row** | Those files read as before. The three truncated forms, and psql's `old-ascii` layout, are errors with their row numbers. |

Four facts settle that a short line is a row: the note before it is quoted; the file has quoted a line break; its first cell has the format of the previous row's; or it is
a usual footer. The guesses about section titles, footers after an empty line and lines without identifiers are gone, and so is the joining of psql's
multi-line cells, which now gets an error that names `psql --csv`.

**Rejected:** a quoted comma as proof that the writer quotes line breaks too. It would settle most real files, but a writer that tests only for commas is common enough
to truncate notes silently again.

**Wrong guess:** that psql's lines could simply be left to the field count. Its continuation lines have every field, so they would have been read as visits.

**Cost.** An unknown footer after an empty line, and a section title, now invalidate the unquoted note before them; training reports and skips that visit. So does a
short row in a file whose first column is the note. 57 and 65 altered copies of two small files read like the original or were refused with the cause.

**What no reader can fix.** Each file has two authors:

| File | One means | The other means | Read as |
|---|---|---|---|
| `id,text`, `17,cough`, `Night shift` | One note of two lines | A visit and a section title | An error. Keeping the visit would train the first author's truncated note. |
| `text`, `cough`, `limp` | One note of two lines | Two visits | Two visits. An error would refuse every plain CSV file. |

`name,text`, `Ng,cough`, `limp,pale` stood in that row at first, but it can be decided: a column of names or identifiers holds no finding. It is an error now. Other first columns, such as
a room or a mode of arrival, do hold clinical words. A bare line feed in a file with CRLF was not taken as evidence, because appended rows have one too.

**Test.** `tests/data/test_row_boundaries.py`

## Short lines in 0.4.0

A short line is no part of a note if that note is quoted, if an earlier note has a quoted line break, if its first cell has the format of the previous row's,
or if it is a usual footer such as `End of report`. Quoted notes and workbooks are never ambiguous. No reader can see a split whose parts are complete
rows, as in a file with one column.
