# `make test` failed without PyTorch

**Found by.** A model, running `make test` in a fresh clone on 2 cores. CI installs PyTorch, so it never showed there.

**Cause.** `test_reproducible_answers.py` imports from a module that pytest had already skipped, and therefore left half initialised.

**Fix.** It skips itself first.

**Test.** `make test` in a fresh clone, whose collection failed before.
