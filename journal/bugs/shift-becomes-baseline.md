# A shift's warning ended while the shift persisted

**Symptom.** Status stopped naming a clinic with a reversed label scale after 24 rounds, which is a minute of back-to-back rounds.

**Cause.** The shifted rounds filled the baseline.

**Fix.** A round with a shift does not enter that figure's baseline. A restart still resets it, which is how an operator accepts a change.

**Failed attempt.** That alone lost a reversal in appended notes: it moves a label's share by 12 points, noise took that under the threshold of 10, and
those rounds entered the baseline. A reported shift now ends at half of the threshold.

**Test.** `tests/clinic/test_shifts.py`
