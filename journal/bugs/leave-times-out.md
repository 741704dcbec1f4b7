# `leave` failed before the next round, and named the wrong cause

**Found by.** A tester (a model).

**Symptom.** With hourly rounds and one unmerged contribution, `leave` exited with 1 after 600 s, and blamed the replicas.

**Cause.** The command made one request, whose timeout is shorter than the round interval.

**Fix.** It prints the refusal, which now also names the merge, and repeats the request. `POST /v1/leave` still answers 503 after 600 s.

**Cost.** During a pause, or without enough inbound clinics, the command waits until it is interrupted.

**Test.** `tests/cli/test_leave.py`
