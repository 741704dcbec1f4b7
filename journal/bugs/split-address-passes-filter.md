# An e-mail address of dictionary words passed the filter

**Found by.** A tester, which is a model.

**Symptom.** A custom encoder received `cath @ live. ca`, `cancer. /smith` and `Stone @ 10.30`.

**Cause.** [The split of attached words](identifier-includes-finding.md) cannot tell `collapsed@home.now` from `cath@live.ca`.

**Fix.** A token with a path is never split, and one with `@` only before a time and without a likely name. The others are removed, and allow only
an urgent label, now also in a column of free text. On five clinics, the encoder received none of the five addresses.

**Cost.** `collapsed@home.now` and `hit head@10.30` lose their finding, and get an abstention unless the rest is urgent.

**Test.** `tests/text/test_layouts.py`, `tests/model/test_categories.py`
