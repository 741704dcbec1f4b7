# A head counted as lost although clinics had installed it

**Found by** a review (a model), by reading. It reproduces with whole nodes on the virtual clock: both holders of a new head lose their disks while the other clinics withhold their reports, as during a long fit.
The coordinator listed the head as lost, and had restored no copy after 90 s. With a held parent, it replaces such a head after 30 s. This is beyond the fault model.

**Cause.** A clinic reports a version only once it has fitted its personal parts, and has downloaded its other experts.

**Fix.** When a head first appears lost, the coordinator asks every clinic with `FindHeads`. One that has it answers at once, and repair copies it from there. It costs one small message to each clinic, only after such a loss.

**Test.** `tests/coordinator/test_unreported_head.py`.
