# Comparing a release before its promotion, and attributing actions

The testers were models.

**Problem.** A tester promoted a release that raised one clinic's under-triage from 53% to 74%, without a warning. The ledger did not say who had done it.

**Decision.** Each clinic answers its test notes with both models, and sends four counts: new and fixed errors, and new and fixed under-triage. The coordinator
applies McNemar's test to each clinic and to the total.

| Option | Why not |
|---|---|
| Compare the two rates of `evaluate --fleet` | Unpaired rates need far more notes. Six new errors and no fixed one are significant when paired, however many notes both models get right. |
| The same level at every clinic | With 1,200 clinics, an equally good release would fail at dozens (calculated). The clinics divide one level, so at that size one of them needs 16 new errors without a fixed one. |
| Refuse while a clinic is absent | With 5% paused, every promotion would need `--force`, which skips the whole test. The command names those clinics. |
| Compare in the command | A client of the HTTP API would bypass it. |

A release counts as approved for each clinic separately. Otherwise its promotion to one clinic would exempt it everywhere.

**Attribution** is one event around the operator's, and the outbox adds the fields to the records that it causes, so no handler can omit them. The main token
is shared, so the login name beside it is only a claim.

**Not measured:** how often real releases are refused by chance. Four tests at 2.5% bound it by 10% for an equally good release (calculated).
