# Suspected limits of masks and of the fleet

Models listed these defects, most of them by reading. Each was then reproduced on the product's classes or on the virtual clock, unless it says otherwise. None of the open ones was run on a cluster.
The tests are in `tests/known_issues/`.

## Open: masks

| Defect | Evidence | What a fix needs | Test |
|---|---|---|---|
| The coordinator and one holder can test a guessed update | The holder's blob gives the projection. The 32 sketched values correlate by 0.81 with a right guess's, despite the random factors, and by under 0.5 with a wrong one's. | The holders compute the squared norm among themselves, which takes all three. | `test_masking_limits.py` |
| Modified software can pass the norm check | Within 5,000 choices of masks, four values of 2^31 pass. A buffer of 250,000 passes with a declared norm of 8. | A projection that is chosen after the upload, so one more round trip, and a sketch of the buffers | The same |
| One clinic's noise discards every shared step | One of ten updates causes `invalid_shared_sum`. A private network declares no norms, so it applies the noise. | A sketch for each shared update, or a proof of its range. A second sum without the suspect would reveal its update. | The same |
| Dense updates are not masked | The author offers an API delta's or a `float32` update's clear bytes. | A dense masked format. An API delta that is merged alone stays readable. | The same |
| A coordinator's key cannot be rotated | `rotate-key` refuses it. | A rotation that reaches the standbys | `test_coordinator_key.py` |

## Open: size, age and recovery

| Defect | Evidence | Test |
|---|---|---|
| Busy storage peers cause a retry storm | With 5 ms a callback on three peers, one round of nine clinics has 88 failed uploads. | `test_fleet_recovery.py` |
| A long pause has several allowances | Repeated deltas use 1.9 allowances in 200 s, with an interval of 30 s. | The same |
| A restart of all clinics waits for tokens | Five clinics save their first delta after 193 s. | The same |
| Rebuilding a domain stops the others | With six clinics and 16 releases, a surviving clinic's delta waits 409 s, and under 1 s without the fault. | The same |
| A takeover loses the round's shared step | A clinic masks a round's update once, so the successor gets none. A private round is spent all the same. The test has no private model. | The same |
| Mass revocation | Ten times the clinics and releases take 27 times the calls in one pass. | `test_coordinator_growth.py` |
| Revoked keys | A reconnection takes 1,004 bytes with 10 of them, and 6,948 with 100. | The same |
| Refused deltas | Each adds 310 bytes to the state, until its base expires. | The same |
| A late retry | Its lookup runs on the event loop, and takes 346 SQLite steps with 100 bases and 3,046 with 1,000. | The same |
| One reduction | A request with 320 children allocates 321 sums at once. | `test_blocked_clinic.py` |
| A hung trainer, or a slow SQL query | No later version is served, or no other export is read. | The same |
| The transformer's provisional fit | The exact fit changes the probabilities of the same versions. | `test_provisional_fit.py` |

**No longer shown.** A holder's crash used to start an upload loop. On a cluster, the first crash caused it at 7545deaf, with 16 times a round's usual server bytes. Now 15 crashes caused at most 1.3 times.
[The one domain rule](domain-rule.md) has rewritten that step of a save, but the fix was not traced to a commit.

## Limits that no fix removes

- **A sum of three resembles its largest term.** Of n orthogonal terms, the largest has a cosine of at least 1/sqrt(n) with their sum: 0.58 for three. Larger batches would stop the training of rare experts, and only differential privacy bounds what a sum shows.
- **The transformer's layers and custom models have no two-note rule.** The rule omits the coordinates of one word. Every note changes every coordinate of a dense layer, so there is none to omit.
- **A stolen `ca.key` needs a new network.** Its thief can sign any rotation that its owner can, so each member must get the new authority by another channel, as in an enrolment.
- **A stateful custom fit keeps an erased patient.** Its state is opaque, and it exists to outlive the notes. An erased row looks like one that has aged out of the exports. A trainer with `has_stateless_fit` forgets both.
- **An absent clinic's copy keeps a lost head from being replaced.** Absence looks like loss, and a replacement discards merged work, so it waits for `revoke`. `tests/coordinator/test_lost_blobs.py` requires that.
- **A member can fill a peer's disk unless it has `disk_limit_mb`.** A holder cannot tell a masked contribution from noise. It keeps a reserve for its witness and releases.
- **Behind a proxy, a paused holder is noticed after about 4 s.** The proxy acknowledges every byte, so a paused peer looks like an answer that waits in the proxy's buffer. `test_acknowledgement_of_a_proxy_is_no_delivery` requires that a delay of 2 s is no stall.
  The proxy also owns the queue that upload priorities would order.

## Open without a test

- **Slow predictions at a few of 1,000 clinics.** [They share a core with the round](round-at-scale.md), on machines that lost up to half their time to the hypervisor. Only a timing shows that.
- **The transformer's matcher misplaced [7 of 75 hospitals](transformer-cohorts.md),** which cost 0.6 points. That needs the real notes and encoder. With the tests' random encoder, 12 and 20 clinics with swapped labels did not split at all.
