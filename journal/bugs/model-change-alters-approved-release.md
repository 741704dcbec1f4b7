# A model change altered or stopped the approved release

**Found by.** Two testers (models), on deployed clusters.

| Change | Symptom | Cause |
|---|---|---|
| A column with a clinic's own unit is removed | 36 of 36 urgent records were under-triaged. | The unit came from `clinic.toml`. |
| A FHIR source or a unit for a new column | CDS Hooks got 412, and `serve --config` refused to start. | Each caller bound the whole configuration to the release. |
| The ledger drops the served release's model | The clinic never switched to the next release. | The failure to serve the old adoption blocked the new one. |
| The clinic cannot load the new model | Scoped tokens got 503. | Their revocations came only with a Welcome. |
| Columns are reordered, and the disk is lost | `approval_lost` | The fit read the cells in the current model's order. |

**Fix.** See [the decision](../releases-carry-their-model.md). The tokens now also precede `AdoptModel`.

**Cost.** A manifest has format 2, and is larger by its spec. A clinic that changes to the network's unit must declare it.

**Tests.** `tests/enrolment/test_model_change_sequences.py`, `tests/enrolment/test_model_change_faults.py`, `tests/clinic/test_local_spec.py`.
