# A network after 1,000 merges

**Question.** A single lineage without a network had shown that steps and packages do not grow. It could not show the ledger, the witnesses or a leak, so `benchmarks.long_life` replaced it.
All runs are single, with 6 clinics on 8 shared cores under a load that moved round times by a factor of 2. [docs/performance.md](../docs/performance.md#a-long-life) has the figures.

Nothing that a round costs grows. Only the ledger's history does: 8 to 16 kB a round at the coordinator, and 2 to 4 kB at a witness. The coordinator's writes vary between 67 and 212 kB a round
with the synthetic model, without a trend after round 100; they were highest in the windows with the slowest rounds.

A run with 64 experts of 64 KiB, all trained by every clinic, waited for the byte allowance from its second round on. It was replaced by one with 8 experts of 512 KiB.

## Rollbacks

A rollback required two holders of every restored version, also of untrained experts, which every clinic computes from the seed. Two options: hold the package of about 100 bytes that stands for the seed, or hold nothing.
The first keeps the ledger's rule, but needs a request for a blob that no store has, and does not exist under dense encodings. So such a record has no holders, and a version without holders counts as seeded.
The first rollback of `neural` took 6.5 s before, and 0.5 s after.

## A directory of 8,760 exports

| Change | CPU, s |
|---|---|
| An idle poll: three listings, with a path and two patterns for each file | 0.18 to 0.3, every second |
| One listing, compared with the previous one | 0.07 |
| An interval of 100 times that cost | 0.07, every 7 s |
| A new file: before; without hashing runs in files that are shorter than a run | 6.1; 1.4 |

`inotify` would need no listing, but does not see other machines' writes to a share. A directory with symbolic links still takes the slow listing every second, because a target's mount can vanish unseen.

## A fold's error in 0.4.0

The snapshot has no remainder, so a fold is the one step that drops an error: that of `int8` for a single merge, about 0.6% of its norm, and that of `int16` for several. Once folded
coordinates exceed 0.3 bytes a weight, they become dense values with the fewest bits, from 8 to 16, that lose at most 2.5% of what is being added. After 160 folds, the weights are within 2% of the sum of all contributions
(`tests/blobs/test_package.py`).
