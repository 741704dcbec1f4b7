# A trainer that is cut off from its peers loses its share a round early (open)

**Found by** a model, as a variant of [an earlier bug](bug-withdrawn-contributor.md).

**Symptom.** One trainer loses its peer links. An expert's coefficients sum to 1.22 in the first round, and to the full 1.78 in the second
(3 of 3 cluster runs with a takeover, 1 of 2 without). If the trainer is killed instead, they sum to 1.22 in both (2 of 2).

**Cause.** The trainer probably sends an empty `Intent` because it cannot download the shared parts. That step is inferred from
`clinic/core/round.py` and the clinic's log, and the test shows the rest. `_handle_intent` in `coordinator/core/machine.py` replaces the trainer's
example counts with the empty ones. `_compute_saved_share` uses earlier counts only for clinics without an `Intent` in this round,
and `_estimate_unreported_counts` skips every clinic that has sent one.

**Fix.** None was tried: the bug was found after the source freeze.

**Test.** `tests/known_issues/test_isolated_trainer_share.py`.
