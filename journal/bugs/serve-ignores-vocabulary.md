# `serve --config` ignored the clinic's vocabulary

**Found by.** A tester (a model), following the upgrade from the first release with Spanish notes and `vocabulary = "none"`.

**Symptom.** While `serve` stood in for the clinic, 4 of 6 notes got `empty_text`. The clinic labelled all 6, before and after.

**Cause.** `serve` took the vocabulary from the export alone, and those of the first release record none.

**Fix.** The clinic's setting applies to an export without a vocabulary. It costs nothing.

**Variants.** A later tester noted that `serve` omitted the clinic's column names, and that `predict --model-file` had no such setting. Both of the
clinic's settings now extend any export's vocabulary, and `predict` and `evaluate` take `--vocabulary`.

**Test.** `tests/serving/test_served_vocabulary.py`
