# A masked contribution enters one sum, fixed in the ledger

## Problem

A merge plan left before the commit, and was remade up to four times without the contributions that a root could not read. With masks, each plan opens
a sum. Two sums that differ in one contribution reveal it to a root, and a failover or a revocation changed the set in the same way. In one run
(preliminary study), 31% of the merges had fewer than three authors.

## Decision

`batch_sealed` lists the contributions, their integer multipliers and the sum's unit. The ledger's state rejects a second seal, a merge of a part of a batch
or with other coefficients, and a revocation that retires a sealed term. A replan includes or omits whole batches, so one that is stalled blocks nothing.

Plans still leave before the commit. Only `AuthoriseBatch`, without which no holder answers, follows it. The seal is appended in the flush that commits the
lineage's last save, so it usually costs no commit of its own, and delays the opening by that one commit.

| Option | Why not |
|---|---|
| Seal unmasked contributions too | One unreachable API delta would stall the others, for no secret. |
| One batch for each merge | An opener would fetch all 1,000 blobs of a hot expert. One batch for each group keeps a holder at what it has received. A group of under five clinics joins the smallest of those with the most holders in common. |
| One batch for each triple of key holders (built first, and deleted) | A root with share 0 of one term and share 1 of the others can solve for the first one's missing seed. That needed a rule on indices, stable triples across rounds, and leftovers that pinned their holders. Once responders blind their answers, any set is safe, and none of that remains. |
| Choose the sum's scale at each plan | A stalled batch could then get a staleness discount, but the ledger could check only proportions. Stalls are rare, and exact coefficients let the audit compare for equality. |
| Reseal the rest of a batch whose term was destroyed | Nobody can prove that the first sum was never opened. It takes two lost disks, and the whole batch is retired. |

A multiplier is at least 1, so a contribution that is a thousand times smaller than the others would get a coefficient above 1. That was allowed at first, but breaks the documented range.
Lowering the sum's unit instead let one clinic that scaled by 1e-6 lower four honest coefficients from 0.4 to 0.0008, in every round. Such a term now gets the multiplier 0, which is its
rounded share. Only where it is the third clinic does it scale the batch down, because the sum would otherwise show the other two.

**A wrong guess.** Omitting a stalled batch from later plans seemed enough. In a simulated 5/7 split of the peers, a batch was sealed across both sides before the split was
known, and its lineage merged nothing until the links returned: five of the seven had used their one contribution on the head. After two rounds without a merge, such a head now gets an
empty version. Not sooner, because those authors then train on the same weights again, and two sums of similar updates reveal more about their difference.

**Cost.** `python -m benchmarks.control_plane --clinics 300 --rounds 3 --no-recovery`, one run each on a shared machine, with 2,400 contributions a round:

| | Server bytes a round | Coordinator CPU | Served p99 |
|---|---|---|---|
| Unmasked | 11.8 MB | 1.07 s | 2.33 s |
| Masked | 13.2 MB | 1.18 s | 2.30 s |

That is 590 bytes a contribution, of which the three sketches are 384. Its simulated clinics open no sum, so the time is only that of the control messages.

## Key shares

A clinic with two different shares has all three seeds. A coordinator that chose a substitute in memory could be replaced by one that chooses another index for
the same clinic, so `key_share_assigned` commits before the share is sent. Before the save there is no record, and the author masks again with fresh seeds instead.

A contribution is under-replicated unless every seed is in two failure domains, the author's included. So a wiped author is a deficit too, which it is not for
an unmasked contribution.

While only two of three domains can hold, the rule is waived, because the alternative is two shares in one domain. A random schedule then ended such an outage, saw no deficit, and destroyed
the domain of the author and one holder. The waiver now follows the ledger's record of available domains, and each change of that record checks every masked contribution again.

## A destroyed term

If a sealed term's blob or one of its seeds is destroyed, its whole batch is retired, with the other clinics' intact terms. No fix keeps both them and the
promise that no contribution is in two sums:

1. The holders may answer as soon as the seal commits, and a root can open the sum before any record says so.
2. The holders that answered and that root can then fail. The survivors' states are the same as in a history in which nobody answered.
3. So any rule that reseals the rest also does so after the first sum was opened. Whoever has both sums subtracts them, and reads the destroyed term.

A record before each answer does not help: the term can be destroyed right after it. Nor can the authors mask their updates again, since the sums' difference
stays the same. It takes the loss of two domains, or of two nodes without domains, before the merge. `test_batch_with_a_destroyed_term_is_retired_whole` shows it.
