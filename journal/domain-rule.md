# One domain rule that does not depend on availability

## The problem

Saves, shared versions, repair and status each had their own copy of the domain rules, and each copy switched off
when fewer than three declared domains were available. Directed faults by testers (models) then showed lost saves,
a false `under_replicated_count` of 0, and domains that read updates. The random schedules saw none of it, because
their oracle counted seeds by node.

## The rule

1. `FailureDomains.get_domain` gives a node's domain. An undeclared node is its own.
2. The two holders of record of a new blob are in different domains (`choose_holders`).
3. No domain but the author's gets two key shares, in an upload or in a repair.
4. A masked contribution is saved only if each seed is in two domains. A share counts if its holder has confirmed it,
   or if the blob carries it encrypted to a member's current share key.
5. Status and repair use the same predicate (`survives_one_failure`), but count only live, confirmed copies.

Two exceptions follow from the members' declarations, which only an operator changes:

- A domain that contains every member separates nothing, so its nodes count as their own.
- With fewer than two inbound domains besides the author's, rule 4 cannot be met together with rule 3. The save
  commits with two holders, and counts as under-replicated until its merge.

## The third share while a domain is away

Let the author be in the north, and the west be away. The south may have only two seeds, so the third has to survive
the north somewhere else.

| Option | Result |
|---|---|
| Wait for the west | One domain's outage stops training. That was the behaviour when the west was cut off or full. |
| Leave the seed in the north | The earlier behaviour: the loss of the north destroyed all 17 saves of a test. |
| Put it in the ledger | The south's witnesses read the ledger. |
| Encrypt it to the coordinator | The coordinator and one holder could read the update, and a coordinator is in a domain too. |
| **Encrypt it to a western node** | Chosen. |

The blob already had an envelope for each holder, but for a key that ended with the holder's process. The key now
follows from the node's TLS key, so it needs no file and outlives the disk, and `clinic_joined` records its public half,
so a new coordinator knows it. The blob's format is unchanged. After the loss of the north, repair sends the south's
copy to the west, which decrypts its share.

A node announces its share key only when its process starts, and `rotate-key` needs no restart. So a rotation stores the
running process's share key beside the TLS key, and the next process tries both. The first version overlooked that.

The first plan counted an envelope only for a domain that could not hold. That needs a correct opinion on who is cut
off or full, which was the cause of the stalls. Counting it always needs none, so a save never waits for the third
domain. `Declare.key_hints` has two bytes of each envelope's key, so that an envelope for a replaced key does not count.

Status does not count envelopes. An absent domain may have been destroyed with its keys, and 0 must stay true then.

## Costs

| Case | Before | Now |
|---|---|---|
| Only one domain can hold, of two or more | Saves and merges went on in it, and it could read updates | They wait, and status says why. |
| Two domains can hold, and an inbound clinic is its domain's only holder | It saved on two nodes of the other | It cannot save, and status names it. |
| A domain is away, or only two exist | Status showed 0 | Unmerged masked contributions count as under-replicated. |
| Two domains have clinics | Three unmaskers | Two, so the failure of one skips that round's shared step. |
| A node's TLS key leaks | No envelope could be read | With a blob, its one share can. |
| A domain has not started since the upgrade | Saves went on without its share | They [wait](bugs/upgrade-save-lacks-third-share.md), and status says why. |

The speed is about the same. These compare 25011565 with its parent, on a machine that others were loading:

| Measure | Before | Now |
|---|---|---|
| `benchmarks.round_tail --clinics 30 --seeds 2 --domains --rounds 4`, p99 on the virtual clock: no fault | 1.02 s | 1.02 s |
| The same: a domain killed | 1.25 s | 1.20 s |
| The same: a holder paused | 1.51 s | 1.36 s |
| `benchmarks.control_plane --clinics 600`, the coordinator's median CPU time a round, in two alternating runs | 1.72 s, 1.60 s | 1.78 s, 1.70 s |
| The same: server bytes a round | 31.6 MB, 31.5 MB | 32.0 MB, 31.4 MB |

The coordinator's time during a domain's outage was not measured at that size. Every save is then a deficit, which repair
skips until a third domain can hold.

On a running cluster, 12 pending contributions of 49f2097e in two domains, with two shares in one, merged after the
upgrade, and the audit passed.

## What remains

- A destroyed term still retires its whole batch, because a second sum over the others would reveal it. That now takes
  the loss of two domains.
- Clinics that are cut off still count as authors, so a cohort of three with one of them waits for a recruit. In one
  schedule with frequent splits, the other six clinics merged fewer than 36 contributions in 90 s.

## The simulation

The oracle now checks seeds, copies and shares by domain, in every kind of schedule. `layout_schedule.py` draws five
layouts with overlapping outages and peer partitions. `--layouts 100 --mutations NAME` puts a bug back:

| Mutation | First failing seed | Check |
|---|---|---|
| `undeclared-nodes-disable-domain-rules` | 1 | One domain holds a save. |
| `two-domains-read-updates` | 2 | The same |
| `save-during-domain-outage` | 0 | A save lacks a seed. |
| `save-after-author-failure` | 63 | Status does not list an exposed save. |
| `repair-assigns-duplicate-share` | 19 | A new domain gets the only share outside the author's. |
| `shared-version-in-one-domain` | 4 | One domain holds a version. |
| `first-domain-gets-two-shares` | 13 | Status does not list an exposed save. |

The checks of copies end a schedule before that of key shares, so `test_domain_outages.py` also puts back only the
fallback to one domain, which the check of shares finds. The first version of the schedule missed the duplicate share in
about 80 seeds: the third domain came up before the second was known to be away. The seeds change with the schedule.
