# Repeated repair requests exceeded the byte allowance

**Found by** a tester, which is a model.

**Symptom.** With 30 releases, cut peer links, a lost disk and one pause after another, a round reached 13.6% in 15 minutes, and no copy was made.

**Cause.** Each return of a clinic reset the back-off of about 280 requests, and repeats ignored the allowance.

**Fix.** Once the optional bytes are used, a background request is repeated a second time only if some repair has completed since. Otherwise the oldest one is repeated once a minute, as a probe. The same run reached 6.6% in 16 minutes.

**Cost.** Without allowance, the repair of earlier versions resumes up to a minute later, or later still if the oldest requests cannot succeed. Heads and contributions are not limited.

**Test.** `tests/coordinator/test_unreachable_holders.py`
