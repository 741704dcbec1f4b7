# Restoring the weakened fault tests

Several fault tests had been loosened after they failed. Each change was reviewed by a model that had not written it. All
figures are single runs on a 32-vCPU VM that other jobs kept at a load average of up to 70.

## What was restored

| Change | Now | What it took |
|---|---|---|
| 9ccd07c: the compaction schedule got 230 s and 320 s | 120 s and 170 s | Nothing. The whole schedule took 79 to 127 s. |
| 9a23b40: merge bugs in 1 contribution of 4 | 1 of 16 | The checker draws authors whose identity is unused, and submits more often. A 15 s run confirms 126 to 227 tracers, not 53, so a miss has probability 0.0003, not 0.03. All 8 cases were reported, each 5 to 16 times. |
| da330aa: `expert-bytes` under `float32` only | Under `lowrank` too | With `--count-bytes`, half the traced experts get dense tracers. The server had 59.9 MB with the bug and 1.8 MB without. Making them dense in every check broke the test that steps stay small. |
| d05a623: no count of resumed bytes | Counted over all remaining peers | The reader downloads last: 425 kB before the kill and 631 kB after it, of 1,049 kB. A first version failed in 4 of 12 runs, because a transfer between two other peers outlasted their reads. It now waits for idle peers, and passed 16 of 16. |
| 1c02170: term frequencies "below 3", not equal | Equal to 1e-4 | The restored assertion failed: an update scaled by 1,000 raised the bias term's frequency to 1.17. Scaling outliers to the median still left 7e-4. A one-element tensor now shows each clinic's own count in its clear norm. The scaled update in the test keeps its scalars, which did not exist before. |
| 1c02170: the square-root weights to 1e-3 | 1e-4 | Nothing. |
| f9be46c: six rules of the load harness | Checked again | 16 clinics for 130 s: `cut_off_clinic_serves` and `cut_off_clinic_cannot_save` 11 times, `listens_as_documented` 140, `upload_slots` and `reported_bytes_in_allowance` 335, no violation. That harness writes its own `cluster.json`, so the directed schedules also check the launcher's. |
| d8544d8: the meter bracketed by its neighbours | Not the original rule: `compute_meter_error` excuses the bytes between the outside counts just before and after each reading, which 0.1.0 did not. It is stricter in covering every span of an epoch. | The cause was a cached reading. Both checks ask for a fresh one with `?exact_bytes=true`, so the bracket is one request long. Not repeated at 1,000 clinics. |
| ca6b893: a verdict 3 s after the link returns | 0.1 s | Nothing: it comes after 0.05 s. |
| 297523c: the kill moved from 0 s to 1.5 s | Both | Nothing. At 0 s the test now requires rounds 2 to 5 in the report; it had required only round 5. |
| Served weights read after 60% of the updates | After each, in two of four variants | A read applies pending steps, so the sampled reads remain as variants of their own. |

## What stays, and why

- **e4863cc**, a second training run after a restart. A new process may have an empty disk, and the new work has a newer base, so
  nothing counts twice. Forbidding it would cost the clinic a round. The rule was too wide, though: only a restart within an open
  round now adds 8 contributions.
- **1c02170** dropped two malformed updates, with zero or negative counts. The coordinator cannot see the signs of a masked update,
  by design. Clipping bounds their effect.
- **ca6b893** lets the PyTorch example's test wait for the first export. A 503 while a clinic catches up is documented, and the
  assertions are unchanged.

## The default encoding in the simulation

The oracle took a version's remainder from its own record, so a split or rollback that dropped it looked correct. It now derives the
remainder from the source version. Before the fix of the product, 5 of 10 seeds failed in each variant tried, by 5e-5 to 9e-5 under
`int4` and 1e-3 to 2e-3 under `lowrank`; the tolerance is 2e-6. After it, 90 seeds in four variants passed, with 10,995 contributions
and 2,909 steps as factors, and 435 splits.

Replacing `int4` by `lowrank` in a third of the seeds would have changed existing schedules, so the variants were added instead.
Searching for mutations in all four took 172 s against 50 s, so that search uses one.

## Hourly rounds in the directed schedules

All 37 schedules with short rounds passed at once with hourly ones. The 83 variants took 2,200 s in sum.

- `lose_disks_after_compaction.hourly` failed once, between the token bucket's arrival and the commit that drew history copies
  from it: a retry had no answer 60 s after the coordinators were wiped. The cause was not traced further.
- `lose_disks_after_compaction` once reported 14,596 violations. The harness took a page with only its overlapping record for the
  ledger's end, and the next batch was a 262 kB snapshot. It now needs an empty page, as the API documents. Both variants
  then passed twice.
- Checking P1, P2 and P4 after the schedules for P3 failed in three of the four that were tried. No witness redials within 60 s once
  the allowance is used up, so `peermoe round open` gets 503. Those schedules still check only the bytes.
