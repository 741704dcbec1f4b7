# A model change dropped a clinic's notes or fit, or all weights

**Found by.** Two testers (models), on clusters.

| Symptom | Cause | Fix |
|---|---|---|
| `model set` dropped the last valid notes of a refused or unmounted export, and with them the fit. | The reader and the stored fit belonged to the model. | The reader stays while the labels and columns do, and the stored fit while only training settings change. |
| `model replace` passed although a FHIR export had a removed label. | The check ignored errors that refuse only some visits. | A new error that costs notes makes the clinic unready. |
| A new vocabulary reset every weight of a 0.1.0 network. | The command built a spec with today's gate. | A change of only the vocabulary keeps the spec. |

**Cost.** None.

**Tests.** `tests/enrolment/test_model_change_faults.py`, `tests/clinic/test_local_spec.py`, `tests/cli/test_vocabulary_replacement.py`.
