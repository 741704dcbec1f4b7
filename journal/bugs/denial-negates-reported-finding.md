# A denial negated a reported finding after a comma

**Found by.** A tester, which is a model.

**Symptom.** `sore throat. denied fever, reported seizure` got acuity 5, as did seven similar notes. On five clinics, all eight now get 1.

**Cause.** Only a few verbs in the present tense ended a negated list, and `or` negated every item before it.

**Fix.** A reporting verb, a word such as `possible`, or a symptom after `not VERB,` makes the rest of the list ambiguous, and so affirmed, unless `, or`
closes it. `new` and `active` do so for their own item. No word is newly negated.

**Cost.** `denies fever, new weakness` can now be over-triaged. No generated or public text of a corpus of 42,000 changed.

**Failed attempt.** Ending the list at every `witnessed`, and after every verb, affirmed `no LOC, witnessed seizure or vomiting` and `not vomiting, diarrhea or fever`.

**Left open,** until [both readings were scored](uncertain-negation-decides-label.md). Unlisted words (`denies fever, second seizure`), `no seizure until today`, and forms such as `Fever No Seizure Y`. No fix was tried for the last two.

**Test.** `tests/model/builtin/test_negation.py`
