# The rules for split values misread or refused ordinary tables

**Found by.** A tester, which is a model. No release had these bugs, except the last.

| Symptom | Cause | Fix |
|---|---|---|
| The title `Month,January` made the age 88 months | One cell made a row of units | A caption, or a bare word beside other words, is no evidence |
| Short rows that start with `Bed 3` and `Resus 1` were refused | Formats were compared with their words | Without them |
| Right-aligned rows that end with a period were joined | It looked like psql's marker | The header must have psql's margins |
| A subtotal, a weekday or a ruled footer invalidated a visit | It looked like a note's rest | They are footers; a rule counts only in a ruled table |
| Concatenated exports were refused | The field count outlived the header | It is reset |
| A merged summary caption became a note | Its count looked like a visit's value | A lone count is none |
| A soft hyphen split a psql row | Its width was 0 | It is 1 |

**Open.** Any other section title after an unquoted note equals a note's second line, so the visit stays invalid: undoing the rule would truncate notes silently.
psql's `old-ascii` style and some unaligned output still split a note; no fix was tried.

**Test.** `tests/data/test_row_boundaries.py`
