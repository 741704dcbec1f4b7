# Dated exports and workbooks

## Order

**Problem.** After a change of practice, personalisation follows the last rows. An export sorted newest first made it follow the
oldest practice: under-triage rose from 10% to 32% in a preliminary study.

**Decision.** The reader sorts by visit date, so no model needs dates. Five clinics of 1,500 synthetic rows, 30 rounds, one clinic changing
its practice for the last third: that clinic's accuracy is 85.5% from either order.

| Option | Why not |
|---|---|
| A `date_column` option | The default would stay wrong. |
| Reverse a descending file | Misses exports sorted by patient or ward, and several files. |
| Any column that holds dates | A date of birth would make age look like a change of practice. Names rank the columns; an unknown name counts only if the file is sorted by it. |
| A general date parser | It picks a meaning of `01/02/26` for each cell. Here a column keeps every field order that fits all its cells, and other files narrow that down. |
| Refuse an ambiguous file | It would stop training on notes that are valid. The order stays as written and the clinic reports the cause. Most ambiguity changes no order and is not reported. |

Each file is sorted before the search for repeated runs, or overlapping exports in opposite orders would count twice.
`26-01-05` may be year-first, which makes nearly every `dd/mm/yy` column ambiguous; a reading that spans over 15 years yields to one that does not.
The first version accepted only the years 1900 to 2099, which excludes MIMIC's shifted dates.

Not handled: month names other than English (reported), and a time of day in its own column (rows of one day keep their order).

## Workbooks

openpyxl returns stored values: 0.98 for `98%`, 20 for `20 days`. `data/number_format.py` applies the cell's format, with its rounding,
so that a workbook predicts like its CSV: 0 of 972 labels differ for percentages, computed values and CRLF. The ports of SheetJS's formatter were not
tried: the original's last release is from 2020, and dates and thousands separators should not be formatted here, since that adds ambiguity.

A formula that a script wrote has no stored result and looked like a missing vital sign. Telling it from a styled empty cell takes a second pass,
so that pass runs only for a sheet with such a cell.

## Rows that are not visits

166 respellings of a text export, a column export and a workbook went through `data check` and `predict --input`. `predict` answered totals
rows, units rows and code fences, a row of units was discarded, and HTML tags became words. Both readers now share `data/auxiliary_rows.py`.
