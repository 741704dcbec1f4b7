# After a witness's clinic had left, one domain's old disks lost records

**Found by** a model that tested the rule that a commit spans two domains. A clinic ran `leave`, and its witness kept voting. One domain then committed alone, and was restored from a snapshot. The ledger kept 72 of 77 records, without an alarm.

**Cause.** The revocation deleted the witness's host, so the witness counted as a domain of its own, or was omitted from the domains.

**Fix.** For quorums, a witness keeps its revoked host's domain until another host joins with it. The rule for additions is unchanged, because stored records have passed it. A snapshot of an earlier release does not know the domains of hosts that were revoked before it.

**Test.** `test_witness_stays_in_its_domain_after_its_host_is_revoked` in `tests/ledger/test_recovery_proof.py`.
