# Repeated `doctor` runs exceeded the byte allowance, and a restart then stopped the network

- **Found by** a tester (a model), with 20 runs at each of 5 clinics in one hourly round.
- **Symptom.** The round used 11.6% of a full exchange, `doctor` blamed a firewall, and no witness connected after a restart of the coordinator.
- **Cause.** The enrolment listener never consulted the bucket. `doctor`'s handshake on the node port counted as its clinic's reconnection, which blocked the host.
- **Fix.** `EnrolmentLimit` admits a few requests for each node and path, and further ones from spare bytes. It blocks a host that keeps being refused, on that port only. `doctor` asks first, and after a refusal sends nothing for a sixth of the round interval, because a refusal costs a handshake too. A handshake without a greeting is metered, but is no reconnection. `doctor` now also fails on `approval_lost`.
- **Cost.** A limited `doctor` reports its four remote checks as not tested, and exits with 1.
- **Still open.** A coordinator without an epoch blocks nobody, because a recovery may need `join`, and an operator's host is never blocked, so that `revoke` works. `doctor` of 0.2.0, of a revoked or never-started clinic, or without a reachable enrolment port does not back off on the node port. A block there is by address, and would stop the host's witness.
- **Tests.** `tests/enrolment/test_request_limit.py`, and `tests/enrolment/test_approval.py`.
