# When repair has finished

## The problem

The runbook allows the next disk to be lost once `under_replicated_count` is 0. With one holder of a head wiped, the count read 0, the other
was wiped, and the head was gone. The count was recomputed once a second, and a silent holder counted as intact during its grace period.
Versions behind the head were neither counted nor repaired, so a rollback failed after their two holders had been wiped in turn.

## Options

| Option | Result |
|---|---|
| Compute the count on each read, without grace | Not enough. An idle clinic is probed every 8 s or more, and a machine that loses power closes no connection. The mutation `lease-is-confirmation` is this design, and the simulation rejects it at its first seed. |
| Probe holders continuously | With hourly rounds, five clinics already spend most of their allowance on probes. Any period still leaves a window. |
| Count any byte received after the read began | A byte that was in flight proves nothing about the process. |
| Ask the holders only when the answer would be 0 | Chosen. A request and its response prove that the session which reported the blobs was alive when the read began. |

Status polls must not break the byte allowance, so confirmations draw on a token bucket, and a read that cannot be afforded reports 1. The
dashboard and the launcher poll all the time and decide nothing about disks, so they skip the confirmation.

The ledger's state is scanned only after a holder's state, or the set of lineages and releases, has changed; otherwise only the known deficits are
checked. With 1,200 clinics, 9,600 unmerged contributions and 31 releases, a scan takes 18 ms, or 27 ms with 6 of 120 holders paused, and a check
with no deficit 4 us. The first version also scanned after every new record, and distrusted every holder of a deficient blob: 101 ms per status poll.

## Rollback

Only lineages whose weights had changed were rolled back. Contributions on the others, trained against the reverted shared parts, stayed saved.
Retiring just those was the first idea, but a contribution in flight would be saved a moment later. Every lineage now gets a new version, which
invalidates every earlier base. The aggregator's momentum is tied to the version that it produced, which also covers a step that never commits.
