# `serve --config` ignored the clinic's vocabulary

**Found by.** A tester (a model), following the upgrade from the first release with Spanish notes and `vocabulary = "none"`.

**Symptom.** While `serve` stood in for the clinic, 4 of 6 notes got `empty_text`. The clinic labelled all 6, before and after.

**Cause.** `serve` took the vocabulary from the export alone, and those of the first release record none.

**Fix.** The clinic's setting applies to an export without a vocabulary. It costs nothing.

**Test.** `tests/serving/test_served_vocabulary.py`
