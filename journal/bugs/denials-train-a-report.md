# Uncertain denials in training notes gave a report a mild label

**Found by.** A tester, which is a model.

**Symptom.** After training on a mild `no daytime seizure` and on no report, `seizure` got acuity 5 instead of an abstention.

**Cause.** An ambiguous word is affirmed, so its notes made the emergency term count as trained.

**Fix for emergency terms.** Such a word has a further term, whose frequency the network already knows. For a plain report, that frequency is now subtracted.
Features and weights are unchanged. With an export that 0.2.1 trained, `seizure` abstains and `no daytime seizure` keeps acuity 5. None of 10,213 answers
on three generated data sets changed.

`never had a seizure`, `free of seizure` and `Seizure No` had no further term. An emergency term now gets one wherever a prediction would doubt its polarity, which needs no new rule.
Weights that earlier releases trained gain the protection with further rounds.

**Fix for other findings,** such as `syncope`. A small network cannot abstain on every untrained word: that refused 15 to 29% of real complaints. It now abstains only on a
plain report of a word whose ambiguous form is frequent, and whose plain form is not. Inverting a word's hash gives that form, so the features store nothing more.
Listed symptoms get the further term in `never had syncope` too.

| Built-in model, 12 simulated rounds, one run; % before and after | Accuracy | Abstentions |
|---|---|---|
| Both generators, `skew`, with 8, 24 and 100 clinics | Equal | Equal |
| NEISS disposition | 86.71, 86.72 | 0.55, 0.55 |
| NEISS diagnosis | 49.82, 49.83 | 0.88, 0.89 |

**Failed attempt.** Allowing both frequencies to differ by four notes made three clinics with short complaints abstain on 3.6%: `tightness` was rare, and its form collided in both tables.
They must now also agree within 20%.

**Limit.** A form that is too rare to tell from hash collisions leaves the word as any rarely trained one.

**Rejected, not run.** Negating or omitting these words in the features: existing weights would change their meaning, a refit would not reproduce an approval,
and the clinics of a mixed network would train opposite readings.

**Test.** `tests/model/builtin/test_trained_denials.py`
