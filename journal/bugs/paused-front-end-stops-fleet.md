# A paused front-end process cut off all its clinics

**Found by.** A tester, which is a model, before the release.

**Symptom.** With 130 clinics and the only front end paused, no delta was saved for 108 s. The main process renewed its lease, so no standby took over.

**Cause.** Only the end of its pipe showed a front end's failure, and each redial went to the same process.

**Fix.** The main process probes each front end every second. It kills one that has neither sent a message, run nor been runnable for four checks, or that has used 5 s of CPU time without a message. A limit on the elapsed time would kill healthy ones after a pause of the main process, or on an overloaded machine. The remaining processes take the clinics, and a new one starts with the first connection 10 s later.

**Cost.** One message in each direction and one read of `/proc` a second for each front end. A process that ignores `SIGKILL`, in an uninterruptible system call, still holds its clinics.

**Test.** `tests/transport/test_front_end.py` pauses a real front end, and steps the detector through overload and hangs.
