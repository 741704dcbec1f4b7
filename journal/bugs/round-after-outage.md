# The round after a coordinator outage omitted clinics

**Found by.** A tester, which is a model.

**Symptom.** A round that became due during the coordinator's network outage merged the work of 11 of 20 clinics. In the simulation, an
outage of 12 s gave a round without any.

**Cause.** The round went on after one second without a reconnection, while other clinics still backed off. Those that returned to an open
round counted as late.

**Fix.** Each `Hello` says how much later a clinic with the same outage may dial. After an outage of most clinics, the round waits that long
or until they are back, and none of them is late. Cost: if clinics are really down, that round is delayed by up to two minutes.
Back-to-back rounds do not wait.

**Failed attempts.** Waiting for nine tenths of the clinics merged 17 of 20. Checking the wait only when the round advances missed a fleet
that returned while a commit was pending.

**Test.** `tests/deterministic/test_round_stalls.py`. On a cluster, the round now merges 20 of 20.

## After a restart of all nodes

**Symptom.** After three hours without any node, the first hourly round closed with 4 of 7 authors. A tester (a model) found it.

**Cause.** A new process stated no back-off in its `Hello`. But it waits about a minute for each coordinator address before a handshake, and again after a postponed one.

**Fix.** The `Hello` includes those waits, and the round waits for up to four minutes instead of two. Cost: if a clinic stays down, that round is delayed by that much.

**Test.** `test_round_after_a_long_downtime_of_all_nodes_includes_every_clinic`, which had 1 of 7 authors before. On a cluster, the round now has 7 of 7.
