# A neural clinic with many notes did not become ready

**Found by.** A tester, which is a model.

**Symptom.** With 200,000 notes it was not ready after 600 s, and logged nothing.

**Cause.** It encoded every note before it joined.

**Fix.** 0.2.0 had already fixed it: [an archive is encoded in the background](../large-sites.md). With 61,544 notes the cluster started in 16 s.

**Test.** `tests/clinic/test_ingestion.py`
