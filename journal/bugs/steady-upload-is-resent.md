# A steady upload of over 30 s was resent until the client's timeout

- **Found by** a tester (a model), as a lead.
- **Cause.** A whole body had 30 s, and [its timeout is a 503](stalled-upload-ends-failover.md), which clients repeat. Each repeat was as slow.
- **Fix.** The 30 s start again after every 32 KiB. A prediction body of over 2 MiB excludes other large ones while it arrives, so it has 60 s in all, and then gets 413, which clients do not repeat.
- **Cost.** One slow, large prediction delays the others by up to 60 s instead of 30 s.
- **Test.** `tests/http_api/test_slow_bodies.py`.
