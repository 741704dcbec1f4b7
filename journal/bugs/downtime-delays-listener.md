# A coordinator's downtime delayed its listener

- **Found by** a tester (a model). After restarts until the bucket was low, and a stop of 150 s, the listener's delay was 231 s.
- **Cause.** `StartDelay` measured an uptime from one process's listener to the next one's start.
- **Fix.** From 20 s on, a process stores its uptime each time that has grown by 5%. The time between starts still identifies a loop, but the delay is 1.5 times the stored uptime, and at least 30 s.
- **Measured.** After a loop with uptimes of 33 to 36 s and a stop of 150 s, the coordinator logged a delay of 53 s. 0.2.1 logged 274 s on the same state.
- **Cost.** About 100 small writes without an fsync in a process's first hour, and 15 in its second. `starts.v1` has two new fields, which 0.2.1 ignores. A downtime after a 0.2.1 process still counts.
- **Test.** `tests/coordinator/test_start_delay.py`.
