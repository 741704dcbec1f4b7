# The merge reserve made an outbound-only clinic drop its contributions

**Found by** a tester (a model), as a regression of [an earlier fix](contributions-fill-disk-limit.md).

**Symptom.** With `int4` experts of 1 MiB, an outbound-only clinic saved 16 of 16 contributions at a `disk_limit_mb` of 1.3, and 4 at 1.9.

**Cause.** Every clinic reserved space for a merge's result, although an outbound-only one is never a root.

**Fix.** Only inbound clinics reserve it. One cluster run then saved 16 of 16 at 1.9.

**Unchanged.** An inbound clinic whose free space is just above the reserve admits fewer contributions than one just below it, which cannot be a root.

**Failed attempts** at that part, each simulated for 12 rounds on one or two seeds:

| Rule | Result |
|---|---|
| Contributions always get half of the reserve | At a limit of 7,200 bytes, one run merged nothing instead of 22 contributions: no two clinics kept room for a result. |
| Without the reserve, a clinic admits one contribution | This is monotonic only by refusing more. With `int4` at 2.25 MB, the merged contributions fell from 119 to 90, and from 104 to 63, although they rose with tiny experts. |

**Test.** `test_only_an_inbound_clinic_reserves_space_for_a_merge`.

**Expected failure** for the open part: `tests/known_issues/test_merge_reserve.py`.
