# Reads at a cut-off clinic stalled every round

**Found by.** A tester, which is a model.

**Symptom.** Five reads a second at a clinic without peer links made each round last until its deadline, 30 s. Most reads timed out.

**Cause.** Each read reset the download's failure count, so the clinic never refused a read and never withdrew.

**Fix.** A read resets the count only after it has reached its limit, and while no other read waits. The withdrawal is sent once in a round.

**Test.** `tests/serving/test_refresh.py`. The reproduction passes on a cluster.
