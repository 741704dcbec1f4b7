# Four credentials outlasted their withdrawal, or were readable

**Found by.** A model that read the journal. Tests then reproduced each.

| Credential | Symptom | Fix | What remains |
|---|---|---|---|
| A password in `sql_url` | `join` wrote the configuration readable by all, and a later `join` widened it again. | It is private, and keeps its mode. | An existing file needs `chmod 600`. |
| An API token that never reached the ledger | A restored clinic imported it, even after its revocation. | The clinic revokes a token that neither the ledger nor its `state` knows. | |
| A `--recover` invitation on a machine that was off | Its `join` took a witness that had moved meanwhile. | It takes none whose name changed after the machine's copy of the ledger, unless it was issued while this process waited. | A machine without a copy has no sequence. Its old invitation has the history of a new one, and refusing both would break `invite` before `coordinator run`. |
| An excluded clinic's key | Peers served it without a time limit while it had a last copy. | They accept only `Store` from it. | It can fill a peer's disk until the revocation. A timeout would give up the last copy. |

**The machine without a copy, considered again.** It could take the sequence from its connected witnesses. But those may be stale or absent at the `join`, and would then void a valid recovery or protect nothing.
Voiding every such `join` at a restart would end a recovery whose coordinator restarts halfway. Neither was built.

**Cause.** Each rule trusted a file or a key that the ledger had not confirmed.

**Cost.** A recovery from an old copy may need another `invite` while its coordinator waits. A restored clinic needs new tokens for those that were created while it was off. A revocation sends each clinic one more message.

**Tests.** `tests/enrolment/test_config_permissions.py`, `test_token_revocations.py` and `test_registrar.py`, `tests/clinic/test_excluded_peers.py`, and `tests/known_issues/test_stale_credentials_without_copy.py`.
