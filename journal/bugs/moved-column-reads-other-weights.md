# Removing or reordering columns gave each another's weights

**Found by.** A tester (a model), on a cluster of five clinics.

**Symptom.** After `model replace` removed the column before `troponin`, or listed the columns in another order, urgent records were under-triaged, and nothing was listed in `ignored`.

**Cause.** A column's terms were hashed from its position, and a conversion moved only its statistics.

**Fix.** The spec has `term_indices`. A column keeps its index through every change, and a new one derives its index from its declaration. Without the field, the index is the position, so every stored model keeps its answers.
Hashing every column by name was rejected: hashed buckets mix the terms of columns and words, so stored weights cannot be moved.

**Cost.** An export with the field has format version 3.

**Tests.** `test_terms_follow_a_column_through_any_changes` in `tests/model/test_conversion.py`.
