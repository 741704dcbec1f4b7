# A long Hello locked out its holder, and a long vocabulary blocked model changes

Found by a model tester at the limits. A storage peer with 51,000 contributions sent a Hello of over 8 MiB, which the coordinator rejected at each attempt. Only a session could have merged them.
A vocabulary of 60 kB made the body of `model set` exceed 64 KiB, although a vocabulary may have 256 KiB. Lists of clinics had the same limit.

**Fix.** A Hello has at most 4,096 contributions, and `HeldPage` frames before it carry the rest. The session opens only with all of them, because an incomplete list would make blobs count as lost.
The JSON body of a request with a token may have 16 MiB. A node's enrolment requests, which have a fixed size, keep 64 KiB.

The coordinator still handles all of one Hello's reports in one step of its loop.

**Tests.** `tests/clinic/test_coordinator_link.py` (100,000 contributions), `tests/cli/test_large_vocabulary.py` (256 KiB). On a cluster of 104 clinics and three storage peers with 53,248 saved deltas, all three reconnected after the coordinator's restart.
