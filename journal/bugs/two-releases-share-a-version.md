# `pip install --upgrade` installed nothing

**Found by.** A tester, which is a model.

**Symptom.** The first release stayed installed.

**Cause.** Both releases had the version 0.1.0.

**Fix.** This release is 0.2.0, and `status` lists the clinics' versions.

**Test.** `tests/test_version.py`
