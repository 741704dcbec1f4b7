# `promote --clinic` let another, re-invited clinic serve an unapproved fit (open)

**Found by** a tester (a model), in 2 of 2 directed runs.

**How it showed.** `promote v1`, `revoke X`, `promote v1 --clinic Y`. X joins on a new machine with changed notes, and
served a new fit of v1 instead of reporting `approval_lost`.

**Cause.** The promotion raises the default version for every name, but only enrolled clinics' adoptions were carried
over, so X's promotion looked open.

**Proposed fix, not run for lack of time.** In `promote_release`, build `renumbered` from `enrolled.union(index.adoptions)`.

**Test.** `tests/known_issues/test_revoked_adoption.py`.
