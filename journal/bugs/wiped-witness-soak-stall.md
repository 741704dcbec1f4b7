# Two soaks did not settle after a witness's host was wiped or restored

- **Found by** a tester (a model). The nodes' logs were not kept.
- **Likely cause.** The soak waits for `under_replicated_count` 0 and five connected witnesses. Both exclude a witness that still copies the ledger's history, which waits for a refill (docs/runbook.md). The soak opened its one extra round before the host had reconnected, and the next was an hour away.
- **Evidence.** On the virtual clock, with 5 clinics and 42 rounds, every clinic was live 500 s after the wipe and only that history was missing. The next round completed it. A real cluster of 7 clinics with an active standby settled within 30 s.
- **No change.**
