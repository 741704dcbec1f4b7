# Holders in two failure domains

**Problem.** Placement preferred the fastest peers, which tend to share a site. A tester (a model) killed a third of the nodes, and destroyed both copies of several released versions.

**Decision.** A clinic declares its domain in its `Hello`. One function, `FailureDomains.choose_holders`, decides whether reported copies suffice for a save, a merge or a repair.
Two in one domain do not, while a clinic of another domain can hold. Placement only makes that wait rare.

| Option | Result |
|---|---|
| A ledger rule | Replay cannot know which domains were live, and the rule must give way while only one is. Not built. |
| Spread the candidates after each round | The first round after a domain appeared included 96% in three of six simulations: authors uploaded twice to one domain. Groups are now spread when a peer arrives. |
| Avoid used domains, and then take any peer | With two domains left, a group had three clinics of one, so its fourth could not save in time: 95%, in two of six. Candidates now come from each domain in turn. |

**Result.** In six simulations of 12 clinics, every blob's holders spanned two domains throughout, also after one domain stopped in a round. The next round included every survivor.
On nine real clinics, the history of 30 s of load with one domain wiped passed the checker.

**Open.** The shared parts' two uploads can fall into one domain if a candidate fails, until repair separates them. Unmaskers ignore domains. A takeover needs four of five witnesses,
so it does not survive a domain with two. A release has two copies.
