# One empty disk required `accept-loss`, although all witnesses answered

**Found by** a tester (a model). A domain with three of five witnesses restarted, and one of its disks was empty or damaged. The message also called two witnesses restarted that were not.

**Cause.** The proof counted the domain's other restarted witnesses as lost. That matters only for a domain with a majority, whose old disks are a known limit anyway.
A witness that is alone in its domain is never confirmed, and the message listed every unconfirmed one.

**Fix.** Only empty disks count as lost, and the message lists only witnesses that share a domain. The cost is that a domain with a majority is no longer noticed if some of its disks are old and the others empty.

**Test.** `test_one_empty_disk_in_a_restarted_domain_needs_no_consent_if_all_answer` and the test after it, in `tests/ledger/test_recovery_proof.py`.
