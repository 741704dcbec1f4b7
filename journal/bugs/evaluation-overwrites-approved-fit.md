# An evaluation overwrote the approved fit

**Found by.** A tester (a model).

**Symptom.** A clinic adopted a release without notes, and later got some. After `evaluate --fleet` of that release and a restart, it had lost its approved model.

**Cause.** A manifest's file name had only the release's key, so the evaluation's fit replaced the adopted one until the next scrub.

**Fix.** A manifest without notes has its own file name. One with notes is never fitted again while it is adopted.

**Cost.** Two more small files.

**Test.** `tests/serving/test_release_store.py`
