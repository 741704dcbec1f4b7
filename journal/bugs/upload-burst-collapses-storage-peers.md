# One round's uploads put three storage peers into a retry storm

**Found by** a tester (a model). A round of 9,600 masked contributions merged none, and caused 462,000 failed uploads.

**Cause.** Nothing limited a holder's concurrent work. It answered probes late, its forwards and the repairs of their missing shares exceeded a connection's request limit, and every failure caused a further upload.

**Fix.** A holder [admits uploads at its own rate](../holder-path.md#overload), and says when it is busy. A peer with only a small part of a core still causes a storm, which stays a known issue.

**Cost.** A busy holder that pauses is detected by its authors after about 3 s instead of 0.7. The coordinator's verdict redirects them as before.

**Tests.** `tests/blobs/test_admission.py`, `test_an_upload_that_a_busy_holder_has_queued_is_not_repeated` and `test_only_the_peer_that_says_it_is_busy_gets_a_longer_timeout`.
