# Unrelated text can get an acuity (partly open)

**Found by.** A model, in a review of the journal.

**Symptom.** With `--vocabulary none`, a simulated network of five clinics with short synthetic complaints answered 2,000 of 2,000 texts of
three nonsense words.

**Cause.** Such a network required no known word, and hash collisions make about one word in 30 look known.

**Fix.** Without a vocabulary, one known word is always required, and none of the 2,000 is answered. Cost: such a network abstains on a
complaint of only new words. In networks with more words, [a Bloom filter](../abstention.md#unrelated-text-and-the-filter-of-known-words) confirms the known word.

**Failed attempt.** On a network of 60 synthetic clinics, lowering the accepted collision rate from 3.5% to 0.2% cut the familiar nonsense from 308 to 26 of 2,000
texts. It also cut the familiar complaints of the MIMIC-IV-ED demo from 195 to 115 of 222, so the rate is unchanged.

**Test.** `tests/model/builtin/test_collisions.py`, with an expected failure for a text that has a trained clinical word
