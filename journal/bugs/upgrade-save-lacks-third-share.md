# During an upgrade, saves committed without a third key share

**Found by.** A tester (a model), on a running cluster of 49f2097e that was upgraded while one domain was down.

**Symptom.** A save had key shares in two domains. After the loss of its author's domain it never merged. It had counted as under-replicated.

**Cause.** Earlier ledgers have no share keys. A domain without one looked like a domain without inbound nodes, so the exception for two domains applied.

**Fix.** At the first join on the new release, the state notes the members of the domains that have ever held copies. While such a domain has no key and one of them has not
joined again, a save that needs its envelope waits, and status names those members.

**Cost.** Most training waits until each of three domains has run the new release once, or its absent nodes are revoked. An earlier ledger
[does not say which members are inbound](upgrade-guesses-inbound-members.md).

**Test.** `test_save_waits_for_the_first_share_key_of_the_third_domain`.
