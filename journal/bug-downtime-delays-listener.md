# A coordinator's downtime delays its listener (open)

- **Found by** a tester (a model). After restarts until the bucket was low, and a stop of 150 s, the listener's delay was 231 s.
- **Cause.** `StartDelay` measures an uptime from one process's listener to the next one's start.
- **Why it is open.** A fix needs a stored time of the last activity, and was not attempted for lack of time. The delay of at most 15% of a period replaces a lockout of a whole one, so it stays.
- **Test.** `tests/known_issues/test_start_delay.py`.
