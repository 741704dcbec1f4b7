# `leave` took the last readable copy

A tester (a model) once saw `leave` succeed while a head's other holders were paused. Reproduced in the coordinator's state machine.

`leave` waited only for blobs of which the clinic was a holder of record, not for its third copies. It now also waits while it has a copy that no other running inbound clinic has.

Test: `test_clinic_with_the_only_readable_copy_leaves_after_it_is_copied` in `tests/coordinator/test_retention.py`.
