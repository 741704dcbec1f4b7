# The neural model answered beside untrained emergency terms

**Found by.** A tester, which is a model.

**Symptom.** `sore throat, anaphylaxis` got a mild label, with nothing in `ignored`.

**Cause.** The neural trainer reported no untrained word at all, because its encoder reads every word.

**Fix.** It applies the built-in test for rarely trained emergency terms. Other new words are still left to the encoder.

**Cost.** More abstentions in small neural networks; not measured.

**Test.** `tests/model/neural/test_model.py`
