# The byte allowance stopped the training of the shared parts

**Found by** a tester (a model), without a fault. With hourly rounds on 8 clinics and a standby, the second round did not train the shared parts. With 24 kB
experts on 6 clinics they never trained.

**Cause.** An aggregation got only what all other traffic had left, and the round's own messages were deducted although they have a reserve. No check at creation included it.

**Fix.** Requests leave room for the next aggregation, the round's messages count once, and a round shrinks if that makes room. `init` and `cluster up` refuse a
new network without such room. An existing one reports `shared_update_declined`, also when it cannot load the shared parts.

**Measured.** With 24 kB experts, 19 of 20 rounds trained them, against 6 just before this change. The hour without requests on 8 clinics already passed
on real processes before it. An hour with a flood of requests did not, in the simulation.

**Cost.** The built-in model with two labels on up to 5 clinics, or three labels on 3 clinics, now needs a larger `--expert-size`.

**Tests.** `test_requests_and_probes_of_an_hour_leave_room_for_the_shared_aggregation`, `test_new_network_without_room_for_a_shared_aggregation_is_refused` and
`test_round_shrinks_only_if_that_makes_room_for_the_shared_aggregation`.
