# A spreadsheet's date was read as a measurement

**Found by.** A tester, which is a model.

**Symptom.** The GCS `15-Mar`, which a spreadsheet makes of `3/15`, was read as 15 and got acuity 4.

**Cause.** The day counted as the value, and the month as a remark.

**Fix.** A day with a month's name is an `unreadable_value`, and no number in a column of no known quantity. It is not converted back, because `10-Jul` is `7/10`
or `10/7`, depending on the settings. On a cluster, the tester's six cells abstain.

**Limit.** Only the months of English and of six other western European languages were known; see `unknown-month-read-as-remark.md`. No spreadsheet was run to check their spellings.

**Test.** `tests/model/test_spreadsheet_dates.py`
