# After a takeover, a round waits for work that is not due

Open. A model found it while testing or reviewing 0.1.0. No fix has been tried.

After a rollback and a takeover within one round, the round waits for retired work, although no clinic has anything to save.

The new coordinator still expects the retired contributions. The exact cause has not been located.

The expected failure is `tests/known_issues/test_takeover_waits_for_retired_work.py`.
