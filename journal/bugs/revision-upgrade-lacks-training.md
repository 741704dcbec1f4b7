# The steps to revision 3 promoted a model that abstained on 13%

**Found by.** A tester, which is a model, before the release.

**Symptom.** In a network of 0.4.0, `model replace --model-option revision=3` and a promotion raised the abstentions from 3 to 160 of 1,200.

**Cause.** Revision 1 has not trained the vital signs' terms. The manual omitted the promotion before the command and the ten rounds after it.

**Fix.** The manual and the changelog have both steps. The command itself does not warn.

**Test.** `tests/test_manual.py`
