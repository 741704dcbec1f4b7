# A complete denial negated the findings after it

**Found by.** A tester, which is a model.

**Symptom.** `- fever denied` above `- chest pain`, `Smoking: pt denies` above `Chest pain`, and `Covid: negative Symptoms: chest pain` got acuity 3 or 4 instead of 1 or 2.

**Cause.** The new layout rules took any line that ends in a denial as a heading or as incomplete, deleted a following label, and read `positives and negatives:` as a denial.

**Fix.** A heading without a colon has no object of its own and is no item of the same list. A final `denies` continues only if it answers no field, its line is full or its sentence has nothing else, and no capitalised word follows.
The cost is over-triage: the findings of `Denies symptoms: fever`, or below `ROS: pt denies`, stay affirmed.

**Test.** `tests/text/test_line_breaks.py`
