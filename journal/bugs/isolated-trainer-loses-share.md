# A trainer that is cut off from its peers loses its share a round early

**Found by** a model, as a variant of [an earlier bug](withdrawn-contributor.md).

**Symptom.** One trainer loses its peer links. An expert's coefficients sum to 1.22 in the first round, and to the full 1.78 in the second
(3 of 3 cluster runs with a takeover, 1 of 2 without). If the trainer is killed instead, they sum to 1.22 in both (2 of 2).

**Cause.** The trainer probably sends an empty `Intent` because it cannot download the shared parts. That step is inferred from
`clinic/core/round.py` and the clinic's log, and the test shows the rest. `_handle_intent` in `coordinator/core/machine.py` replaces the trainer's
example counts with the empty ones. `_compute_saved_share` uses earlier counts only for clinics without an `Intent` in this round,
and `_estimate_unreported_counts` skips every clinic that has sent one.

**Fix.** The coordinator keeps each clinic's last successful selection. A clinic repeats its `usage` in the first `Intent` of a selection without experts,
so an empty `Intent` without it replaces nothing. One cluster run gave 1.22 in both rounds.

**Cost.** That `usage`. A clinic of 0.2.0 that selects nothing with unchanged usage is expected for two more rounds, which makes those steps smaller.

**Tests.** `tests/coordinator/test_isolated_trainer_share.py` and `test_usage_distinguishes_an_empty_selection_from_a_failure`.
