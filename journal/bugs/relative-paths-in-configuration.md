# A relative `model_factory` started at the working directory

Found by a model tester. The manual says that relative paths start at the configuration's directory, but a clinic under the shipped unit looked for `/model.py`, and did not start.

**Cause.** Only fields of the type `Path` were resolved. **Fix.** So are the files in `model_factory`, `other_model_factories` and an SQLite `sql_url`.

**Test.** `tests/test_config.py`.
