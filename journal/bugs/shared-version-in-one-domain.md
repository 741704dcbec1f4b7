# The loss of one domain destroyed the head of the shared parts, and training ended

**Found by.** A tester (a model), on a running cluster.

**Symptom.** During a partition between peers, a shared version committed with both holders in one domain. After its loss no clinic trained, and rebuilt clinics could not predict.

**Cause.** That commit had its own choice of holders, and left their separation to repair. The replacement of lost heads skipped the shared parts, because the coordinator has a copy, but only until it restarts.

**Fix.** The commit uses the same `choose_holders` as saves and merges, and a lost head of the shared parts is replaced like any other.

**Cost.** If the first holder reaches no other domain, the coordinator uploads one more copy.

**Tests.** `tests/coordinator/test_domain_rule.py`, and the mutation `shared-version-in-one-domain`.
