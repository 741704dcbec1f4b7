# A recovery proves that it has every committed record

**Problem.** Testers (models) lost committed records in two ways, each within the fault table. A domain returned with [old disks](bugs/old-domain-drops-committed-save.md) while two other
witnesses were paused, and [empty founders](bugs/empty-founders-fork-ledger.md) let a coordinator start on the log of two stale ones.

**Rule.** A disk can only have been restored across a restart. A witness therefore reports whether a coordinator has confirmed it since its process started, which reuses the admission of empty witnesses.
One predicate, `has_current_quorum`, counts the unconfirmed witnesses of any one domain as one. Recoveries, commits, confirmed reads and admissions all use it.
If all witnesses answer, the newest log is the only one there is, and it is proven unless a majority is empty. Anything else waits for more witnesses or for `accept-loss`.

| Option | Result |
|---|---|
| Wait 0.5 s for every connected witness | The former rule. A pause or a partition defeats it. Deleted, with the separate voter count for retries. |
| Discount only in the recovery | A superseded coordinator still commits with the restored domain and the third one. The schedules find that in 3 of 80 seeds. |
| Discount every restarted witness | A restart of all nodes would need an operator. |
| Never commit on one domain alone | Two absent witnesses of five can then stop the ledger. Built later, [for three domains](#a-domain-with-most-witnesses). |
| Infer a witness's committed batches from the number of commits in flight | Failed epochs leave longer uncommitted suffixes, so it gives false alarms (by reading). Each `Append` carries the committed index instead, and the witness stores it. |

Witnesses that are alone in their domain need no confirmation, because every quorum covers one old disk. A network without shared domains sends no further request.

**Cost in availability,** for nine witnesses in three domains. The counts follow from the rule, and the tests check the first four rows.

| Situation | Before | Now |
|---|---|---|
| Takeover after a domain's loss | 6 witnesses, and up to 0.5 s for a frozen one | 6, without that wait |
| Restart of all nodes | 6 | 8 |
| One domain is away, and another restarts with the coordinator | 6 | 8, or consent |
| One domain is away, and another restarts under a running coordinator | 5 | The 6 and one more, or a restart and consent |
| A majority is empty | All, silently | All, and consent, even if the coordinator has its copy |

Five witnesses in three domains need all five after a restart of all nodes.
A restarted witness in a shared domain costs one call to each witness. Consent ends a private network's training, because any number of rounds may be lost.

**Wrong guesses.**

- I first let an unproven log check the witnesses' keys. It may predate their enrolment, and would have kept out the added witnesses that had the proof.
- A recovery could adopt the same older log forever, because a witness with a newer uncommitted batch invalidated each result but always answered last (3 of about 200 seeds). A recovery now awaits the newest position that it has heard of.
- A consented epoch was only above the promises of the witnesses that answered, so [the abandoned log could outrank it](bugs/abandoned-log-outranks-consent.md).
- An empty disk made its domain's other restarted witnesses count as lost. That [required a consent for one lost disk](bugs/one-empty-disk-requires-consent.md).
- Uniformly random faults found neither the commit rule's nor the empty founders' mutation in 400 seeds. An action that lets one domain work with each half of the others in turn finds them.

| Rule removed | Seeds that lose an acknowledged batch, of 80 |
|---|---|
| The recovery's discount | 11 |
| The commit's discount | 3 |
| Empty witnesses prove nothing | 2 |

**Limits.** A witness learns of a commit with the next batch, so it does not protect its last one. Networks of `cluster up` have no founding marks, so the loss of every disk looks like a new network there.

## A domain with most witnesses

Such a domain could commit alone, and its old disks then looked like a restart of all nodes. The witnesses' states are equal in both cases, so either that commit waits or every restart needs a consent.

**Rule.** If the witnesses' hosts are in three domains or more, a commit needs witnesses of two. An addition needs two of the previous witnesses' domains whenever they have two, so that a restored domain finds the added witnesses.
Confirmed reads, admissions and leases store no record, and keep the plain majority. A witness without a host counts as no domain, or else revoking a lost domain's hosts would stop the ledger.

**Cost.** Only layouts with a majority in one domain pay. With three, one and one witnesses, a commit waits for the faster of the two remote ones, and their joint failure stops the ledger, as it already stopped a takeover.
A failure of the last remote founder during an addition stops the ledger until it returns or is replaced.

**Limit.** With two domains, the rule would let the smaller one's failure stop the ledger, and with four and one witnesses a single node's. The fault model covers one of at least three domains, so that layout keeps its availability.
