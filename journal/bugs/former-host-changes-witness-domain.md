# A moved witness's former host changed its domain

**Found by** a tester (a model). The former host booted with its revoked witness key. Later, the new host's domain returned with old disks, and an epoch started without a confirmed save.

**Cause.** The last clinic to join with a witness's name was its host, whatever its key. Two restored witnesses of one domain then counted as two.

**Fix.** A `Hello` states the witness's key, and a revoked key cannot change the host. Requiring an enrolled key would miss a new host whose claim another coordinator still holds.

**Test.** `tests/deterministic/test_moved_witness.py`.
