# A note with serial vital signs froze a clinic

**Found by.** A tester, which is a model.

**Symptom.** With six sets of `HR 88 BP 124/80 RR 16 ...` on one line, in a request or an export, `/healthz` got no answer for over 15 s.

**Cause.** Three alternatives match each name. The pattern for labels that follow their values tried every combination of them over 12 pairs, and held the GIL.

**Fix.** Each name is an atomic group that includes the test of what follows it. 100,000 such characters take about 1 s, and the tester's cluster script passes.
Of 30,000 random runs of labels and values, one is read otherwise than in 0.2.1: in `78% SpO2 16 sats 36.8 bp sys 98%`, 36.8 is no longer a pressure.

**Failed attempt.** Preferring the name that a separator follows, also in runs that start with `78% SpO2`, changed 6 of those readings.

**Test.** `tests/model/test_mention_order.py`
