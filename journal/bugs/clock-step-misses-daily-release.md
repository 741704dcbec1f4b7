# A clock step missed the daily release

Found by a tester (a model). After the wall clock had advanced by a day, as after a suspend, no checkpoint was created, and new releases were dated a day early.

The coordinator read the offset between its wall clock and its monotonic clock once per epoch. It now compares it before every flush. On a cluster, the next day's checkpoint then appeared.

Test: `tests/deterministic/test_clock_step.py`.
