# A recovering witness could not join after a label change

**Found by** a tester (a model). A coordinator without its state waited for a witness, and `join` refused the new host's exports, which had a later label. The ledger stayed down.

**Cause.** That coordinator knows only the founding model, and `join` checked the exports against it.

**Fix.** With a `--recover` token, `join` does not check the notes, and a member loads the newer of its stored model and the coordinator's. A bad export is then reported by the running clinic instead.

**Test.** `test_member_takes_over_a_witness_with_labels_that_the_restored_coordinator_does_not_know` in `tests/enrolment/test_recovered_witnesses.py`.
