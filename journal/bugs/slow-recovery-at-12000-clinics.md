# A recovery with 12,000 simulated clinics did not finish

**Found by.** A model, in `benchmarks.control_plane`.

**Symptom.** One of three recoveries from a wiped coordinator did not finish in 230 s. An earlier run lost its witnesses and closed no round.

**Cause.** [Later runs](../recovery-time.md#12000-clinics) found handshakes that expired in the accept queue, a quadratic lookup, and too short a timeout in
the benchmark's witnesses. 0.2.0 fixed these, and in one run on an idle machine all clinics reconnected in 71 s.

**Open.** On a third of a core it took 277 s, because handshakes run on the event loop. A fix would be speed work.

**Test.** `tests/transport/test_reconnection_storm.py` and `tests/coordinator/test_history_lookup.py` cover the known causes.
The expected failure is `tests/known_issues/test_large_recovery.py`. It takes 8 minutes on 8 cores, so it runs only with `PEERMOE_SCALE=1`.
In its one run, on a busy machine, not all clinics had reconnected after 230 s. A draft that counted from the first reconnection passed.
