# A clinic reported a download failure before the initial weights existed

Found by a model that read the docs. In a network started from an export, a clinic that started before the supplier reported `download_failed`.

- **Cause:** Attempts to download a version 0 without holders counted as failures.
- **Fix:** They are not reported, and the count starts again once the version has a holder.
- **Cost:** None.
- **Tests:** tests/serving/test_refresh.py.
