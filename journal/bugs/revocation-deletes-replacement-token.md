# A waiting `token revoke` deleted the replacement token

**Found by** a tester (a model). A monitor scraped the standby, so `token revoke` waited up to 30 s for its lease. A token of the same name, created meanwhile, got 200, and 401 once the command had ended.

**Cause.** After the request, the command wrote a cutoff to this machine's file, dated after the wait. The coordinator imported it into the ledger.

**Fix.** That cutoff is computed before the request. It covers each token that the file had then, and a replacement is dated at or after the ledger's later cutoff.

**Cost.** None. No attempt failed.

**Test.** `test_a_waiting_revocation_keeps_a_replacement_token`.
