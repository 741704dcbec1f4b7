# The final check

**Problem.** The code, its tests and the history checker were tuned against each other, on the same few schedules. This
check lists the promises again from the requirements and the docs, before reading `src/`, and tests the last commit against them
on a new schedule. It was made three times, by a model that had not written the code: on 6c604dc,
[again](#the-repeat-on-2362713) on 2362713, and [earlier](#the-earlier-check-on-0e87830) on 0e87830.

## Promises and evidence

"check" names rules of `peermoe check`, "audit" is `peermoe audit`, and "extra" names rules of
`benchmarks/faults/final_rules.py`, which were added for what those two miss.

| | Promise | Decided from the outside by |
|---|---|---|
| 1 | "Saved" means two holders other than the author, and a ledger record | check `too_few_holders`, `receipt_not_in_ledger`, `not_held`; audit |
| 2 | A saved contribution survives any one node, and is merged exactly once | check `never_merged`, `merged_twice`, `tracer_count` |
| 3 | Only a revocation or a rollback retires a contribution | check `never_merged`; extra `retirement_has_a_cause` |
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
| 24 | A move happens between rounds, after an empty version on its destination | extra `moves_are_between_rounds`, `move_follows_empty_version` |
| 25 | A rollback republishes retained weights under a higher number, and voids earlier bases | check `rollback_digest`, `version_not_rising`, `invalid_base` |
| 26 | A revoked clinic takes no further part, and its replicas are rebuilt | extra `revoked_clinic_takes_no_part`, `revoked_holder_is_replaced`; audit |
| 27 | A node's port needs TLS 1.3 and a certificate | extra `peer_port_needs_mutual_tls_1_3` (clients without a certificate only) |
| 28 | The coordinator's API neither takes nor serves an expert | extra `coordinator_has_no_expert_endpoint` |
| 29 | A trainer contributes to at most 8 experts a round | extra `at_most_8_experts` (as a running total) |
| 30 | Logs are JSON lines, and `cluster.json` has mode 0600 | extra `log_has_only_json_lines`, `cluster_file_is_private` |
| 31 | An expert that a running clinic uses is at most 8 rounds behind | a separate run, below (the clinics' own word) |

Promises 24 to 31 are new in the second check. These cannot be decided from the client history, and rest on the tests: that a
holder really called fsync; takeover by a standby; full, hung and corrupt disks; forged steps; enrolment and invitations; the
contents of frames; the limit on deferral; the minimum of 5 notes; and bit-reproducibility on other processors.

## Review of the changes since 0e87830

Nothing broke P1 to P4 or could stall for ever. Each finding but the last was reproduced on the class concerned.

| Finding | Outcome |
|---|---|
| A standby that waited for its witnesses accepted a withdrawn `--recover` token, and later revoked the real witness's key in its favour. | Fixed in 6c604dc: the new keys are revoked instead. |
| With that fix, an existing member that uses such a token has its own clinic key revoked. | Open in 6c604dc. It fails safe. |
| Each stripe of a leaf took a leaf slot, and the shared sum expired in the queue: 48 sums instead of 8, and 21.7 s instead of 3.6 s. | Fixed in ddd9fd1: 8 sums. |
| Short chunks overtook a long one for as long as they kept coming: 8.7 s under a load of 8 s. | Bounded in ddd9fd1: 4.5 s. |
| The request for the rest of a partial chunk took an upload slot that nothing released for 5 s. | Fixed in ddd9fd1. |
| The backoff for one coordinator address also delayed the other, by up to 267 s in a simulated outage. | Fixed in ddd9fd1. |
| An old disk could bring back a contribution that was refused after its fsync. The clinic would declare it again, and a move could have made its base valid. | From reading only. It did not occur in 5,000 schedules of submissions and disk losses. |

**The simulation's rule for refusals (4ab3fc8)** is stricter than the one that it replaced, and as strict as P1 to P4
require: a save after a refusal needs a new request and a move, and must still pass the ancestry and identity checks. It
compares the move with the first submission, not the last refused one, so it would miss a false refusal that follows a move.
The API's "never saved" holds for the refused request, not for the delta; the ledger's rule, which judges each
unused identity against the clinic's current lineage, implies that. It happened 14 times in the 28,990 submissions of those
5,000 schedules. `peermoe check` reports any such save, and found none below.

## Schedule

`python -m benchmarks.faults.final {default,striped} --output DIRECTORY` uses seed 20270108; `docs/faults.md` at a601946
lists its faults. New are the crashes at protocol steps, one-way packet loss in the kernel, pauses about as long as stall
detection, the kill of all witnesses and of 12% of the clinics, model rollbacks, and a revocation. The `striped` workload
exists because the default model's blobs travel inline.

It was rehearsed once at 30 clinics and once, striped, at 130, both before the last two fixes. **Two new rules failed in the
first rehearsal, and both were wrong:**

- `contribution_has_5_notes` took `example_count` for a count of notes. A trainer that suspects random labels reports 3% of it,
  as `docs/model.md` says, and one clinic did. The rule was removed.
- `at_most_8_experts` read the report's `contribution_count`, which includes contributions through the API. The ledger had at
  most 8 a round from every trainer, and the rule now reads the ledger.

A second review agreed that both rules had misread their fields. A running total is weaker than a limit per round, so both limits
rest on `tests/model/builtin/test_model.py`, which asserts them for each of 40 selections.

That rehearsal also killed one witness instead of five, because other faults held the rest; such a fault now waits for all of
them. The second took about 50 s a round, so `striped` runs 10 rounds with faults instead of 30. With temporary counters, it
showed 11 striped plans of 62, 5,349 partial chunks and 57 refusals of a hedged holder. Nothing changed after the first full run began.

## Result

**No violation**, in one run of each workload on a clean export of commit 6c604dc, whose `src` tree is
`d42e2aeeb18c5e0f76916e25b5087f011d658253`. They ran at the same time, for 9.5 minutes each.
`docs/faults.md` at becce8a has the main counts, and these are the others:

| Promises | Evidence | `default` | `striped` |
|---|---|---|---|
| Faults | Kills, crashes that reached their protocol step, and the launcher's pauses | 143, 24, 824 | 68, 20, 171 |
| 3, 25 | Retirements with a cause; rollback records | 465; 234 | 33; 9 |
| 4 | New receipts, repeats, conflicts refused | 1,195, 504, 446 | 862, 381, 301 |
| 5 | Holdings that were released before their probe ended, and so undecided | 42,216 | 269 |
| 6, 7 | Repairs without a lost remainder; records with inbound holders only | 547; 302,118 | 162; 5,728 |
| 12 | Submissions to cut-off clinics that waited, were refused, were saved | 29, 2, 0 | 38, 17, 0 |
| 12 | Epochs, of 5, in which `expert_bytes_on_server` was decidable | 3 | 5 |
| 14, 16 | Records and snapshots that the audit verified | 322,544; 26 | 6,106; 8 |
| 15 | Authors and lineages that served their merges | 63; 120 | 62; 8 |
| 19 to 21 | Reads from cut-off clinics; peak upload slots; wrong tokens refused | 31; 64; 947 | 54; 64; 191 |
| 24, 26 | Moves; records after the revocation | 864; 6,821 | 0; 400 |
| 27 | Handshakes refused | 952 | 194 |

`whole_ledger_is_read` passed in both. The reader now continues to the coordinator's sequence, where it used to stop at the
first short page. By the recorded holders, 17 of the 101 merges of `striped` were striped (calculated).

The worst staleness in `default` was 19 rounds, but that includes paused clinics. In a further 22 rounds of 1,000 clinics with
only the 5% pauses and `--report-details`, the 806 clinics that were never paused were at most 8 rounds behind, and the others 18.

Faults still cost time. The round in which 120 clinics were killed and the coordinator was cut off and paused took 46 s and
included 93.4% of the contributions; rounds after the faults took 4 to 8 s. One of the two rollback requests in `striped` got no
answer, and only one rollback is in its ledger.

`python -m benchmarks.faults.bugs` reported all six injected cases, and nothing without a bug. The `old-disk` case also answers
500 to some predictions, because its patch returns a version without registering it. The
[simulation](../docs/simulation.md#results) found no violation, and detected all 12 mutations.

## The repeat, on 2362713

Two source commits followed: 081d864 divides a capped downlink's chunk size among its downloads, and 2362713 makes `auto` use
the tree for partial sums above 2 MiB. A review found no correctness bug. From reading only: a download that waits for a paused
source still counts, and so shrinks the others' chunks. The 2 MiB admit an expert of 4 MB under `int4` and `int8`, but only
2 MB under `float32`. **Neither workload nor the simulation has sums that large**, so that branch was only read.

**No violation**, in one run of each workload on a clean export, with the same schedule, limits and seed.
`git rev-parse 2362713:src` is `9eab3c29fb7cd9ad590fb7174a18c32aee7bb6ee`. They ran at the same time, for 513 s (`default`)
and 557 s (`striped`). `docs/faults.md` at a601946 has the main counts.

| Promises | Evidence | `default` | `striped` |
|---|---|---|---|
| Faults | Kills, crashes that reached their protocol step, and the launcher's pauses | 193, 24, 751 | 68, 19, 171 |
| 3, 25 | Retirements with a cause; rollback records | 4,564; 231 | 297; 15 |
| 4 | New receipts, repeats, conflicts refused | 1,160, 501, 435 | 825, 397, 320 |
| 5 | Holdings that were released before their probe ended, and so undecided | 39,560 | 210 |
| 5 | Holdings that the audit confirmed; on an unreachable clinic, and so unchecked | 12,503; 49 | 60; 0 |
| 12 | Submissions to cut-off clinics that waited, were refused, were saved | 24, 2, 0 | 37, 15, 0 |
| 14, 16 | Records and snapshots that the audit verified | 276,574; 23 | 5,831; 9 |
| 18 | Longest round; lowest inclusion in a round | 32 s; 18% | 116 s; 31% |

The longest `striped` round on 6c604dc took 88 s. One run each, with faults in different rounds, does not compare their speed.

One submission got 503 `disk_full`, although 66 GB were free after the run. Its clinic was paused for 26 s, and the request took
28 s. The probable cause is that the blob store's write timeout of 10 s includes the pause. The refusal is safe to retry, but
its code is misleading; this is open.

The [simulation](../docs/simulation.md#results) was repeated too, without a violation. The injected bugs, the mutations and the
separate run for promise 31 were not repeated.

## The earlier check, on 0e87830

It covered promises 1 to 23, with that commit's `benchmarks/faults/final.py`.

### Schedule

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

### Replaced tests

| Replacement | As strict? |
|---|---|
| The weight check uses the encoded deltas | Yes: its limits fell from 0.35 to 0.2 and from 0.02 to 0.01. It now trusts the product's codec, which the codec's own tests and `peermoe check` cover. |
| Sockets, not a log line, prove a reconnection | Stricter: every old connection must be gone, and the assertions are the same. |
| The tracer cluster has no `test.csv` | Yes: no assertion changed, and the readers must now really download. |
| The resumed download is read by a clinic other than the author | Yes: the same three assertions, on a transfer that now always happens. |
| The simulation adds six schedules of rollbacks | Yes for the promises: seeds 0 to 19 and their assertion remain. The coverage assertion is weaker in one respect, since a rollback need no longer occur among other faults. |

`python -m benchmarks.faults.bugs` on bdc6ab3 reported all six injected cases, and nothing in the run without a bug.

### Result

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

### What the docs' commands and caveats showed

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
