# An unmasker could confirm a guess of a shared update

Found by a model reviewer, by reading. The dither seeds in an unmasker's envelope were an unsalted hash of the clinic's clear update. An unmasker that masked a guess got the same two seeds exactly if the guess was right,
although one key share should be uniform noise. [The design](../sum-attribution.md) had accepted that for a training that repeats to the bit.

**Fix.** The hash also covers the envelope's ephemeral private key, which never leaves the clinic and is not stored. No message changes. The simulator and the synthetic trainer, which reads no notes, still use the hash alone, so their runs repeat.

**Cost.** Two networks with the same notes now differ by the dither, about one rounding step of the shared parts. They already differ by [the experts' random factors](sums-reveal-absent-clinic.md).

**Tests.** `test_an_unmasker_cannot_confirm_a_guessed_update` in `tests/masking/test_shared_parts.py`. The two tests that recompute a cluster's sums remove the secret in the nodes, and keep their assertions.
