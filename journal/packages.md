# Packages, and merges in factor space

**Problem.** Updates were small, but a version was 20 MB of dense weights and 10 MB of remainder. Roots multiplied out every contribution,
and each move, return or rollback downloaded whole experts. A preliminary study proposed fixed ranks of 4 and 2, a rank-32 snapshot and a
rank-32 remainder. The first two need per-model and per-expert tables, which an existing network's genesis lacks, and the third discards saved work.

Times are CPU milliseconds of one core of a busy AMD EPYC VM, for 20 MB experts. Accuracies are single simulator runs on seed 103 unless stated.

## Each change's gain

| Change | Before | After |
|---|---|---|
| A merge of 30 contributions of rank 4 + 2, with weights and digest (three alternating runs; initial weights in memory) | 109 to 128 ms | 39 to 60 |
| The same with 125 | 212 to 270 | 66 to 103 |
| Its allocations, plus the parent and its remainder | 77 + 30 MB | 43 + under 1, of which 20 are never touched |
| Starting the iteration from the short factors, in place of a second pass (125 contributions) | 45 ms; 92.9% of the squared norm | 28 ms; 92.7%, of at most 93.2 |
| Adding one run of dense blocks in place (125 contributions) | 39 ms | 15 |
| Generating the initial weights straight into the file (version 0, with its hash) | 14 to 18 ms | 10 |
| Factorising a delta of 192 notes from its long factor's Gram matrix | 60 to 67 ms | 16 to 20 |
| Skipping ranks that the weakest direction found rules out (a full-rank delta) | 612 ms | 57 |
| Ranks from the spectrum (`second/wordings`, 3 MB): update, step | 19.8, 33.2 KB | 15.8, 16.4 |
| Factors for the five-label output layer, with its size threshold lowered to suit 3 MB | 15.8, 16.4 KB | 12.0, 12.5 |
| Keeping dropped directions out of the lead (`first/conflict`, 3 MB): step, package, accuracy | 17.1 KB, 137 KB, 72.6 | 13.2, 107, 72.5 |

With 125 contributions, the three products take 9 ms at 65 GFLOP/s, two unpackings about 5, the weights' product 10 and the hash 6. The rest is
0.12 ms of Python for each contribution, and page faults. Appending a step takes 2 to 6 ms, or 20 to 56 with a snapshot, and 36 to 42 for a dense step.
Weights are one product for the snapshot and one for all steps, so a parent's weights would save little and are not used.

## Ranks

One rule on the spectrum replaces the tables. At 20 MB under conflict it gives the hidden layer a mean rank of 2.6 and the output layer 0.9: 32 KB an
update and 34 KB a step, against the study's 38 and 47. A flat spectrum, like that of BANKING77's linear layer, keeps about 15. A limit on the dropped total
alone would drop one of 16 equal directions, so each direction has a limit too.

| Accuracy | `float32` | `lowrank` |
|---|---|---|
| `first/conflict`, 50 clinics, 20 rounds: 20 MB; 3 MB | 72.7; 72.0 | 72.8; 72.5 |
| `second/wordings`, 3 MB, seeds 103 to 105 | 59.8, 69.4, 70.4 | 60.2, 70.0, 71.5 |
| BANKING77, 100 clinics, 40 rounds, 2 MB; with `reveal_single_note_terms` | 90.8; 91.7 | 90.5; 91.6 |
| PyTorch with Adam, five seeds | 67.2 | 67.3 |
| 300 rounds with arriving notes: `second/wordings`, 20 clinics, 3 MB; BANKING77, 6 clinics, 2 MB | 46.6; 92.4 | 47.4; 92.1 |

