# A date with an unknown month was read as a measurement

**Found by.** The model that wrote the fix in `spreadsheet-date-read-as-value.md`.

**Symptom.** The GCS `15-lip` or `15.III` was read as 15, and got acuity 5. `15.maalis` abstained only because it was corrected to the untrained `malaise`.

**Cause.** Only the months of seven languages were known.

**Fix.** `model/columns/months.txt` has the abbreviations of 70 languages: `abmon` in glibc's locales, and the short months of CLDR 48. `med` and `meh` are left out,
because they may describe a pain. Roman months count after a period. With a cluster's export, `predict` reports all three cells as `unreadable_value`.

**Rejected, not run.** Any word that is joined to a day: that is also the form of `7-severe`.

**Cost.** `7-lip` is now a date; `7 lip` is not. No spreadsheet was run to check the spellings.

**Test.** `tests/model/test_spreadsheet_dates.py`
