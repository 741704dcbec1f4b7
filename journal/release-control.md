# Release control

## The problem

Every merge went live unreviewed, a rollback reached back 8 merges (8 hours), and an export could not start a network.

## Decisions

**A pause lets the open round finish.** Aborting it would leave merges and cohort changes half decided, and its saved contributions would
merge at the resumption anyway. The command returns only when the round has closed, and the ledger's rules reject a round during a pause.

**A release is one record, without a list of versions.** The state machine copies the heads and cohorts when it applies the record. The
weights are already on two holders, so a release moves no byte: it only keeps their pins from being released.

**A rollback to a release restores the cohorts.** Restoring each open lineage from its ancestor, as `--round` does, is right over a few
merges. Over 30 days, lineages close and clinics move, and a clinic would get weights that nobody had reviewed for it. Closed lineages are
recreated by a split, and later ones are closed. Moves are safe only between rounds, so the request delays the next round.

**Checkpoints expire by count.** With expiry by age, one round under a clock that is a year ahead, or the first round after a long pause,
would delete all of them, and a released pin cannot be recalled.

**A silent holder stays on record.** The first version replaced it, as for a head. With 5% of the clinics paused at any time for 5 to 60 s,
100 holders and 31 checkpoints, that is about 500,000 records a day (calculated). Now an earlier version needs any two live holders of up to
four, so its second pause costs nothing.

**A clinic supplies an export's weights.** Serving the file from the enrolment port would spare one option of `join`, but it sends every
expert through the coordinator: in a network of five, a whole round's allowance. Networks whose initial weights cannot be computed already
spread them by repair, so the feature is a genesis record with other digests and a second source for version 0.

**A fault that the simulation found.** After a rollback from one release to its child, every clinic remembered the step between them, which its
holders had long released. The holders wanted it too, and each waited for the other's download for ever. It showed in 2 of 250 random schedules and
then in none of 450 after unrelated changes; a directed schedule failed at 10 of 12 seeds. A clinic now forgets its known steps at a rollback.

## The checkpoints' size

Calculated for 64 experts with one cohort each, if every expert changes every day:

| Stored version | One release, all copies | 31 checkpoints, over all inbound clinics |
|---|---|---|
| Built-in: 61 KB of weights and 31 KB of remainder | 18 MB | 0.5 GB |
| A [package](../docs/protocol.md#packages) of 0.3 MB and 0.5 MB of remainder | 0.15 GB | 4.8 GB |
