# At the disk limit, contributions can miss their round (open)

**Found by** a tester, which is a model, in its review of a relaxed fault test. That test passed before holders reserved space for merges.

**Cause.** Some contributions are saved only after their lineage's merge has started. The reserve stays, because merges stopped altogether without it.

**Test.** The original assertion is an expected failure in `tests/known_issues/test_disk_limit_stalls.py`.
