# Removing a time put the finding into a denied list

**Found by.** A tester, which is a model.

**Symptom.** `sore throat. denies fever, 1400-seizure` got acuity 5. 495db2e abstained.

**Cause.** [The split of attached words](identifier-includes-finding.md) keeps the finding and removes the number, which alone marked the item
as a statement. The model reads `denies fever, seizure`.

**Fix.** A split after a negation cue in the same sentence allows only an urgent label. The filtered text is unchanged, so training still reads the
finding as negated. On a cluster, all four notes of the case now get `unreadable_input`.

**Cost.** A harmless note of that form, such as `no fever, cough-1400`, gets no mild label either.

**Left open,** until [both readings were scored](uncertain-negation-decides-label.md). `denies fever, seizure 1400` and `denies fever, seizure on 14/03/2024` lose their number without a split, as on 495db2e.
In `denies fever, seizure last night`, no listed word marks a statement. No fix was tried: to abstain on every removed number after a
cue, or to affirm more items, changes the answers to ordinary denials, and that cost has not been measured.

**Test.** `tests/model/test_ignored.py`.
