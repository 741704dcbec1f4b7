# Uncertain denials in training notes gave a report a mild label (open)

**Found by.** A tester, which is a model.

**Symptom.** After training on a mild `no daytime seizure` and on no report, `seizure` got acuity 5 instead of an abstention.

**Cause.** An ambiguous word is affirmed, so its notes made the emergency term count as trained.

**Fix for emergency terms.** Such a word has a further term, whose frequency the network already knows. For a plain report, that frequency is now subtracted.
Features and weights are unchanged. With an export that 0.2.1 trained, `seizure` abstains and `no daytime seizure` keeps acuity 5. None of 10,213 answers
on three generated data sets changed.

`never had a seizure`, `free of seizure` and `Seizure No` had no further term. An emergency term now gets one wherever a prediction would doubt its polarity, which needs no new rule.
Weights that earlier releases trained gain the protection with further rounds.

**Still open.** A finding that is no emergency term, such as `syncope`, is not checked. Without its denials it would be an untrained word, on which a small network does not abstain either:
that refused 15 to 29% of real complaints.

**Rejected, not run.** Negating or omitting these words in the features: existing weights would change their meaning, a refit would not reproduce an approval,
and the clinics of a mixed network would train opposite readings.

**Test.** `tests/model/builtin/test_trained_denials.py`, `tests/known_issues/test_misread_input.py`
