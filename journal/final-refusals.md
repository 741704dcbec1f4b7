# Final refusals, an assumed first norm, and weights by clinic

Testers (models) found three faults in the path of an API delta. Each came from inferring a fact.

## Whether a request is newer than a refusal

**Problem.** A clinic compared a request's age with the refusal's, from TCP timestamps, handshake times and a 0.5 s delay. A proxy defeats all of
them, so a delta could be saved after its 409, and then count twice once its client had rebased it.

**Decision.** An absent `after_refusal` means 0, so only a request that names the refusal overrides it. The clocks are gone.

**Cost.** A client without the parameter that submits a *refused* delta again, on the same base, gets 428 instead of 201, and must follow `Location`.
[No rule can serve that client safely](bugs/delayed-request-saved-after-refusal.md#why-no-rule-at-the-clinic-closes-the-open-part). Its first requests,
retries after 503, repeats of a saved delta and rebased deltas are answered as before.

**Built and undone: a recorded 409 instead of that 428.** An independent checker's client, which tries another clinic after a 409 and knows no 428, dropped its delta in 414 of
3,383 refusals. With a 409 it went on to a later base, and ten fault scenarios had no violation. But `conflicting_contribution` was then false at a clinic whose identity is unused.

## Whether trainers will ever merge

**Problem.** API deltas waited for the trainers' first merge, which measures the norm that bounds them. 130 lines and four ledger fields guessed whether that merge would
come. After several fixes, notes that vanished before any round had read them still left saved deltas unmerged for good.

| Option | Result |
|---|---|
| A `clip_norm` in each model's spec | Existing genesis records have none, and the shipped models would all declare the same. |
| One bound for every network's first merge | It would change networks without trainers, whose clients choose their own scale. |
| **Assume a trainers' norm of 1 while the ledger lists a trainer** | Chosen. Nothing waits, and API deltas cannot raise the bound. |

The median norm in round 1 was 1.41 with the built-in and the neural model, and 1.37 with the PyTorch example (six clinics, one run each).

**Cost.** Until the first merge, a model with much smaller updates admits API deltas up to norm 2.

**Wrong guess.** At first every clinic with notes counted as a trainer. A test network whose model selects no expert then had its API deltas clipped for good.
A clinic's own report of an empty selection now ends the bound. A mistake there costs a clip, and never a wait.

## Whose median it is

**Problem.** Medians were taken over contributions, and a clinic can have one on each of nine bases. With `example_count=1000000000`, one clinic of eight cut
the others' coefficients to 2e-7.

**Decision.** A clinic has one weight, which its contributions divide, and one norm. That holds for the cap, the scale, the typical norm and the absent share.

**Cost.** A lone clinic's late and new contributions now get half each, instead of 0.71.

## The rules in 0.4.0

An API delta on one base counts once in the whole network: a retry at another clinic gets the first receipt. Its refusal
is recorded as `contribution_refused`, which ends every earlier submission of it, also at another clinic or on an old
disk. Only a client's new request is checked again, so it can succeed after a move has made its base valid.

| Question | Rule |
|---|---|
| Which versions are one base? | Those with one digest and no rollback between their numbers, in the state and in the history alike. |
| Which request is new? | One whose `after_refusal` is the sequence of the delta's latest refusal, which a client can learn only after the record. Any other gets 428. No clock is compared. |
| Which refusals are recorded? | Those whose `base_digest` is that of a version at most 8 merges behind a head, whatever their `base_version`. |
| What if `revoke` has retired the delta? | Another clinic may save it again. A request that cannot be saved gets the first receipt. |
