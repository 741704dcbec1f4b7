# Repair waited for minutes after the peer links returned

**Found by** a tester, which is a model.

**Symptom.** After a partition of 270 s, a lost disk was repaired only 240 s after its end.

**Cause.** The back-off of up to 512 s was reset when a clinic became live, but not when a peer link returned.

**Fix.** It is also reset when a clinic reports fewer unreachable peers. The same run then needed 9 s. A first design had the source probe its targets and retry by itself; it was dropped because clinics already redial and report.

**Cost.** More repeats on flapping links, which [the allowance bounds](repair-repeats-exceed-allowance.md).

**Test.** `tests/coordinator/test_unreachable_holders.py`
