# Where a round's time goes at 1,000 clinics

## The question for many machines

On 32 cores, 28 clinics have one group of holders, no relays and an idle coordinator. Only 1,000 clinics with a core each show whether the
coordinator's core, the merge of a hot expert or the 50 paused clinics decide the masked round. The smallest cluster for that is 125 machines with
8 cores, and one for the coordinator. A rehearsal on three machines checks the scripts first.
