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
