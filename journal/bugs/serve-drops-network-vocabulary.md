# `serve` dropped the network's added words

**Found by.** A tester, which is a model.

**Symptom.** A clinic exported under `vocabulary = "none"`, and later set a file. It answered 1, 5 and 5, but `serve --config` abstained.

**Cause.** The file extended the export's `none`, which has no added words.

**Fix.** It extends the network's vocabulary, which the export also records. On five clinics, the answers are now equal. It costs nothing.

**Test.** `tests/serving/test_served_vocabulary.py`
