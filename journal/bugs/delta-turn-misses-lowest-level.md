# A clinic with a low bucket refused a delta for twice as long as intended

**Found by.** `tests/deterministic/test_history_download.py`, after share keys had changed the sizes of messages.

**Symptom.** After a flood and a coordinator's disk loss, a valid delta was refused for 102 s.

**Cause.** A low bucket admits a delta once it has regained the cost of two. It sampled its level only at requests, so it missed the minimum and what it had regained since. The test had passed only because its clinic happened to receive the epoch's grant.

**Fix.** The limiter tracks its minimum.

**Cost.** None: under a steady load, the requests sampled the minimum anyway.

**Tests.** That one.
