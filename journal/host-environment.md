# Clocks, proxies, telemetry and old dependencies

**A clock that is ahead.** A coordinator started 60 days ahead renewed its certificate, valid from day 59, and no clinic accepted it afterwards.
Renewing a certificate that is not valid yet repairs the coordinator, but not a clinic that renewed meanwhile: it cannot connect to ask. So validity
now starts with the CA's. The issue time, which renewal needs, moved to the serial number's high bits, which is smaller than an extension.
The cost: such a certificate lasts 60 days longer. Revocation is by key, so it is unaffected. A coordinator that is far behind now accepts clinics and could
issue an expired certificate, which a clinic therefore refuses to store.

**Telemetry.** `disable_telemetry_events()` was a wrong guess: onnxruntime's `Privacy.md` says that only `ORT_DISABLE_TELEMETRY`, set before it
loads, prevents the uploader and the device identifier. The test captures packets in a network namespace that routes every address to loopback,
because a mock proxy sees only clients that honour `HTTPS_PROXY`.

**Proxy passwords.** URL parsers end the authority at `#`, `/` or `?`, and quote the start of the password as a bad port. Redacting messages would have
to guess which part was quoted. Nodes split at the last `@` instead, so such passwords work, and the hub client's messages are not printed.

**A cached encoder.** The client asked the hub for the preferred model file, which it had never had, before using the cached one. Taking any cached file
could pick one that another program downloaded, so the network's digest selects it.

**Lower bounds.** 934 tests ran with every direct dependency at its lower bound. msgspec 0.19 fails to decode low-rank updates and 0.20 passes.
safetensors 0.4.0 writes an unreadable file without tensors and 0.4.5 passes. cryptography 43 and 44 load a damaged CA key, and 45.0.2 refuses it.
`make test-lower-bounds` derives the pins from `pyproject.toml`.
The `torch` extra's bound is not tested: that release's build is several GB.
