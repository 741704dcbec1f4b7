# A deleted export kept determining the clinic's answers

**Found by.** A tester (a model).

**Symptom.** A clinic's only export had a reversed scale, and was deleted after the rollback. Three rounds and a restart later, 40 of 119 labels were right, against 77 before that export.

**Cause.** Without notes, a trainer keeps its personal parts, and the clinic stored them as a fit of each new version.

**Fix.** If no read error explains the missing notes, the fit is discarded at the next new version, or after 60 s. The clinic then answers from the shared model.

**Rejected.** Discarding it at once would change the answers whenever an export job deletes its file before it writes the next.

**Cost.** An empty mount point looked like a deletion, until [a later fix](empty-mount-point-drops-fit.md).

**Test.** `tests/clinic/test_missing_notes.py`. The tester's cluster has 77 of 119 right, also after a restart.
