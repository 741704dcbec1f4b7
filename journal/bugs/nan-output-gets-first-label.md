# An output of NaN got the first label

Found by a tester (a model). A note without tokens made a mean-pooling model return NaN, and got a label.

- **Cause:** `argmax` selects the first NaN.
- **Fix:** The row abstains with `invalid_output` and uniform probabilities.
- **Cost:** One pass over the probabilities.
- **Tests:** tests/model/test_abstention.py.
