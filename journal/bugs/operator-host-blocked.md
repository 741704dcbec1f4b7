# A restarted coordinator blocked the operator's host on the enrolment port

- **Found by** a tester (a model). After a restart, three `doctor` runs and 35 TCP health checks, `revoke` failed.
- **Cause.** A host was exempt only after an operator's request to the same process.
- **Fix.** Loopback, the listen address and the IP addresses in `enrolment_addresses` are exempt from the start, so `revoke` works on the active coordinator's machine.
- **Cost.** Connections from those hosts have no limit. Another machine that is configured by DNS name is still exempt only from its first operator request.
- **Test.** `test_restarted_coordinator_does_not_block_its_own_host`.
