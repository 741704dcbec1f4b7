# Repair loaded its whole backlog into the last holder's memory

**Found by** a tester (a model). One of two holders of 957 MB of 20 MB experts was revoked. The other's anonymous memory rose from 162 to 1,010 MB, and to 4,306 MB after five rounds.

**Cause.** A clinic read the blobs of every `Replicate` at once. It recognised a repeated request by its pin, which contains the head's number, so each merge added every unfinished copy again.

**Fix.** A semaphore limits the copies in progress to about 128 MB, and at least two. Requests for versions are deduplicated by expert and digests. One queue would put a head
behind hours of released versions, so `Replicate.is_background` selects one of two. A rollback repeats a background request once as an urgent one.

**Measured.** The same cases peak at 244 MB, and at 346 MB with rounds.

**Cost.** With 20 MB experts a source sends three background copies at a time, so slow targets can leave its uplink partly idle. A target's memory still grows with the number of sources that choose it.

**Not changed.** A merge still resets the coordinator's back-off. That costs one small message, and retries a failed copy sooner.

**Tests.** `test_a_repair_backlog_is_read_gradually_and_once_and_delays_no_head` and `test_a_rollback_repeats_a_background_request_once_as_an_urgent_one`.
