# An offline export had an unapproved or withdrawn model

Found by a tester (a model). `export --offline` wrote `latest` after `releases/` was lost, and withdrawn weights just after a rollback.

- **Cause:** Only `releases/` recorded the promotion, and restored weights were stored up to 5 s after they were served.
- **Fix:** `served/` records the promotion and the rollback. A clinic stores restored weights at once. The export waits up to 10 s for them, and otherwise refuses.
- **Cost:** A clinic that crashes between the two has no offline export of `latest` until it has joined again. One that is cut off cannot know of a rollback.
- **Tests:** tests/enrolment/test_served_bounds.py.
