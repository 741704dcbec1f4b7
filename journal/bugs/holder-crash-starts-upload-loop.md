# A holder's crash started a loop of uploads

**Found by.** A tester (a model), on a running cluster.

**Symptom.** With three inbound clinics, a round used many times its usual server bytes and emptied the token buckets.

**Cause.** Each report of the remaining holder was answered with `Holders`, which started an upload, which caused the next report.

**Fix.** Only a declaration is answered with `Holders`, and the author's back-off paces those.

**Cost.** None.

**Tests.** `tests/coordinator/test_domain_rule.py`.
