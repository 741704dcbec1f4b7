# Check of 0.5.0 as a user

The tester is a model, and wrote none of the changes that it checked. The clusters were real processes on 8 cores of a busy machine, so no time was judged.

## Findings

| Finding | How it showed | Outcome |
|---|---|---|
| Early groups took the wrong share of a step. | The coefficients of a merge of 56 clinics added up to 2.0 to 2.8, although `peermoe check` passed. An early seal weighs unsaved authors by their announced counts, and the transformer announced its batch size: 21, where it reported 81. | It announces what it reports, and the coordinator scales a custom trainer's counts by the saved authors' median ratio. The sums were then 1.99 to 2.01. |
| Emergencies in everyday words got no acuity. | `found down at the mall` and `not responding` had been urgent. Of 722 probes, four simulated networks lost 4 to 37 urgent answers each. | A listed emergency term counts as a known word. They now lose 0 to 3, all outside the list, which is a [known issue](../docs/known-issues.md). No probe gained a mild acuity, and no more BANKING77 queries passed. |
| `Chin`, `Lung` or `Amy Rash` in a column of names invalidated two rows. | The vocabulary lists those surnames only as clinical words, and words of three letters were ignored. | Among names, a cell that is written as a name is one. A note that is split before one such word is truncated again. |
| An approved transformer answer differed once by rounding. | In the recorded answers, the first note differed and the recorded start of the next did not. Another thread had probably evicted the general expert between two routes, which then ran in separate batches. An injected eviction has that effect. | A prediction keeps one copy. The run on several machines was not repeated. |
| Each model change kept the previous model. | Four `model set` took a transformer clinic from 0.6 to 1.4 GB and from 32 to 57 threads, also in 0.4.0. | Two references are gone, and the frozen cycles are collected: 0.67 GB and 33 threads. |

**Wrong guesses** about the rounding: a thread's first call, concurrent predictions, and the alignment of arrays. None changed a bit.

**Not built:** letting every urgent acuity stand in doubtful text. One network would have answered 60 of 3,080 banking queries instead of 23 (calculated).

## What held

| Check | Result |
|---|---|
| State of 49f2097e for `builtin`, `neural` and `transformer`, with pending deltas, a promotion and an export | Equal labels for 60 notes, equal ledgers, further rounds, `model replace` and the audit. The approved probabilities were equal, and with the transformer's later float16 matrices within 0.0001. |
| 56 traced clinics in three runs. After a batch's seal, an author, holder or root was killed, paused, wiped or revoked, or the coordinator was killed or wiped. | No violation in `check` or `audit`, and each of those batches was in the next merge. Some faults came after the last seal. The holders were seldom slow ones, so the passive holder is barely covered. |
| The deployment guide without systemd, in processes without capabilities, with `--cap-bandwidth` at 1 Mbps up and 2 down | The kernel counted at most 0.97 Mbps of uploads in any 5 s. Downloads stayed below 1 Mbps, so their cap was not reached. Rounds went on, and six model changes left the niceness as it was. |
| `transformer` on five NEISS hospitals, 12 rounds | Approved answers kept their bytes through a restart and a wipe, and the offline export gave the same probabilities. |
| `serve`, and `allow_stale` at a clinic without a coordinator | The same approved answer |
