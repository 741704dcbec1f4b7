# A second header in another order was ignored, and a surname was taken for a total

**Found by.** A tester, which is a model, suspected both from the code.

**Symptom.** After a header with swapped columns, a pressure was read as a heart rate. A visit whose first cell is `Sum` was skipped.

**Cause.** Only an identical second header was recognised. Any first cell such as `Sum` or `Mean` marked a totals row.

**Fix.** The file is refused at that header. Those captions do not count beside a complaint.

**Test.** `tests/data/test_misread_files.py`
