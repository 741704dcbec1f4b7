# A restored coordinator refuses a former witness host (open)

**Found by** a tester (a model), in 2 of 2 directed runs and twice in a soak.

**How it shows.** witness-3 was moved away from clinic F. Later the coordinator loses its `state` and needs a lost
witness-1. F's `join` with a `--recover` token failed with the false reason `F hosts witness-3`.

**Cause.** Without a running ledger, `_check_former_witness` requires the key among the known revoked keys, and a
restored coordinator knows none.

**Done.** The refusal says that the revocation cannot be checked. It and the runbook name the remedy: delete
`witness.crt` and `witness.key` on F.

**Not done.** Accepting F if witness-3 is connected with another key was rejected on reading, and not run. Without the
ledger, the connected key may be the revoked one, and `join` would then overwrite the only valid key of witness-3.

**Test.** `tests/known_issues/test_former_witness_host.py`, which also requires the remedy to work.
