# An upgrade locked out the witnesses at a shared IP address

**Found by.** A tester, which is a model.

**Symptom.** In the runbook's order, with six clinics at one address, the new coordinator had no ledger after 300 s.

**Cause.** Each refused handshake of a clinic of 0.1.0 used up its address's reconnection allowance. Only a commit resets that count, and a commit
needs the witnesses, whose SYN packets were dropped too.

**Fix.** Handshakes that are refused for the protocol version, a revocation or an expired certificate have a count of their own. It blocks no
address while the coordinator lacks witnesses. On the cluster the coordinator then started in 25 s.

**Cost.** While a coordinator lacks witnesses, only the refused nodes' own back-off limits their bytes.

**Test.** `tests/coordinator/test_refused_nodes.py`. The expired certificate has no test.
