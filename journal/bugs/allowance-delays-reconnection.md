# The byte allowance kept clinics disconnected

Fixed in part. **Found by** a tester (a model), with hourly rounds. A few orderly coordinator restarts, an outage of eleven minutes or restarts of a standby
made clinics refuse to dial for tens of minutes. Restarts also locked out the witness of a clinic that had left.

| Cause | Fix |
|---|---|
| Failed dials counted against the limit for handshakes, an unanswered one as 800 bytes. | They have their own limit, which only slows them to the probes' byte rate. |
| Only a new session had its connections covered, so those to a restarted standby and of a revoked clinic's witness never were. | `ReportReconnects` |
| An uncovered session was charged every later frame. | Only the Hello and the Welcome count. |
| A restart loaded the shared parts again, and inherited estimates and idle probes as optional traffic. | A cache on disk; overestimates are committed away; the idle time is inherited too. |
| Requests could use all optional bytes. | They leave those of up to six restarts. |

**Measured**, one run each on 5 or 7 clinics: a save 3 s after the outage; a takeover at once after a standby's outage of ten minutes or its eight restarts;
ten coordinator restarts without load, and four after a flood of contributions.

**Cost.** That flood saves about 180 contributions in a round.

**Failed attempts.** Slower probes freed little, because the reserve for SYN packets overlaps theirs. Withholding half of the optional bytes in every epoch
left nothing for requests or the history after a recovery, and so did counting history copies as requests.

## A restart loop that has ended

**Cause.** A coordinator that was killed every few seconds accepted every clinic each time, so two minutes of that spent the hour's reconnections.

**Fix.** Once the bucket may not cover another restart, a coordinator whose last two processes each ran for under 20 s opens its listener only after 1.5 times
that uptime. The loop then costs only refused SYN packets, and the last reconnection is left for the process that survives. Clinics forward the bucket's state to standbys.

**Measured** on 5 clinics with hourly rounds and 24 kills, each 3 s after a start. Before, the clinics then had to wait 837 to 1,596 s. Now all were connected after 8 s.

**Cost.** Such a start takes up to 30 s longer. With 20 MB experts the bucket covers thousands of restarts, so it does not occur.

**Failed attempt.** Twice the uptime delayed takeovers that the bucket still covered.

## Still open: restarts that each complete

No fix can keep both promises. On 7 clinics with the built-in model and a standby, a takeover was measured at 181 kB, of which 60 kB are TLS handshakes and 108 kB
the holders' reports. The allowance of 5.9 MB is 32 of those with no round at all. After a flood of contributions, five takeovers connected at once, and after the sixth
the clinics had to wait 3,657 s. A clinic that restarts after the fourth already waits that long. A loop that loses the coordinator's disk, or whose crash follows from serving, also completes its restarts.

| Considered | Why it was not built |
|---|---|
| Use the other reserves, which were 3.1 MB then | They are for the next round, the hour's probes and one lost disk, all of which may still come. |
| Credit a waiting clinic with the probes that it does not send | The calculated wait is still 26 minutes, and a clinic that reconnects would spend those bytes twice. |
| Open the next round early | A crash loop would then set the rate of rounds, and the bytes of an hour would have no bound. |

**Tests.** `tests/deterministic/test_allowance_liveness.py` and `test_failed_attempts_of_an_outage_do_not_delay_the_next_handshake`. The expected failure is in `tests/known_issues/test_allowance_overruns.py`.
