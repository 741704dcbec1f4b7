# A negation reached into a run-on clause

**Found by.** A tester, which is a model.

**Symptom.** `sore throat, no phlegm-syncope today` got acuity 5. On five clinics it now gets 1.

**Cause.** Only about 35 words ended a negated finding, and none did in the item after `or`.

**Fix.** About 80 more symptoms end one, as does any word with a suffix such as `-itis` or `-ness`. An event such as `collapsed` starts a clause after any
word but a modifier. The rest of the item is ambiguous, and so affirmed. `no palpitations/syncope` and `no seizure activity` stay negated.

**Cost.** `no phlegm palpitations` now affirms the second word. No generated, MIMIC-IV-ED demo or Banking77 text changed, nor did 1,093 short phrases of the first two after `no`.

**Left open,** until [both readings were scored](uncertain-negation-decides-label.md). In `no insulin chest pain`, neither word at the boundary is listed. Ending the scope at every word would affirm `no left chest pain`.

**Test.** `tests/model/builtin/test_negation.py`
