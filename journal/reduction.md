# Tree or stripes for a hot expert

**Problem.** 700 contributions make 29 partial sums of 10 MB. One root would need 2.3 s to receive them (calculated).

**Options.** A tree whose fan-in keeps each level within 0.5 s, or stripes: up to 12 peers each sum one range of all 29,
and the root receives 10 MB in all. On paper stripes take 0.3 s against 0.8 s.

Measured on a dedicated 32-vCPU VM, 700 clinics, 5% paused, median round time p99 of three runs each:

| Size | Tree | Striped |
|---|---|---|
| 1 MB at link scale 0.05 | 6.28, 6.20, 6.37 s | 6.25, 6.93, 6.55 s |
| 20 MB, without round 1 (bound by page faults on one machine) | 8.3, 9.4, 11.6 s | 7.7, 10.5, 13.1 s |

The guess on paper was wrong. Stripes need 348 transfers instead of 34, and we suspect that their handshakes and their
greater exposure to pauses eat the gain; we did not isolate it. The tree is the default, and `reduction = "striped"` stays.

## Pauses during a merge

With the default model at 1,000 clinics, a paused reducer or root added 2 to 3 s to about 40% of the rounds. A partial sum
of up to 128 KB is now also requested from the group's other holder after 0.3 s. From 100 clinics on, a third root runs as
well. That also leaves a third copy of the head: in a fault run, the hottest lineage had merged nothing for five rounds
because one holder was wiped while the other was paused.

## Stripes after all

The suspicion about handshakes seems to have been right. With handshakes at a third of their cost (round-tail.md), stripes merged
the 700 contributions in 0.7 s in nine rounds of ten, and the tree in 0.9 to 1.0 s (one run each, shared machine). The default is
now `auto`: stripes where a cohort has more than four times the fan-in in groups, and the tree for the rest.

At 20 MB on 50 machines, the striped merge of 670 contributions took 4.3 to 4.9 s (rounds 3 to 6), and a hospital peaked at
1.19 GB. We blamed the stripes and limited `auto` to partial sums of 2 MiB. For the time that was wrong: on other machines the tree
took 3.9 to 6.7 s, presumably for lack of CPU on their hosts. The peak was 1.06 GB. Neither run shows a gain for stripes at
that size, so the limit stays.

The dedicated machine then failed to confirm the gain at 1 MB (timings.md): on three new seeds the tree's median was 0.13 s lower in
each pair, inside the range of the repeats, and its worst round was shorter. `auto` was chosen on one run, which was too little. It
differs from the tree only for cohorts of several hundred clinics with experts under 4 MB. It remains the default because the
final check ran with it; unless further runs favour it, the default should return to `tree`.

Stripes were then removed, with the `reduction` option: no run had shown a gain.

## Low-rank contributions

**Roofline** for one lineage of 128 contributions of 190 KB, on 1 Gbps and one core at 65 GFLOP/s (calculated from measured rates):

| Resource | Work | Time |
|---|---|---|
| Downlink, uplink | 24 MB in, 12 MB forwarded, during the uploads | 0.19 s, 0.10 s |
| Products | 2 x 5 million x 2,048 = 20 GFLOP | 0.32 s |
| Memory | step, remainder, new weights and digests: about 20 passes over 20 MB | 0.13 s |
| Disk | 30 MB and two fsyncs | 0.04 s |
| Round trips | plan and result, with a ledger commit before the plan | 0.10 s |
| A partial sum | encode, send 10 MB, decode, and two round trips | 0.21 s more |

So a seal takes 0.59 s to commit if the products follow it, and 0.27 s if they precede it.

**Designs,** measured from seal to commit on a real cluster: 128 clinics, one 20 MB expert, emulated `reference` links, training times
spread evenly over 0.3 to 1.5 s, rounds 2 to 5 of one run each, on a shared machine with all cores busy.

| Design | Seal to commit | Peer bytes |
|---|---|---|
| Groups of 24 with partial sums, as for dense updates | 0.99 to 1.13 s | 170 MB |
| Upload to the roots; one batched product after the seal | 0.86 to 0.91 s | 47 MB |
| The same, summed in batches during the uploads (the default) | 0.47 to 0.56 s | 47 MB |

Wrong guess: summing during the uploads would gain little, because the last lineage's contributions arrive together. Training times
differ so much between clinics that most arrive long before the slowest. With 384 contributors, in three groups, the default took 0.95 to
1.22 s on the overloaded machine.

The coordinator chooses the batches. Holders could instead accumulate exact integers in any order, but they would need each example count, a
common grid known in advance, and a correction for every clipped term. A batch holds only contributions well inside the clipping
limits, with weights that differ from their coefficients by the merge's common scale. If one is clipped after all, the plan omits its
batch and the root starts again, so the merge rule is unchanged.

**Partial sums before the seal.** On 200 clinics with one core each, the expert that every clinic trains took 1.1 to 1.9 s from seal to
commit, against a median of 0.55 s. One 10 MB partial sum costs about 0.4 s rather than 0.21, presumably through TCP's slow start. Further groups then sent
theirs when 80% of the cohort had saved, and the roots fetched the later contributions as they are. With 200 contributors on the shared machine, the
median of five rounds fell from 0.82 to 0.64 s with log-normal training times (two of the five took 1.0 s), and from 0.83 to 0.74 s with even ones.
A root also takes up to nine partial sums itself, instead of six, which spares a cohort of 1,000 a second level.

At 1,000 clinics that was wrong: the 955 contributions committed 2 to 4.7 s after an early seal, and alone set the round's time. Saves came in
a burst, so 80% was only about 0.4 s before the seal, and a contribution costs a root about 5 ms to fetch and multiply. The roots received 135 to
230 MB a round, of which partial sums and their own group explain 95. Besides the late 20%, they took over every small batch chain, and chains were
keyed by the two actual holders, which hedged uploads vary. Chains now follow the groups, partial sums leave when at most 32 contributions
are missing, and they count in their roots' load.

Not built: finding the step from the factors, and folding them into the dense remainder after the commit. It needs five passes over
88 MB of unpacked codes, about 0.15 s (calculated), which is more than the last batch costs, and it saves no CPU time.

## Roots on one core

On 40 clinics with one core each, a hospital that was also a root saved its own updates after 4 to 6 s instead of 2: early merges starved
its trainer, and every lineage that it trains waited. An update has more stages ahead of it than a merge, so merges now wait for the
root's training, for at most 2 s. Waiting by thread priority was rejected, because applying steps would then have starved the merges.

When a holder was paused, each of its replacements downloaded a 10 MB remainder before it could start, and rounds had 150 to 250 MB more
traffic. The spare now stands in for that round, and the new holder works at the spare's priority. Spares exist in networks of any size,
so a lineage merges while both holders of its head are paused. A merge's inputs stay held until its spare has finished; they used to be
released at the commit, under the spare's reads.

Pausing both holders of a group in the middle of a round first cut its inclusion to 81% (30 clinics): what they held was saved, but no
live peer had it, and repair waits 8 s for a holder to return. The seal now asks those authors to upload again, and waits for them
for at most 2 s plus their upload time.
