# Personal parts did not match the served weights

Found by a tester (a model). A restarted clinic answered without personal parts, a clinic that missed a rollback never refitted, and PyTorch personal tensors kept their damage.

- **Cause:** Only a round's closing fitted them, the PyTorch fit continued from its previous result, and a failed fit did not hold predictions.
- **Fix:** The PyTorch fit starts from the initial tensors. A clinic recognises a rollback from its heads, and holds predictions until it has refitted. The last fit is stored, and stands in if a restart cannot fit. Without it, the clinic answers 503 and later abstains with `unfitted_model`.
- **Cost:** 8 personal passes a round instead of 1 for PyTorch. After a rollback a prediction waits up to 10 s, and then gets 503.
- **Failed attempts:** The first version answered 503 for as long as the fit failed, and kept an old disk's stateful fit for newer weights.
- **Tests:** tests/clinic/test_restored_answers.py, tests/clinic/test_initial_personalisation.py, tests/model/pytorch/test_reproducible_answers.py.
