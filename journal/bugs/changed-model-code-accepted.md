# Changed custom model code was accepted

Found by a model that read the docs, and reproduced in a test. A factory with another tokeniser and equal shapes was loaded without a message.

- **Cause:** Only the name, the labels, the shapes and three settings were compared.
- **Fix:** The PyTorch adapter records the tokens of eight fixed texts, and their logits under weights that are derived from a hash. Loading compares them, the logits with a tolerance. A hash of the source would refuse a changed comment and miss an imported tokeniser.
- **Cost:** Two forward passes and one overwrite of the module at each start. A harmless change of padding is refused too.
- **Tests:** tests/model/pytorch/test_changed_code.py.
- **Limit:** A network created by 0.1.0 has no record of its original code. Other trainers are probed since [0.3.0](../users-own-models.md).
