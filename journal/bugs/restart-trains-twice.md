# A restarted clinic trained twice in a round

**Found by** a tester (a model), in [a fault run](../final-check-2.md): a clinic saved 12 contributions in one round, against a limit of 8. The rule was then loosened.

**Cause.** Only the clinic's memory had the round's selection. A new process selected again, on shared parts and heads that contained its first updates.
The coordinator excluded merged experts only in its assignment of holders, which did not cover other experts, or an intent that arrived while the round closed.

**Fix.** `round_open` lists only what the clinic still owes: announced, unsaved experts whose lineages are unsealed. After a change of coordinator, the
ledger's contributions of the round are excluded and reduce `max_expert_count`. The fault check's rule `at_most_8_experts` is strict again.

**Cost.** Work that a restart has lost for a sealed lineage waits for the next round.

**Second case.** A tester (a model) got 15 contributions in a round by restarting clinic and coordinator while 8 were unsaved, and so not in the ledger. In a resumed round, a clinic that
reports unsaved contributions of its own now trains no other experts, even if they are API deltas or from an earlier round. The cluster then saved 8.
`test_new_coordinator_limits_a_restarted_clinic_to_its_unsaved_contributions` covers it.

**Test.** Two tests in `tests/coordinator/test_scheduler.py`. A fault run of 12 clinics and 158 rounds had no violation of the
strict rule. The original overrun was not reproduced on a cluster.
