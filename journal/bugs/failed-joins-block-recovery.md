# Six failed joins blocked the `join` that a ledger recovery needs

- **Found by** a tester (a model). With the ledger down, a `--recover` token got `allowance_used` after six failed joins of that name.
- **Cause.** Without a bucket, `EnrolmentLimit` admitted six requests for each name and path, and failed ones counted.
- **Fix.** Without a bucket, only `doctor` is limited.
- **Cost.** A loop of joins in an outage gets replies instead of refusals, which already cost a handshake each.
- **Test.** `test_coordinator_without_the_ledger_admits_every_join`.
