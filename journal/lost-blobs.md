# What has no copy is reported, and blocks nothing

**Problem.** A tester (a model) emptied two to four disks at once, which is beyond the promises, and found three faults.

| Fault | Cause |
|---|---|
| A release was lost, although all ten clinics served it. | Only holders' reports counted as copies. |
| A head without a copy stopped its expert, and every restarted clinic's predictions, without an alarm. | A head could not be lost by definition. |
| A contribution without a copy halved its lineage's later merges. | Nor could an unmerged contribution. |

**Decision.** One predicate, `ReplicaIndex.is_lost`, covers every kind of blob: its holders have reported, and no clinic, live or absent, holds or serves it.

| Option for a lost head | Result |
|---|---|
| An alarm only | Restarted clinics cannot predict until an operator acts, and the rollback reverts every expert. |
| An ordinary rollback of that expert | It must cover all the expert's lineages, and retires their saved contributions. |
| **A rollback record that withdraws nothing** | Chosen. The lost version stays in the retention window, so a copy that returns is a rollback target again. |

A retry of a lost contribution got its receipt without an upload. It now restores the copies first.

**Result** (ten clinics, one run each). The release was restored by a rollback. The lost head was replaced, all clinics predicted, and the expert merged again.
The retried contribution was merged, and the coefficients summed to 2.00 as before.

**Limits.** An absent clinic that has reported a copy keeps a version from being lost until it returns or is revoked. The contributions of a lost head are not merged again.
