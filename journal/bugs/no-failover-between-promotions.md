# A client could not fail over between two promotions of one release

**Found by.** A tester (a model), on five clinics.

**Symptom.** After `promote r1` and `promote r1 --clinic A`, a client that had used A got 503 from every other clinic, although all served `r1`. A staged rollout had the same effect.

**Cause.** The approved version is the promotion's sequence, so A's was higher than the others' for good.

**Fix.** A promotion also names the release's other clinics, and the same batch records their adoption of it with the digest that they had. They fit nothing, so a clinic
that has lost its personal parts still needs its own approval. The tester's script now gets an answer.

**Cost.** For each such clinic, one record, one message and one verification of its release files in each promotion.

**Unchanged.** A clinic that serves an earlier promotion of another release refuses that client, as the second promise requires.

**Test.** `test_clinics_of_one_release_share_its_version_and_keep_their_models`
