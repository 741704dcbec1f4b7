# A missing space made a finding part of an identifier

**Found by.** A tester, which is a model, while checking [the fix for bare domains](spaced-date-and-bare-domain.md).

**Symptom.** `syncope.edu given` lost `syncope`, and acuity 1 became 5. So did `1400-syncope`, `syncope@10.30` and `syncope.nhs.uk`.

**Cause.** The patterns for addresses and numbers take every attached word, and the removal of an identifier counted as harmless.

**Fix.** `text/attached_words.py` inserts the missing space: after a clinical word or a short number before `edu`, `gov`, `net` or `org`, around an `@`
before a time, and between a word and a long number. An address that may still include a finding is removed, and allows only an urgent label.
On five clinics, the first three notes now get 1 and the last an abstention.

**Cost.** `stroke.org` and `visit-4821` leave their word. `example.org` and `stroke.team@x.com` withhold a mild label. No generated, MIMIC-IV-ED demo or
Banking77 text changed.

**Failed attempt.** Splitting after any dictionary word let the name of `example.org` pass.

**Test.** `tests/text/test_layouts.py`
