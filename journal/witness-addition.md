# Adding witnesses to a running ledger

**Problem.** With five witnesses in three domains, two domains host two each, and a takeover needs four. A tester (a model) killed a third of the nodes, and the standby never
took over. The witnesses were fixed in the genesis record.

**How many.** A recovery must share two witnesses with every majority, because one may have an old disk. The old rule, a majority plus one, is one more than that for an even number.

| Witnesses in three domains | Commit | Recovery | After the loss of a domain |
|---|---|---|---|
| 5, or 7 | 3, or 4 | 4, or 5 | No takeover |
| 6 | 4 | 4 (was 5) | A takeover, but one paused witness stops commits |
| 9 | 5 | 6 | A takeover, and commits survive one pause |

Nine is the default where there are nine hosts, since 5% of the clinics are paused at any time. Seven is worse than six, so the ledger holds a seventh back until an eighth is ready.

| Option | Result |
|---|---|
| One witness at a time, as in etcd | Unsafe here: a majority of 5 and a recovery quorum of 6 share only one witness (calculated). It also has to pass through seven. |
| Joint consensus | Chosen. It adds any number at once. |
| Store the membership in each witness, or in each batch's header | A new stored format, and a stale coordinator still has to choose among the answers. Not built. |
| Let the coordinator guess, and check the guess against the adopted log | Chosen. Safety rests on the check alone, and a wrong guess costs one more recovery. |

My first design recovered with the known witnesses and only then read the newer list. That never starts if the coordinator has just the genesis record and most founders
were in the lost domain, so the guess includes every voter that connects. The lease's majority needed the same.

**Old disks in a whole domain.** Two quorums that each survive the loss of a domain can share only the third, so no quorum rule covers an old domain together with an unreachable one.
But an old domain alone would lose a commit if the recovery took the first quorum to answer. It waited up to 0.5 s for every connected witness, until [a proof](recovery-proof.md) replaced that.

**Checks.** I first added the change to the existing ledger schedules. 2,000 seeds passed, and so did both deliberate bugs (no joint quorums, no check of the guess): an epoch there
rarely lives for the three commits that expose them. Schedules with longer steps and bare quorums find both within 400 seeds. Without the bugs, 2,000 of them passed, with
1,738 additions, 7,399 wrong guesses and 5,164 lost disks.

**Limits.** Witnesses cannot be removed, only moved. Founders that are all in one domain can return with old disks and hide the additions, so status warns of them.
