# A cue that was detached from a number negated the complaint

**Found by.** A tester, which is a model.

**Symptom.** `seizure (MRI-2023-negative)` and `NO-482193: unresponsive` got acuity 4 instead of 1.

**Cause.** [The split of attached words](identifier-includes-finding.md) kept a cue although its object was removed with the number.

**Fix.** Only a cue such as `not` is detached, from a bare number and before a word. Any other is removed with the identifier, and allows only an
urgent label. `No` before digits is a part of the identifier. On five clinics, none of the six notes is now under-triaged.

**Cost.** `cough, PCR-2024-neg` gets no mild label.

**Test.** `tests/text/test_layouts.py`
