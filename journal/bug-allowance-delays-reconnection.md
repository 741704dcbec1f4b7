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

**Still open.** A restart costs about 190 kB on 7 clinics, and a takeover 245 kB, so any allowance covers only some. After the flood and four takeovers, a
restarted clinic had to wait up to an hour, although half of the allowance was unused: the other reserves assume their worst case.

**Tests.** `tests/deterministic/test_allowance_liveness.py` and `test_failed_attempts_of_an_outage_do_not_delay_the_next_handshake`. The expected failure is in `tests/known_issues/test_allowance_overruns.py`.
