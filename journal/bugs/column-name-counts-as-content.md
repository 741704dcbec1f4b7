# A custom model labelled an empty record

Found by a tester (a model). A record without words or values got a label.

- **Cause:** The column's name counted as a word.
- **Fix:** `is_empty_text` ignores columns without a value.
- **Cost:** Not measured.
- **Tests:** tests/model/test_abstention.py.
