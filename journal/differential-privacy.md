# Differential privacy

Masks hide an update from its holders, but a sum of three clinics still lets a guessed note be tested at an AUC of 0.7 ([privacy.md](../docs/privacy.md#the-two-note-rule)).
The aim was a guarantee for each note that covers everything that leaves a clinic, with the fewest mechanisms that could be wrong.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Which sum | The shared parts': one a round, over all clinics, without late terms. Unmaskers already answer once a round. | Experts' batches. Each holder group opens its own, down to three authors, with multipliers that follow from counts and norms. Every batch would need the whole noise, and momentum would reuse an author's earlier noise. |
| What trains | One linear layer on frozen features and hashed terms, on all notes. A note's gradient is an outer product, so its norm costs nothing. | The upper layers. A round affords 128 notes a clinic, and a small batch has no less noise than a full one unless its sampling is secret and accounted. Not measured. |
| The counter | The ledger's round number, which clinics and unmaskers check too | A count for each note. Notes have no identity in the ledger, and a clinic's disk may be old. So new notes get no budget of their own. |
| The noise | OpenDP's exact discrete Gaussian, added to integers modulo 2^32 | Floating-point noise before each clinic's rounding to 16 bits. The sum of rounded terms is not a function of the noisy sum, so the Gaussian's guarantee would not carry over. |
| The accountant | OpenDP's zero-concentrated one, which also holds for sums of discrete Gaussians | The exact bound for a continuous Gaussian would save 6% of the noise (calculated). |
| Other fields | One table of constants at the link (`protocol/withholding.py`), and a test that classifies every field | Noised counts and scores, each of which would take a part of the budget |

The price is that a private network is no mixture of experts, and that its updates pass through the coordinator. They used 0.08% of a full-model exchange with 12 clinics.

## What would have broken the guarantee

- **A sample of a large clinic's notes.** One more note changes which others are drawn, so all notes train.
- **Batched encoding.** Padding changes the other notes' rounding errors, and a few of their quantised features with them. Each note is encoded alone, at 14 ms instead of about 4.
  The logits are exact for the same reason.
- **Hash collisions within a note.** Two terms in one bucket have a larger norm than the two apart, so they are added before the clipping.
- **The digest of an approved model.** It covers the personal parts, which are a deterministic function of the notes. They now include a random salt.
- **A repeated `Health` message.** Even with constant fields, it showed when an export changed.
- **A member's own noise,** which it can subtract. The smallest sum less one clinic has the whole noise.
- **`accept-loss`,** after which round numbers can repeat. It spends the whole budget.

## The sum's range

A note changes an element by up to 2^14, so only 131,000 notes were certain to fit 32 bits, and skewed labels wrapped the bias's sum from about 860,000 on. A clinic now divides its integers
by 16 after adding the noise, which covers two million notes of any content at no cost in bytes.

The table rejects rounding in general, but it is safe far below the noise's scale. With a ratio of `r` between that scale and the divisor, a clinic's remainder is uniform, and its quotient
is a discrete Gaussian with a fractional centre. So is the sum of the quotients (Peikert 2010, theorem 3.1), which therefore has the distribution of (noisy sum - sum of the remainders) / divisor, with
uniform remainders that are conditioned only on divisibility. The error is about exp(-pi^2 r^2) an element, and `r` is at least 8. A model derived this, and another checked it by reading.
A budget whose scale is below 128, such as epsilon 32 in 10 rounds among 10,000 clinics, gets a smaller divisor and a proportionally lower limit.

| Rejected | Why |
|---|---|
| Coarser inputs and residuals | 32 levels truncate the residuals of 17 labels to 0 or 1 |
| A scale from the previous noisy count | Round 1 has none, and is the one that wrapped |
| Saturating each clinic's elements | It needs the sum's clinic count in advance, and lowers large clinics' weight in sums that fit |
| 64 bits, or a coarse second copy | Twice the upload |

The rounding adds at most 0.07% to the noise's deviation (calculated). The accuracy was not measured again.

## The optimiser

A NumPy prototype on NEISS, scored on notes split from the training files, without personal parts. Epsilon is 8 unless stated, and each cell is one run of 40 rounds.

| Step | 28,000 notes | 327,000 notes |
|---|---|---|
| Gradient descent with momentum | 53.8 | 55.9 |
| The same with 120 rounds and the same budget | | 58.2 |
| The same with centred features and inverse-frequency weights, whose statistics were not noised | | 58.4 |
| **Each input's step divided by its gradient's root mean square plus five deviations of the noise** | 54.0 | 58.2 |

The wrong guess was that noise limits the accuracy. With 327,000 notes the 40 steps did, and scaling them costs no budget. With about 20,000 notes, removing the noise gained 0.5 points,
the terms alone lost 1.5, and the features alone 3.4. In the simulator, on the next year's test notes, the scaling raised 54.8 to 56.1 with all notes, and 53.5 to 53.6 with a tenth.
The frozen encoder probably explains the rest of the distance to the fine-tuned model; that was not measured.

## On a cluster

12 NEISS hospitals with MiniLM, 5% paused, a standby and a budget of 10 rounds (26674cea). The coordinator was killed in round 4, which lost its sum and stayed spent. The other nine merged, in 8 to 12 s each
on eight shared cores. OpenDP needs 18 µs for a sample, or 2.6 s for an update with 17 labels, which is most of a round.

## Against the target

With all 352,000 notes, the transformer without privacy scored 57.3, and with epsilon 8 it scored 56.1: within the target of 1.5, in one simulated run each. The former is
`python -m benchmarks.real_notes DATA --options '{"routed_experts_per_round":0}'` at about 5842fd23. Routed experts were omitted to save time; with a tenth of the notes they gain 0.1.
