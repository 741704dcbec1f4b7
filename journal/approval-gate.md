# The approval gate and the upgrade order

## Problem

A release was only a rollback target. Seven rounds after one was made, 14 of 222 live labels had changed (a preliminary trial).
The weights of a release never change, but an answer also depends on personal parts, which are refitted in every round and which no peer holds.

## Personal parts

| Option | Verdict |
|---|---|
| Copy the live personal parts at the switch | They were fitted to other weights, and cannot be reproduced after a lost disk. |
| Back them up, encrypted, at peers | Breaks the promise that they never leave the clinic, and needs a key that outlives the disk. |
| Fit them in a new trainer, from the release and the notes alone | Chosen. The fit can be repeated, and an evaluation scores the model that is later served. |

The fit repeats `personalise_model` until the result stops changing, at most eight times. The built-in model needs two passes. A PyTorch model's
personal parts therefore differ from those of `latest`, which have had one pass for each round since the process started.

Wrong guess: `export_personal` covers everything that an answer takes from the notes. The unit of a column without units, and whether the column is
refused, were derived from the notes at prediction time. So new notes could have changed approved answers, and a personal export used a column that its clinic refused.
Both are now personal tensors.

## A lost disk

Before a clinic switches, the ledger records one digest of the weights and its personal parts, and the first digest for a promotion wins. A refit that matches it
is served. For one that does not, a new version number would have kept the clinic answering, but with a model that nobody approved. It answers 503 until
the next promotion instead, and `latest` stays available. Two fsynced copies keep a single damaged file from causing that.

## Version numbers

A counter of promotions would start at 1, and a client that passes the versions it saw before the first promotion would get 503 for good. The promotion's ledger
sequence exceeds all of those, is the same at every clinic, and rises when an older release is promoted.

## Cost

Six clinics on one shared machine, the neural model with 20 MB experts, synthetic notes, back-to-back rounds, a release of round 6; one run each.
The first version stored the 30 untrained experts as dense files, 605 MB in all. As packages that name the seed, the release takes 5.0 MB.
With that and prediction from factors, `evaluate --fleet` took 4.8 s (26.8 s before), and the answers were the same again 1.0 s after damage to every file, and 4.0 s after a
wiped clinic had joined. The clinic's peak memory did not rise above that of training.

## The upgrade order

A running clinic predicts without a coordinator, but a starting one must join first, and a new coordinator needs new witnesses. Restarting these together would
make the gap depend on the coordinator's migration. So only the witnesses' clinics are bridged by `serve`, with the new clinic on another port. Every other clinic restarts
after the coordinator. Training is paused, so that it finds the heads on its own disk and needs no holder that still speaks the old protocol.

In `test_upgrade_order.py` (five clinics, one run) the eight restarts stopped predictions for 0.8 to 5.9 s.

## A release's files in 0.4.0

A clinic's `state/releases` holds the weights of the served and the last evaluated release, and a third during a switch. It keeps the personal parts of every release
that it has evaluated or served, for as long as that release exists; a later release of the same name gets its own. Its experts are cached in a further quarter of `expert_memory_mb`.

| Fault | Result |
|---|---|
| Damaged or lost weights | They are fetched again. Requests that need them get 503 meanwhile. |
| One of the two copies of the personal parts is damaged | The other is used. |
| The served release's files are lost while the clinic runs | Every 10 s it restores the personal parts from memory, and verifies one expert. |
| Both copies are lost, as with the disk | The clinic fits them again, and serves them only if they match the digest in the ledger, as they do if its notes, software and processor are unchanged. |
| They do not match | `approved` answers 503 `approval_lost`, and `status` names the clinic. Restore missing exports, or `state/releases` from a backup, or approve a new fit with `peermoe promote RELEASE --clinic NAME`. |

Personal parts never leave their clinic, so only its own backup has them. A new fit gives other answers, so it needs an operator's approval and gets a
new version. `latest` answers meanwhile.
