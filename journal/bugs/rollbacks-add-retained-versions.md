# Rollbacks added retained versions

Found by a model, in a [directed schedule](../directed-check.md): after 760 rollbacks, one lost disk left 54,386 versions to repair.

Versions expire by their merge count, which a rollback to unchanged weights does not raise. A rollback now keeps only the first of consecutive equal versions, which restores all of their rounds, and the head.
Its record has `prunes_repeats`, so that earlier ledgers replay as before.

Test: `test_repeated_rollbacks_retain_a_bounded_number_of_versions` in `tests/coordinator/test_retention.py`.
