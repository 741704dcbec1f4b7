# Witnesses of a forked ledger blocked a start

**Found by** a model that read the recovery. Three of five witnesses kept another history. The coordinator waited for them, although they were connected, and offered no `accept-loss`.

**Cause.** A conflict raised its alarm through a record, whose commit needed those witnesses.

**Fix.** An epoch ends if it has a majority only with the witnesses in conflict. The next start names them and offers the consent, or goes on when an absent witness returns.

**Cost.** While such a conflict is unaccepted, a failure that stops the ledger also costs a new epoch.

**Tests.** The last two in `tests/deterministic/test_forked_ledger.py`.
