# The upgrade from 0.1.0 changed labels without an upgrade step

**Found by.** A tester (a model): 2 to 6 of 50 labels changed with equal weights.

**Cause.** No fit is lost: 0.1.0 stored none, and refitted at each start too. But the changes to the reader, which the changelog listed, explain only a part. A paused network of five clinics was upgraded, and 319 test notes were compared by their most probable label, all with the new reader:

| Personal parts | Changed labels | Correct | Too mild | Summed loss |
|---|---|---|---|---|
| Exported from 0.1.0 | | 153 | 61 | 367 |
| Refitted offsets | 5 | 152 | 63 | 360 |
| Refitted offsets and the new personal terms | 13 | 159 | 62 | 348 |

The reader itself changed one label, and made two notes abstain. Most changed labels were milder, in this one run.

**Fix.** The changelog lists the refit. The code is unchanged: keeping the old fit would make the answers depend on whether a clinic was upgraded or newly installed.
