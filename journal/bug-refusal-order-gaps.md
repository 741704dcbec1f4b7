# Two refusals do not end an earlier request (open)

**Found by** a model, in the limits of [an earlier fix](bug-refused-delta-saved-later.md).

| Case | Why it is open |
|---|---|
| A proxy forwards an earlier request after the 409. | Its bytes and its arrival equal those of a new request, which must be checked again. A fix needs a request identifier from every client. |
| `base_version` is more than 64 above the expert's last number. | Recording these refusals made `test_backlog_of_declarations_drains_within_the_allowance` miss its limit. No other fix was tried. |

**Tests.** `tests/known_issues/test_refused_deltas.py` has an expected failure for each.
