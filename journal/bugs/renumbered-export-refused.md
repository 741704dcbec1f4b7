# `serve` refused an unchanged export after another clinic's promotion

**Found by.** A tester, which is a model, from the code. It was then reproduced on five clinics.

**Symptom.** After `promote v1 --clinic B`, `serve --config` at clinic A refused A's export of `v1` as outdated.

**Cause.** That promotion raises the version of every clinic that serves the release, and `serve` compared only the numbers.

**Fix.** If the file has the release, the expert versions and the personal parts that the clinic last served, `serve` answers with the clinic's version.
Its answer then equalled the clinic's. It costs nothing.

**Test.** `tests/serving/test_served_vocabulary.py`
