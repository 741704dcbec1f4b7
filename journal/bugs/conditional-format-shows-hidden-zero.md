# A zero under a conditional number format stays a zero

**Found by** a tester, which is a model: under `[>0]0;""`, a cell that displays nothing is the measurement 0, as docs/data.md says.

**Tried and undone.** Reading that cell as empty suits a blanked formula. But through `predict`, a real age of 0 then got acuity 5 instead of 1.
Dropping a stored value is the worse error, so the documented reading stays.
