# The overlap of two exports counted twice if their identifiers were new

**Found by.** A tester, which is a model, while checking the fix in `distinct-visits-dropped.md`.

**Symptom.** Visits in two overlapping exports were trained on twice if each export numbered its rows anew.

**Cause.** Different identifiers overruled any evidence from the notes. Only a column that starts at 0 or 1 was taken for row numbers.

**Fix.** A run of 24 equal notes, of which more than half are distinct, outweighs the identifiers. Different dates still overrule it.
A shorter overlap with new identifiers cannot be told from distinct visits, and counts twice.

**Test.** `tests/data/test_misread_files.py`
