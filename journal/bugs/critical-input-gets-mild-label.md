# Critical input still got a mild label

**Found by.** A tester, which is a model.

**Symptom.** `RR 34. RR 8` and `responds to pain` got acuity 4, and so did `RR 4` in a network of 0.4.0.

**Cause.** Only one value of a vital sign is used, and the other was dropped without a report. `pain` was harmless beside every subject. In revision 1, a collision passed for a trained value.

**Fix.** An unused severe value on the other side of normal is reported, and withholds a mild label. Pain is a stimulus beside a response. Revision 1 withholds a mild label beside every value beyond the outermost threshold.

**Still open.** `was breathing, now not` matches no rule. `Alert and oriented x3` made 87 of 433 urgent notes mild, and the word `and` alone 85 (69 of 435 with a model of 0.4.0): that model has learned a weight for it.
Four trained remarks made 52 mild, and eight copies of them 53, so repetition is not the cause. Removing the terms of function words would change every new model, and was not tried.

**Test.** `tests/model/builtin/test_critical_input.py`, `tests/text/test_vital_functions.py`
