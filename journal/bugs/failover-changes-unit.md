# A failover changed a record's unit, and the client stayed at `serve`

**Found by.** Testers (models), on running clusters.

**Symptom.** A glucose of 5.5 got label 5 at a clinic with mmol/L, and 1 at the next, with mg/dL. After one prediction at `serve`, `get_weights` always raised 404.

**Cause.** A number without a unit is in the answering clinic's. A 404 ended the call, and the client starts at the node that answered last.

**Fix.** An answer states its `units`. The client rejects one that would read a number otherwise than its first node. A node that lacks the request is skipped.
Adding the unit in the client was rejected, because it would override a record's own column of units. The first attempt took the units from the served model, which has the network's; only the cluster's case showed that.

The first rule for texts took any number after a column's name as bare, and a second tester (a model) got `ambiguous_unit` for `glucose 30 mg/dL` and `weight loss for 3 weeks`. The client now reads the text under both units with the model's reader, and compares the values.

**Cost.** A client whose first node has never answered gets `ambiguous_unit` for a bare number that is plausible in two usual units, even if all clinics agree. It still cannot know that this node counts ages in months or pressures in kPa.

**Tests.** `tests/clinic/test_client_failover.py`, `tests/serving/test_answer_units.py`.
