# Cut-off clinics prevent every retention step

**Found by.** A tester, which is a model.

**Symptom.** Two of 7 inbound clinics reached only the coordinator and each other. The other five filled their limits of 10 MB, with 24 MB of earlier versions,
and nothing merged for 75 s.

**Cause.** `_lacks_space` counted the free space of clinics that are never chosen as roots: isolated ones, leaving ones, and those whose file system is full.

**Fix.** These no longer count. The same case then had 14 to 24 merges in each of 13 periods of 15 s.
Cost: a temporary split or write failure can shorten the retention window, which grows again only when an inbound clinic joins or restarts.

**Test.** `tests/coordinator/test_retention_limiter.py`.
