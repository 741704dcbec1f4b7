# Layers that fold in eval() ignored training

Found by a tester (a model). A LoRA model's predictions did not improve.

- **Cause:** Weights were loaded in evaluation mode, after the fold.
- **Fix:** Tensors are loaded in training mode, and copied again after unfolding to remove its rounding error.
- **Cost:** A module that overrides `train` recopies its loaded experts at each load.
- **Tests:** tests/model/pytorch/test_reproducible_answers.py.
