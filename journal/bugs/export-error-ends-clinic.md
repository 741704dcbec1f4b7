# One export line ended the clinic at every start

**Found by.** A tester and a reviewer (models).

**Symptom.** An attachment with `charset=undefined` ended the clinic and its witness. By the code, an unexpected exception while masking, storing or uploading left a submission without its event.

**Cause.** The codec `undefined` raises UnicodeError, and each boundary caught only its expected type.

**Fix.** `convert_input_errors` turns any exception of a line, a file or their combination into an InputError with only its type. The last valid notes stay. The author's three jobs use `convert_job_errors`.

**Cost.** After a failed combination, the notes stay as they were until the next change of a file.

**Tests.** `tests/data/test_export_errors.py`, `tests/data/test_fhir.py`, `tests/clinic/test_author_errors.py`.
