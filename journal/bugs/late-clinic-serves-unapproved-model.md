# A new clinic answered from the unapproved model

Found by a tester (a model). A clinic that joined after a promotion answered from `latest` until it had the release.

- **Cause:** `approved` became the default only with an adoption, which a new clinic does not have yet.
- **Fix:** It is the default from the first session, unless `served/` shows that the clinic answered from `latest` before its first promotion.
- **Cost:** Such a clinic answers 503 while it downloads the release.
- **Tests:** tests/enrolment/test_served_bounds.py.
