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

## Pacing, and surplus copies

**Problem.** Two holders that paused for 25 s made repair copy 1,350 released versions, which then kept four copies. Every released version
also kept its third root's copy.

**Pacing.** While both holders of record still have their copies and one is only silent, a source starts one copy a second for each 16 s of the
absence. A 25 s pause of a holder of 200 versions now costs under 30 copies, and a wiped holder still gets all 200 at once (`test_repair_cost.py`).
A longer grace period was the simpler option, but it delays every repair after a real loss and then sends the same burst. A fixed byte rate
would have been too slow for small networks or too fast for large ones.

**Surplus.** An ordinary release rests on a ledger fact that no later record undoes. That is not true of a surplus copy, since a later repair
may choose the same clinic, and a report that crosses the release would make the coordinator name a holder that has deleted its copy. So the
clinic answers `Discard`, and its reports of those pins do not count until then. A released version has 2.07 copies after 20 more rounds with 6
clinics; keeping a third for all retained versions gave 2.63, because rarely trained experts stay in the window.

**A lost third holder of a busy expert.** A run of 12 clinics failed its audit: a wiped clinic stayed on record as the third holder of a checkpoint's remainder.
The collector skipped experts with a merge or a remainder in progress, and a backlog kept this one busy. It now skips only their discards.
