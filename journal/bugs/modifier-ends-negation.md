# An unlisted modifier ended a negation

**Found by.** A tester, which is a model.

**Symptom.** `headache, no prev seizure` got acuity 1.

**Cause.** [An event starts a clause](negation-reaches-run-on-clause.md) after any word but a listed modifier.

**Fix.** Fourteen more modifiers are listed, and `coughing blood` and `coughing up` are one finding. On five clinics, none of the six notes is now urgent.

**Cost.** A run-on clause after one of these words is negated again.

**Left open,** until [both readings were scored](uncertain-negation-decides-label.md). `no daytime seizure` has the form of `no insulin seizure`. Removing the rule would under-triage the second, which is worse.

**Test.** `tests/model/builtin/test_negation.py`
