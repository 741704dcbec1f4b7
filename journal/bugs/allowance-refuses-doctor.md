# The byte allowance refuses `doctor` and a remote `revoke` (partly open)

- **Found by** a tester (a model), as a regression of [the limit on the enrolment port](doctor-exceeds-allowance.md).
- **Symptom.** With the built-in model on three clinics, a healthy clinic's third `doctor` run exited with 1, although a third of the allowance was unused. A run costs 25 kB.
- **Cause.** Between rounds, the limit withheld the next shared aggregation's 1 MB while the last one's were still deducted, although the next opening returns those. Separately, operators' hosts were compared as text, so a DNS name never matched.
- **Fix.** The names in `enrolment_addresses` are resolved before any host is blocked.
- **Cost.** A hung resolver delays a block by 2 s.
- **Failed attempts.** Withholding only the part of the aggregation that the next opening does not return left the third run refused on real processes. Also letting a restart share that amount admitted only a part of that run. Both were undone.
- **Still open.** The third run can be refused, and so is the first one once a restart no longer fits. Every run needs handshakes, so no limit of 10% admits them all. A machine outside `enrolment_addresses` cannot be told from any other host before its handshake.
- **Rejected.** Repeating a stored result would pass a port that has since been blocked. Asking through a running clinic's session would close that session at a 0.2.1 coordinator, and cannot serve a stopped clinic.
- **Tests.** `tests/enrolment/test_operator_requests.py`. The expected failures are in `tests/known_issues/test_enrolment_refusals.py`.
