# A label took the number before it, and times counted as readings

**Found by.** A tester (a model), checking [the fix for values before labels](flagged-vital-sign-unused.md). No release had it.

**Symptom.** `temp 100 SpO2 78 tachy` got acuity 4 instead of 1. `on 28% O2` was a saturation, `for 2 hr, 7/10 pain` a heart rate, and `HR 80 at 14:30` got no answer.

**Cause.** A run of two or more pairs skipped every guard of a single pair. The search for unread values also passed over readings that had been used.

**Fix.** A run without punctuation keeps its labels first if a word precedes it or a finding ends it. Durations, findings and supplied oxygen stay text.
Minutes, and a range or a decimal after an integer reading, are no second reading.

**Wrong guess.** A preceding word was at first taken as proof of that order. Another tester showed that `cough with 78% SpO2 96 HR` then got acuity 4.
A unit before its label now settles the order, and a critical value in an ambiguous run is reported.

**Cost.** `bed 12 HR 80 SpO2 98 BP` gets no mild label.

**Test.** `tests/model/test_mention_order.py`
