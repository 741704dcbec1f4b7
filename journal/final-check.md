# The final check

**Problem.** The code, its tests and the history checker were tuned against each other, on the same few schedules. This
check lists the promises again from the design and the docs, before reading `src/`, and tests the last commit against them
on a new schedule.

## Promises and evidence

"check" names rules of `peermoe check`, "audit" is `peermoe audit`, and "extra" names rules of
`benchmarks/faults/final_rules.py`, which were added for what those two miss.

| | Promise | Decided from the outside by |
|---|---|---|
| 1 | "Saved" means two holders other than the author, and a ledger record | check `too_few_holders`, `receipt_not_in_ledger`, `not_held`; audit |
| 2 | A saved contribution survives any one node, and is merged exactly once | check `never_merged`, `merged_twice`, `tracer_count` |
| 3 | Only a revocation or a rollback retires a contribution | check `never_merged`; extra `nothing_is_retired` |
| 4 | A retry gets the same receipt; another digest is refused; a 409 or 422 is never saved | check `receipt_differs`, `accepted_conflict`, `refused_but_saved` |
| 5 | Repair restores two holders of each head and unmerged contribution | check `not_repaired`; audit |
| 6 | One lost disk does not lose a head's remainder | extra `remainder_survives` |
| 7 | An outbound-only clinic is never a holder and opens no peer port; APIs listen on loopback only | extra `holders_are_inbound`, `listens_as_documented` |
| 8 | No client sees a version decrease, also after a restart, a move, or with `min_version` | check `went_backwards`, `below_floor`, `below_min_version` |
| 9 | Version numbers are unique and rise; coefficients are at most 1 | check `version_not_rising`, `coefficient_range` |
| 10 | A version is its parent plus coefficient x delta, within the encoding's bound | check `tracer_count`, for traced experts |
| 11 | Server bytes stay under 10% in each round, and the meter is honest | check `allowance_exceeded`, `meter_disagrees`; extra `reported_bytes_in_allowance` |
| 12 | Without peers a save waits or is refused, and never goes through the server | extra `cut_off_clinic_cannot_save`; check `expert_bytes_on_server` (only for experts of a few MB) |
| 13 | Unknown, forked and stale bases and non-finite deltas are refused | check `accepted_fork`, `invalid_base`, `stale_base`, `accepted_invalid_delta` |
| 14 | A lineage is one chain, and only committed weights are served | check `fork`, `uncommitted_version`, `wrong_weights`; audit |
| 15 | Members receive their merges, on every lineage | check `merge_not_delivered` (traced experts); extra `every_lineage_is_served` |
| 16 | A record that was shown never changes, even if the coordinator and a witness lose their disks | check `rewritten`, `truncated`; audit (hash chain, snapshots) |
| 17 | Each start of the coordinator has a higher epoch | extra `epochs_rise` |
| 18 | Rounds end | check `round_never_closed` |
| 19 | A clinic that is cut off keeps serving | extra `cut_off_clinic_serves` |
| 20 | At most 64 upload slots | extra `upload_slots` (the clinics' own word) |
| 21 | The API needs the token, and gives only documented answers | extra `wrong_token_is_refused`; check `undocumented_status` |
| 22 | No note text in a log | extra `no_text_in_log` (prediction requests only) |
| 23 | No node exits by itself or logs a traceback; all end with the launcher | extra `listens_as_documented`, `traceback`, `restarted_node_ends_with_launcher` |

These cannot be decided from this run's client history, and rest on the tests: that a holder really called fsync; takeover
by a standby; full, hung and corrupt disks; forged steps; revocation and rollback; the contents of frames, and mutual TLS; the
limits on deferral and background refresh, which faults suspend; and bit-reproducibility on other processors.

## Schedule

`python -m benchmarks.faults.final --output DIRECTORY` (root, seed 70713) trains the default model on the `conflict`
scenario, so cohorts split and move during the faults. The earlier 1,000-clinic run used synthetic deltas, and aimed only
at holders. Here 5% of the clinics are paused throughout, and for 250 s two series of faults run at once, each on nodes
that have the role at that moment:

- Seven disk losses, each after the last one's repair: a wipe and an old disk for a contribution's holder, a head's holder
  and a witness, and a wipe of an author. The coordinator gets an old disk together with the witness's wipe, and is wiped
  together with the holder's old disk.
- About every 8 s, a kill, pause or partition: of both holders of a blob, of up to three witnesses, of eight authors, or of
  the coordinator.

It was rehearsed twice at 60 clinics, with no violation of a promise. The first rehearsal completed only five disk losses in
its 110 s, partly because the second series killed a node that was being repaired. That node is now left alone until its
repair ends. The schedule did not change after the second rehearsal.

## Replaced tests

| Replacement | As strict? |
|---|---|
| The weight check uses the encoded deltas | Yes: its limits fell from 0.35 to 0.2 and from 0.02 to 0.01. It now trusts the product's codec, which the codec's own tests and `peermoe check` cover. |
| Sockets, not a log line, prove a reconnection | Stricter: every old connection must be gone, and the assertions are the same. |
| The tracer cluster has no `test.csv` | Yes: no assertion changed, and the readers must now really download. |
| The resumed download is read by a clinic other than the author | Yes: the same three assertions, on a transfer that now always happens. |
| The simulation adds six schedules of rollbacks | Yes for the promises: seeds 0 to 19 and their assertion remain. The coverage assertion is weaker in one respect, since a rollback need no longer occur among other faults. |

`python -m benchmarks.faults.bugs` on bdc6ab3 reported all six injected cases, and nothing in the run without a bug.

## Result

**No violation**, in one run on a clean export of commit 0e87830, whose `src` tree is
`0ec510dcc086ff039bb17212eeb189505af756b6`. It had 1,000 clinic processes and took 6 min 48 s (measured on a 32-vCPU AMD EPYC
VM with 128 GiB, while test suites ran on the same cores).

| Promises | Evidence |
|---|---|
| Faults | All 7 disk losses of clinics, each repaired, and 2 of the coordinator. Counted by node: 32 kills, 47 partitions and 12 pauses, and 586 pauses by the launcher. 67 splits and 508 move records. |
| 1 to 5 | 165,548 contributions merged once; 512,639 holdings confirmed on peers, and 16,063 released before their probe ended. 836 new receipts, 361 repeats, 297 conflicts refused. |
| 6, 7 | 984 `holders_changed` without a lost remainder; 170,117 records with inbound holders only; the listeners of 1,001 nodes |
| 8 to 10 | 17,141 served versions compared with an earlier one. 723 tracers confirmed once in served weights; 139 could not be isolated from training. |
| 11, 12 | At most 61 MB in a round, of 839 MB allowed; 1,189 MB from outside against 1,175 MB by the meter. None of 44 submissions to cut-off clinics was confirmed: 40 were still waiting after 3 s, and 4 got 409. `expert_bytes_on_server` was decidable in 3 of the 5 epochs. |
| 13 | 92 forked, 82 unknown and 6 stale bases and 73 invalid deltas refused |
| 14, 16, 17 | 380,665 records reread unchanged, over 5 epochs. The audit verified 184,197 records, 14 snapshots and 514 holdings; 14 more were on a clinic that was paused. |
| 15, 18 | 63 authors and 128 lineages served their merges. 28 rounds closed under the checker, 16 of them while the targeted faults ran. |
| 19 to 23 | 43 reads from cut-off clinics; a peak of exactly 64 upload slots; 951 wrong tokens refused; 1,001 logs without the planted text or a traceback; 41 restarted processes ended with the launcher |

The extra ledger rules had a defect: their last read ended early, at round 21, so they saw only part of the ledger, and
`every_lineage_is_served` used the merges up to there. The counts for promises 6 and 7 come from applying the same rules
afterwards to all 171,803 records of the recorded history. `whole_ledger_is_read` was added after the run, which was not repeated.

**Faults cost more time than they need to.** Round 10 overlapped a short partition and a pause of the coordinator. It
deferred 95 lineages, 46 of them for head holders that it took to be unreachable, and included 7.4% of the contributions.
Later rounds merged them all. The three rounds around restarts of the coordinator in the first two minutes took 29 to 38 s,
against 5 to 6 s after the faults.

## What the docs' commands and caveats showed

The commands of the API, command line, data, deployment, runbook and monitoring pages ran from a fresh clone and
`pip install .`, without systemd and on loopback addresses; those of the PyTorch page ran with 6 clinics. `--recover` and
expired certificates were not tried.

| Finding | Outcome |
|---|---|
| **P3 was violated.** Clients that polled `min_version` between rounds used 70% of the allowance, and the next round added its own bytes: 10.7% with the PyTorch example on 6 clinics. The built-in model reached only 9.3%. | Fixed in 0e87830, where the same reproduction gives 3.7%. |
| The same polling made every clinic refuse contributions until the next round. | Fixed: a clinic limits its queries for a version that does not exist. |
| `status` showed the bytes since the start beside the allowance of one round, without saying so. | Fixed. |
| The runbook called restoring an old state directory harmless. On several clinics at once it is outside the fault model. | Corrected. |
| The coordinator can test a guessed word against a clinic's hashed term counts. | Still so by default; the README and `docs/privacy.md` state it. |
