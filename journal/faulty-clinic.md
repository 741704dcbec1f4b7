# Bounding one clinic's influence

The testers were models, and the notes are synthetic.

**Problem.** One clinic of 24 claimed 10^9 examples, and aimed deltas of 1.7 typical norms at four stroke phrases. Neither the count's cap of 10
medians nor the clip at 3 typical norms stopped it, because the two multiply: it got a coefficient of 0.59 on the general expert, and about 1 on routed ones.
In 8 rounds the others' acuity 4 or 5 for urgent stroke notes rose from 0% to 61%. With masks, a rule can use only counts and norms.

**Decision.** The merge rule bounds the product, coefficient x norm, summed over a clinic's contributions.

## Options

The built-in model, simulated: `skew`, 24 clinics, seeds 0 to 2. The faulty clinic attacks the general expert and the notes' routed one, which has two or three
authors. Cells are the rise of under-triage in points, on 30 to 123 notes, and the mean accuracy before the fault.

| Rule | Rise | Accuracy |
|---|---|---|
| Before, in round 20 | 22, 21, 41 | 73.0 |
| Counts capped at 2 medians, norms at 1.5 | 16, 12, 22 | 72.2 |
| Counts capped at the median, norms too | 5, 1, 6 | 71.9 |
| Before, in round 30 | 21, 33, 29 | 73.3 |
| The product at most 0.15 typical norms, or an equal share | 11, 13, 7 | 72.2 |
| The same, and no clinic above twice an equal share of the weight | 4, 12, 6 | 72.2 |
| That with 0.2, or 1.25 equal shares | 14, 17, 7 | 72.6 |

With 200 clinics and 40 rounds (seed 1), the limit of 0.15 costs 0.4 points in `conflict` (81.35 to 80.92) and 0.3 in `skew` (83.77 to 83.50). Large
clinics lose weight on experts with few authors. The FedAvg baseline keeps the earlier rule.

On `iid` it cost 0.55 (seed 104: 83.86 to 83.32). A routed expert's typical norm is a third of the general one's, and equal absolute norms did equal harm. So the
**chosen limit is 0.1 where all trainers contribute, and grows with an expert's rarity up to 0.4.** That run then scores 83.74. The attack, repeated in round 20
with the rule that an expert needs three authors, raises under-triage by 3, 0 and 2 points, against 5, 6 and 3 at 0.15. The stroke notes' routed expert seldom had
enough authors in those runs, so an attack on a cohort of three to five is barely measured.

**API deltas** can reach an expert that no trainer corrects. On a real cluster of 24, acuity 3 or more for 53 urgent notes rose by 15 points under the limit of 0.15, by 6
with a limit of 2/24 typical norms for API deltas, and by 4 with 1/24, which was chosen. Acuity 4 or 5 stayed at 0%. A small delta keeps its whole coefficient.

## Wrong guesses

- That an aimed delta is recognisably concentrated. An honest one has 61 to 98% of its norm in its 40 largest elements.
- That the inflated count was the cause. With its true count, the clinic still raised acuity 3 or more by 10 points.
- That one limit could serve trainers and the API. A clinic that sent one tiny delta would have lost most of its trainer's weight.

## What remains

A clinic of ordinary weight that pushes in one direction in every round is indistinguishable from one with another practice. The others' errors
grow until their gradients balance it. Networks without trainers keep the count-weighted mean.
