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
