# Superseded labels trained, and a visit in CSV and FHIR counted twice

**Found by.** Testers (models), on running clusters.

**Symptom.** A descending query, or one late row in a daily file, restored 40 superseded labels. Exporting January again reverted a correction of February. 100 visits in both formats counted twice. By the code, `hour_00.csv` after `hour_23.csv` and a copied directory did the first too.

**Cause.** A file's direction was the majority of its dates' steps, which one row can be. A series was permuted among its files' positions, so February inherited January's time. Identifier columns of different names never matched.

**Fix.** Revisions decide, then dates, then the position in a file in which 95% of the visits are oldest first. Any other order of differing rows is an error, as is that of two files without evidence.
Dropping such visits was rejected: it would lose every corrected visit of a newest-first export. A file of one date, or without dates, cannot show that it is reversed, so its last row applies, as documented.
Columns of two names are one if their equal values mostly have related notes. Workbooks keep integers exact. Exact identifiers of over 17 digits that end in zeros cannot be told from rounded ones, and are reported.

**Cost.** Such exports now set `export_problem` until they are sorted, dated or get a revision column.

**Regressions of that fix.** A second tester (a model) found four, each of which restored 40 superseded labels.

| Trigger | Cause | Fix |
|---|---|---|
| `cp` wrote `export_2.csv` 20 ms before `export_1.csv` | Times and visit dates outweighed the numbers, but any file of corrections has older visits. | That needs times a second apart, and is always reported. |
| A FHIR increment after `corrections.csv` | The joined table was as new as its newest file. | Each visit has the rank of its own newest file. |
| One mistyped month | Every later row was below the running maximum. | The longest ascending subsequence counts, if the reversed file has none as well. |
| `updated_at` as `04/03/2026`, or `revision` as `1.0` | One such cell discarded the column silently. | The column has one field order, and visits that it cannot order are reported. |

**Tests.** `tests/data/test_row_order.py`.
