# Returning witnesses and standbys exceeded the byte allowance

**Found by** a tester (a model). With the built-in model, 7 clinics and 61 releases, two witnesses and a standby returned with their disks after about 200 rounds. That round used 11.5% of a full exchange.

**Cause.** A batch's first transmission to a node was free, although its reserve belonged to an earlier round.

**Fix.** A backlog above 64 KiB and 2% of the allowance is sent only while the token bucket allows repair. A witness without a vote is exempt, and so is any witness while
fewer than a majority of the others are current and answering: the refill needs a commit, so a commit must not wait for it.

**Measured.** The same case uses 6.1%.

**Cost.** Those nodes can need further rounds. Until then the witnesses are not listed as connected, and raise `under_replicated_count`. In that case neither had caught up in the round of its return.

**Considered.** A snapshot instead of the batches only halves the worst case, and leaves a gap in the history. Charging the backlog as reconnections would delay the witness's next handshake.

**Still open.** A backlog that the majority needs is not limited. No round can close before it has been sent, so a slower transmission counts in the same round.
Witnesses that copy from each other would remove it, which has not been tried.

**Tests.** `tests/deterministic/test_ledger_backlog.py`. The expected failure is `tests/known_issues/test_required_backlog.py`.
