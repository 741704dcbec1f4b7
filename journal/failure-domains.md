# Holders in different failure domains

**Problem.** Placement preferred the fastest peers, which tend to share a site. A tester (a model) killed a third of the nodes, and destroyed both copies of several released versions.

**Decision.** Each `clinic_joined` records the node's domain, and the operator can override it. One function, `FailureDomains.choose_holders`, decides whether reported copies suffice.
A domain is repeated only while no other can hold. Placement only makes the wait for a further copy rare.

| Option | Result |
|---|---|
| No ledger rule | My first version, because a replay cannot know which domains were live. Nothing then checked a caller that chose holders itself. |
| Record the available domains, and check saves and merges against them | Chosen. It costs a record only when a domain's last holder goes or its first returns: 7 in a run that destroyed three domains. |
| Check every record with holders | An empty version or a rollback names the holders of existing blobs, which repair may not have spread yet. Not built. |
| Spread the candidates after each round | The first round after a domain appeared included 96% in three of six simulations: authors uploaded twice to one domain. Groups are now spread when a peer arrives. |
| Avoid used domains, and then take any peer | With two domains left, a group had three clinics of one, so its fourth could not save in time: 95%, in two of six. Candidates now come from each domain in turn. |

The rule does not require the author's domain, because the author may be that domain's only holder.

**Result.** Three storage peers, six outbound-only clinics and two coordinators ran under the checker's load. Each domain was destroyed in turn, the first two with the active coordinator,
and its nodes were replaced under new keys. The history of 32 rounds and 1,021 saves had no violation. Neither had 162 simulated schedules, with 413 lost domains. [witness-addition.md](witness-addition.md) has the ledger's part.

84 further schedules passed, half of them with masks. So did 115 s of masked load on real processes, in which domains were paused, cut off, wiped and put back to old disks.

A domain that failed again just after its return counted as both returned and missing, which looked like an outage of the coordinator's own link. The simulated round took 10.5 s instead of 1.3 s. Each node now counts once.

**Open.** With 12 clinics and masks, the round in which a domain was killed included 76% to 100% of the others' contributions: lineages left with fewer than three authors wait for the next round.
[critical-path.md](critical-path.md#a-returning-domain) has the delays after a domain's return.
The shared parts' two uploads can fall into one domain if a candidate fails, until repair separates them; every clinic serves them meanwhile.
