# One cut-off clinic made a rollback to a release fail

**Found by** a tester (a model), as a regression of [the check of a rollback's holders](rollback-to-unreachable-holders.md). With one of seven clinics cut off from its peers, 4 of 6 rollbacks answered 503 after a minute.

**Cause.** The rollback requested a copy to replace the isolated holder, but records it only in its commit. The surplus collector still counted the isolated holder, and discarded
that copy within 4 s. With 64 experts, the copies rarely all existed at one attempt.

**Fix.** While a holder of record is isolated, the collector neither discards copies of its blobs nor trims their holders, as for a silent holder.

**Measured.** On a cluster, 6 of 6 answer 200 in about 1 s, with back-to-back and hourly rounds.

**Cost.** Those surplus copies use disk space until the links return or the version expires, also under a disk limit.

**Test.** `test_the_copy_that_replaces_an_isolated_holder_is_kept_for_the_next_attempt`.
