# `doctor` named no remedy on a former witness host (open)

**Found by** a tester (a model), three times.

**How it showed.** After the runbook's witness replacement, `doctor` on the healthy former host always failed with only
`the key of witness-3 is revoked`.

**Cause.** The host's configuration keeps `[witness]`, and `_check_membership` passed the coordinator's refusal on.

**Done.** The runbook says to delete `[witness]`. For lack of time, the message is unchanged and has no test.
