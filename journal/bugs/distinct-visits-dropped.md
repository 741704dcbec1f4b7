# Distinct visits were dropped as copies

**Found by.** A tester, which is a model.

**Symptom.** 376 of 400 visits in `triage (2026).csv` counted as copies of `triage (2025).csv`.

**Cause.** The year matched a browser's copy marker, and complaints from a fixed list repeat by chance. So do runs of six in large files.

**Fix.** A marker has at most three digits. That alone left `triage (2).csv` and the runs, so a note is also no duplicate if its visit's
date or identifier differs. Cost: 8 bytes per note and identifier column.

**Test.** `tests/data/test_misread_files.py`
