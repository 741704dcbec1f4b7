# The wrong text columns were read

**Found by.** A tester, which is a model.

**Symptom.** `--text-column text` was ignored in a network whose column is `complaint`. `serve --config` dropped `[notes]`, and clinics
could read different columns.

**Cause.** `text` is also the default, which means the network's columns, and configuration files spell that default out.

**Fix.** An explicit `text` is passed on as `Text`, which matches the same column. The other two were already fixed: `serve` takes
`[notes]`, and a new network always records its columns, so a clinic with others refuses to start.

**In a network of 0.1.0 without columns,** `serve` gave the clinic's labels for all 391 records. A clinic that lists one column less still answers, with
208 other labels. `status` names it in a warning; its own `doctor` does not.

**Test.** `tests/data/test_misread_files.py`, `tests/cli/test_columns.py`

`join --text-column text` writes `Text` too. In a configuration file, `["text"]` must keep meaning the network's columns, because
released versions wrote it as the default.
