# A release carries all that it needs to read a record

## Problem

A release kept only its weights and its fit. Its model came from the ledger's state, and its units, FHIR sources and filter from today's `clinic.toml`. So each model change could alter or stop `approved`:
after a column's removal it under-triaged 36 of 36 urgent records, and a new FHIR source made every CDS Hooks call fail.

## Decision

The manifest has the model with the clinic's settings (`clinic/local_spec.py`). `bind_model_columns` turns that into the one format with which requests, hooks, exports, the gate and `serve` read a record.
The gate and the fit read the exports again if the current model lacks a column of the release.

| Question | Chosen | Rejected |
|---|---|---|
| `clinic.toml` names another unit than the release | The file wins, because it describes today's records. | Freezing it misreads every record once a laboratory changes its unit. |
| `clinic.toml` no longer names the unit | The release's stays. | Following the file changes `approved` between the preparation for a removal and the removal. The two causes of a deletion look alike, so a clinic that changes to the network's unit must declare it. |
| The disk is lost | A copy of the settings is beside the certificate. The adopted digest covers which columns have settings, so without that copy the clinic answers `approval_lost`, not with another unit. | The ledger would show each clinic's FHIR codes and words to the coordinator. |
| A setting names a column that the model lacks | A unit is refused, except after a rollback, which asks no clinic. A FHIR source is unused, because it must precede its column. | Accepting every earlier model's columns: the ledger drops those models, and a clinic would then fail at a later start. |

## Limits

- A release that a clinic has never served is read with the present settings. Those lack a removed column's unit, unless another served release had it.
- A return is not compared at a clinic that has never served that release, or last served it before 0.5.0. Others [must repeat their fit](bugs/return-serves-uncompared-fit.md).
- The fit itself has no copy outside `state`. Beside the certificate it would put what was learned from patients into the directory of the keys.

`tests/enrolment/test_model_change_sequences.py` checks the rule with seeded sequences on a deployed network.
