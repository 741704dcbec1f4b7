# The checker does not sum a round's bytes across a takeover

Open. A model found it while testing or reviewing 0.1.0. No fix has been tried.

A round that spans a takeover can exceed the byte allowance without a violation. A standby's bytes are not counted either, which the test does not cover.

`check_traffic` groups the samples by epoch.

The expected failure is `tests/known_issues/test_checker_takeover_bytes.py`.