The triage runs at 3 MB use the lowered size threshold. Dropping 2% in place of 10% from both contributions and steps scored 91.74 against 91.63 on BANKING77.
Dropping 3% in place of 10% from contributions, or 30% from steps, moved BANKING77 by under 0.05 (50 clinics, 20 rounds). Snapshots within 3% in place of 10% scored 90.45 against 90.49.
Wrong guess: a fall from 63.5 to 60.2 on `wordings` looked like the output layer's rank of 1. `float32` had fallen as far, with the model's changes of the same day.
BANKING77 missed the target of 92 under every encoding: before these changes, `lowrank` scored 91.7 on the same run. Its mean update, step and package had
47, 49 and 440 KB with 100 clinics, and 49, 50 and 446 KB over 300 rounds. With the later [personal layer](two-note-rule.md#recovering-banking77), 100 clinics,
20 rounds and 1.2 MB, `float32` scores 92.95 and `lowrank` 92.44; their exports score 90.33 and 90.28.

| Round, with arriving notes | 50 | 100 | 200 | 300 |
|---|---|---|---|---|
| `wordings`: the hidden layer's snapshot rank, mean / largest | 5 / 47 | 5 / 55 | 6 / 60 | 7 / 62 |
| Its package in KB, mean / largest | 88 / 179 | 94 / 283 | 98 / 200 | 104 / 294 |
| BANKING77: snapshot rank | 4 / 42 | 5 / 49 | 5 / 55 | 6 / 62 |
| Its package | 447 / 569 | 440 / 474 | 444 / 483 | 446 / 518 |

## Full-rank models

64 experts in 150 s at 25 Mbps leave 7.3 MB each. An 8-bit snapshot (5.2 MB) and one 4-bit step (2.7 MB) exceed that, so every dense step takes a snapshot.
A step below half a quantisation step then vanishes, and a low-rank lead could not bring it back. The lead of a dense merge is therefore dense.

## The tail

Mean bits a weight of the hidden layer's tails in a 6-clinic pilot with 3 MB experts, while its notes grow fourfold over 80 rounds:

| Encoding | Round 30 | Round 80 |
|---|---|---|
| `int16` | 16.25 | 16.25 |
| A step of 1/512 of the sum's root mean square, with a bit count for every 65,536 values | 10.9 | 12.9 |
| And 32, 64 or 96 directions stored apart | 3.9, 2.1, 1.7 | 7.1, 5.2, 4.6 |
| 64 directions, and a bit count for every 64 values, which is 0.3 bits above the entropy | 1.7 | 3.7 |

The coarser step loses 0.06% of a sum's norm, where `int16` lost 0.01%. The directions raise a deferred remainder's time from about 150 to 230 ms. An
expert that all clinics train still takes 15 bits, and the others approach that as their notes span the embedding space. A holder with a third of 40 versions of 64 experts stays
under 5 GB only up to about 9 bits (calculated). Beyond that, old checkpoints would have to give up their tails.

A tail as the exact list of its terms grows by about 34 KB a round and passes `int16` after 300 rounds (calculated). A full rotation
would give 2.0 bits in place of 3.5, for about three times the CPU time (calculated). Zstandard's output depends on its release, so roots could disagree.

## Sparse updates

The comparison with the first working version showed that the built-in model at 20 MB had gained nothing: its table of 5 x 1,000,000 has no low-rank form,
so each update took 2.7 MB. A blob of indices and exact values at first changed nothing, because the prior's decay of the initial noise made every delta dense.
Weights within that noise (0.00024) no longer decay. With 5 clinics, a round's peer traffic fell from 354 to 4.4 MB, and the accuracy of the first three rounds
stayed at 50.0, 50.7 and 55.4%. Its versions are still dense files, so passes over 20 MB remain its bottleneck, and a catch-up downloads them whole.
A reviewer found that one dense step's rounding error keeps a lineage's later steps dense (198 of 198 merges), so upgraded networks gain only on their uploads. That is open.
Compressing the `int4` bytes instead was rejected, because zlib's output depends on its build, and roots must agree on a step's digest.

## Reproducibility

Gram-Schmidt with `cumsum` would take about 12 ms an iteration at a snapshot's ranks (calculated). Cholesky QR replaces it: its products round both operands to about 20 bits and are exact in
float64. Deltas of 1e-18 first overflowed it, because their Gram matrix was rounded to zero at float32's smallest exponent.

## Left

A dense API contribution adds float32 values to every later package, since no lossy snapshot may touch it. A full-rank trainer's contribution
that 0.1.0 saved and did not merge cannot be told from one. A root still builds the whole weights file only to hash it; hashing tile by tile would save its page faults.
