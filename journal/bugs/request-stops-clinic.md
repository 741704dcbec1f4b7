# One request stopped a clinic

**Found by.** A tester, which is a model.

**Symptom.** A note of combining accents froze the process, and 4.8 million small records exhausted its memory.

**Cause.** NFKC sorts a run of marks in quadratic time, holding the GIL. msgspec checks a list's length after decoding it.

**Fix.** A run is cut to 30 marks. Elements are counted on the raw bytes, and records are decoded one at a time, with at most 4 MiB and
10,000 keys each. A list of `msgspec.Raw` alone would still take an object per element.

**Test.** `tests/text/test_layouts.py`, `tests/serving/test_request_body.py`
