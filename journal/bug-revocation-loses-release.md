# Revoking all holders lost a release

Found by a tester (a model). After one `revoke` of the two running holders of a released version, the release stayed listed, and the rollback to it failed.

A revocation disconnected the clinic and forgot its pins before repair had copied them. Now a clinic with a copy that no other running inbound clinic has is first excluded: it counts as
absent, its messages are ignored, its contributions are not merged, and it is only a source of repair. Its key is revoked once another clinic has reported each such blob.

The cost is that peers accept this key until then. The exclusion is not in the ledger, so the command must be repeated if the coordinator fails meanwhile. A machine that is stolen or
destroyed must stay revocable, so a clinic that has been silent for 20 s is revoked with its copies, as is any with `--discard-copies`. That loss is reported.

On a cluster, the same steps now end with a successful rollback. Tests: `tests/coordinator/test_last_copies.py`.
