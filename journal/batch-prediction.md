# The built-in model's batches

**Problem.** `builtin` answered 5,000 to 6,400 notes a second, against a target of 10,000. Four fifths of the time was Python that runs for each note: the filter 34%, the features 29%,
and the other readings of negations 18% (cProfile, generated notes). The layers took 5%.

**The limit.** A note has about 22 words. One split and one dictionary lookup for each, the layers and the answer's JSON come to about 25 microseconds, or 40,000 notes a second on one core (estimated from the profiles' shares).

| Change | The removed work's share of the profile before it |
|---|---|
| A note is tokenised and its negations are found once. The other readings and the checks of untrained words read that result, and no longer hash the text again to find a word's spelling. | About 10% |
| Each word's cache entry says which searches for identifiers it can start. Before, up to five patterns scanned every note. | 11% |
| The model's tokens, and their checksums, come from caches of words. Only a note with a sign at a word's edge runs the pattern. | About 12% |
| A pair of words is hashed directly, and not as a note | 11% on real notes, which seldom repeat a pair |

The shared machine's timings varied threefold, so no change was timed alone.

`python -m benchmarks.predict --runs 1 --duration 3`, on 32 dedicated AMD EPYC cores, during rounds; three alternating runs of 3a2d2f7f (with the option `--data` added) and 4484c8a6, each on two clinics:

| Notes a second | Before | After |
|---|---|---|
| Generated notes, 5 labels | 5,500 to 6,600 | 10,200 to 11,800 |
| NEISS narratives, 17 labels (`--data`) | 4,400 to 5,200 | **6,400 to 8,600** |

The caches added 5 to 18 MB to a clinic on real notes.

**The same answers.** With stored weights, the filter's output, the features and the predictions were compared with 49f2097e's on 191,000 notes: NEISS, BANKING77, both generators and every text of the tests.
22,000 spliced test texts and records followed. Only the order of the words in `untrained_words` differed. That was before [the rule on everyday words](abstention.md#unrelated-text-and-the-filter-of-known-words) was extended.

**What stands in the way on real notes.** Their profile is flat (py-spy on the prediction process): 39% the filter, of which 8 points are the rules for capitals and 5 are new words; 19% the features;
14% the layers and 7% the answer, which both grow with the labels; 9% the other readings. No line has over 7%. The next factor needs a second process, or compiled code.

**Wrong guesses.**

- That an optional space before the token pattern would be enough. The pattern still took 12%.
- That the garbage collector mattered. It takes 1 to 2%.
- That the rules could be merged to shorten the code. Five modules decide whether a word is a name, and three list negations, but each differs on some input, so a merge would change answers.
