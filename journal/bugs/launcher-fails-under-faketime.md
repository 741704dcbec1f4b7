# `cluster up` could fail under libfaketime

**Found by** a model that ran the reproduction of the clock step, once, on busy cores.

**Symptom.** The launcher ended with `OSError: [Errno 22] Invalid argument` before it started a node.

**Cause.** The fix of [the fork deadlock](fork-inherits-openssl-lock.md) polled with `time.sleep`, which fails under libfaketime
with `FAKETIME_DONT_FAKE_MONOTONIC=1`. The poll only sleeps if a thread is still ending.

**Fix.** The poll calls `sched_yield`.

**Cost.** It spins while a thread's destructors run.

**Test.** `tests/cluster/test_provision.py`
