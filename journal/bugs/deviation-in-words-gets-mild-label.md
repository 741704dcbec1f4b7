# A vital sign in words got a mild label

**Found by.** A tester, which is a model.

**Symptom.** `blood pressure noted very low` got acuity 5. So did `heart rate very slow`, `O2 dropping`, `was breathing, now not` and `slumped over and silent`.

**Cause.** `blood pressure` was a subject of which only the absence mattered. `rate` counted as a harmless attribute, and so ended the statement. Abbreviations such as `O2` were no subjects, and a denial had to be in its subject's clause.

**Fix.** Those pairs are vital functions, and a statement continues beyond `rate` and `level`. An abbreviation is doubtful beside a word of deviation. A denial without an object refers back to the last subject.

**What remains.** Of 22 model-written wordings that guided the fix, 20 got a mild label before and none after. Of 30 others, written at the same time and not inspected, 21 did and 14 still do: they name no subject.
To withhold a mild label beside every untrained clause would catch those, but also refuses [every routine remark](routine-remarks-abstain.md). Nothing in the model's words tells `dropped like a stone` from `parked the car`.

**Cost.** The abstentions of six simulated networks rose by at most 0.01 points. One of 30 harmless remarks now abstains: `low sugar diet`.

**Test.** `tests/text/test_vital_functions.py`
