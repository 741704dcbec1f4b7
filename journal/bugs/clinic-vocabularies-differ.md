# A clinic without the others' vocabulary answered differently

**Found by.** A tester, which is a model.

**Symptom.** It gave acuity 4 where the others gave 1, and nothing reported the difference.

**Cause.** Its filter removed a word on which the others had trained. An unknown word caused an abstention only as a large part of the note.

**Fix.** An unknown word for which the shared frequency tables show training allows only an urgent label. Cost: by the sketch's design,
about 3.5% of other unknown words collide and do the same.

Each clinic also reports 16-bit digests of its vocabulary and its columns, and `status` and the dashboard name those that differ from most.

**Test.** `tests/model/test_categories.py`, `tests/cli/test_health.py`, `tests/coordinator/dashboard/test_input_warnings.py`
