# Signing out left the token at the other coordinator

**Found by.** A tester, which is a model.

**Symptom.** After a takeover link, "Sign out" and Back, the old coordinator's page showed the fleet, or a link that signed in again. A revoked token was told that it lacked a scope. A standby that could not take over linked to the dead coordinator as its standby.

**Cause.** `sessionStorage` belongs to an origin, and the link copied the token. The page did not tell 401 from 403, or the coordinator that it had followed from a standby.

**Fix.** The link moves the token, and a page keeps a stored token only for a reload. Signing out also reaches the origin's other tabs. A chain of redirects through all coordinators was rejected, because the old one is usually down.
A standby without a leader links to its former leader only once that answers `readyz`.

**Test.** `tests/coordinator/dashboard/test_takeover.py`, over HTTPS and behind proxies, and the token tests of `test_operator_steps.py`.

**Cost.** Returning to the page with Back asks for the token again. A second tab that is signed in at another origin needs its own sign-out.
