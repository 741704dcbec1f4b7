# After a witness's clinic had left, one domain's old disks lost records

**Found by** a model that tested the rule that a commit spans two domains. A clinic ran `leave`, and its witness kept voting. One domain then committed alone, and was restored from a snapshot. The ledger kept 72 of 77 records, without an alarm.

**Cause.** The revocation deleted the witness's host, so the witness counted as a domain of its own, or was omitted from the domains.

**Fix.** For quorums, a witness keeps its revoked host's domain until another host joins with it. The record's rule for additions is unchanged, because stored records have passed it, but the coordinator also counts those witnesses when it chooses one. A second tester found that gap. A snapshot of an earlier release does not know the domains of hosts that were revoked before it.

**Cost.** With three witnesses in one domain and one in each of two others, the rule of two domains stays on after one of those two is revoked. Until its replacement, the other one's failure stops the ledger.

**Tests.** `test_witness_stays_in_its_domain_after_its_host_is_revoked` and the next one in `tests/ledger/test_recovery_proof.py`.
