# A high oxygen flow was read as a second saturation

**Found by.** A model, in a review of [an earlier fix](second-reading-dropped.md).

**Symptom.** The cell `97% on 70 L/min` was an `unreadable_value`.

**Cause.** Every number from 61 to 89 in a remark counted as a saturation, because the `L` of `98, 78 L` is a flag.

**Fix.** A number with a unit of flow is a flow. So is one with a bare `L` after `on`, or beside a high-flow device. Like a lower flow, it reaches the model as prose.

**Test.** `tests/model/test_later_readings.py`

**Regression.** The first fix deleted the flow from the remark, so `60% on 15L O2` became `60% O2`, a share of oxygen, and a second reading was dropped. A second tester found that. A separator now replaces the flow.
