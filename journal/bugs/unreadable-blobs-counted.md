# Unreadable blobs counted as copies

Found by a tester, which is a model. A holder's reads failed with EACCES, the other holder lost its disk, and a release could not be restored.

Such an error was only logged. The blob is now reported as lost but kept, and reported as held once a read succeeds. A listed blob is also
verified before it is acknowledged again, which costs one read.

Tests: `tests/clinic/test_replaced_state.py`.
