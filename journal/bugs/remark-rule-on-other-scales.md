# Labels 1 to 5 that are no acuities lost up to 10 points

**Found by.** A tester, which is a model, as a regression of [revision 3](remark-makes-note-mild.md).

**Symptom.** With 5 as the most urgent label, six clinics scored 56.4 instead of 66.1. With five unordered classes, they scored 58.9 instead of 65.4.

**Cause.** The labels' names alone switched on the rule for remarks, which moves answers to 1 and 2.

**Fix.** The rule also needs the learned `label_order`, and emergency words that do not point to the last labels. The tester's reversed scale now scores 66.8.
The words' score is +3.8 there, and -1.9 to -3.7 on four true scales; the limit is +1.5. The rule stayed on in all 20 simulated networks of 3 to 20 clinics with true scales.

**Wrong guess.** The weight of a critical vital sign gives the direction. On NEISS, where 0.2% of the notes have one, it pointed the wrong way.

**What remains.** A reversed scale whose notes have no listed emergency word still gets the rule.

**Cost.** One check for each shared version, and none for a prediction.

**Test.** `tests/model/builtin/test_critical_input.py`
