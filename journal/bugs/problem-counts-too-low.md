# The coordinator's problem counts were too low

Found by CI, which refused a commit because the set-up of `tests/privacy/test_identifiers.py` timed out. A model tester reproduced it on 0.4.0, once in 75 runs on busy cores:
the clinic logged 17 `bad_export` problems, and the coordinator counted fewer than 9.

**Cause.** A `Problem` that waited for tokens was replaced by the next one with its code, and one without a session was dropped. In that run the clinic also polled its exports only after 28 s.
The interval is a hundred times the CPU time of the last idle listing, and that one measurement can include unrelated work of the thread, such as a garbage collection.

**Fix.** A `Problem` has a count, which adds up while it waits, also across sessions. A waiting `approval_lost` is sent before the `ApprovedServed` that resolves it, because it could otherwise
arrive later and stay in `status`. The poll interval follows the cheapest of the last three listings. A problem in a frame that is lost with its connection is still not counted.

The other messages that replace each other are a delta's `Declare` and `RequestHeads`, whose senders repeat them. Three fault tests read a count at once, although its message may wait for tokens, and now wait for it.

**Tests.** `tests/clinic/test_coordinator_link.py`, `tests/clinic/test_ingestion.py`. The test that failed is unchanged.
