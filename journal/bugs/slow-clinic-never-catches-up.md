# A slow clinic never catches up

**Found by.** A tester, which is a model.

**Symptom.** With 20 MB experts and back-to-back rounds, a rural clinic neither caught up nor contributed in the 114 rounds after a pause of 33 s.

**Cause.** A clinic keeps the last 16 steps of an expert. Beyond that it downloads the whole expert, and if 16 more merges commit meanwhile, the next
download is whole again. The refresh core shows this with rounds of 0.7 s. It catches up with the tester's 1.65 s, so that run probably had a further cause.

Training also waited for every expert of the round, and the next round cancelled that wait.

**Fix.** While a package downloads, the clinic requests each announced step at once, and keeps it for the expert's next update. Steps and packages have
separate windows, and the next package waits for those steps. The shared parts overtake packages. After one cancelled wait, the clinic trains the
experts that have valid bases. The coordinator lists a live clinic as `behind` after 8 rounds without a current model.

**Cost.** Up to 48 MiB of steps and a second window in memory. In two runs, the clinic was current about 10 s later than before, of 75 and 105 s.

**Failed attempts.** Without the wait between packages, the backlog of steps grew with each one until it exceeded its limit.
Two designs were rejected: rounds that wait for the clinic would stall the fleet for minutes, and a lower priority for packages would starve
them on a link that the steps fill.

**Test.** `tests/serving/test_catching_up.py`, `tests/coordinator/test_lagging_clinics.py`. The tester's case did not reach its round rate on four
shared cores. With 2 MB experts at 0.6 Mbps, the clinic saved 16 contributions in the first 94 s instead of none, and was listed as `behind`.
The old code also caught up in that run, so only the refresh core shows the livelock itself.
That model counts as small, so no steps were kept. With 2.2 MB experts, which keeps them, and 0.9 Mbps, the clinic saved in every 10 s, and was current after 61 s.
