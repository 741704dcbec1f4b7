# Threads shared PyTorch's generator

**Found by.** A tester, which is a model.

**Symptom.** After a restart, the `approved` model of a module with a random non-persistent buffer got 22 to 71 of 200 labels right, instead of 197.

**Cause.** The release's module was created from the process-wide generator, while the personal fit reseeded it and drew dropout masks.

**Fix.** One thread at a time owns the generator. Training releases it between steps and while it fetches an expert, and then continues its own
sequence. A lock around the whole training would have made a release wait for unreachable peers. On five restarted clinics, no answer changed.

**Cost.** Creating a module and a training step wait for each other. So do the predictions of a model that draws numbers in evaluation mode, which one more forward pass at the start detects.

**Test.** `tests/model/pytorch/test_randomness.py`

**Regression.** The first fix held the generator while all notes were routed. With a noisy gate and 20,000 notes, a second tester saw predictions wait for 14 to 21 s. It is now held for one batch, and the slowest of 256 took 0.22 s, against 0.02 s in 0.2.0.
