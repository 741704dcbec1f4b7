# `--masking` with a dense encoding created a network without masks

Found by a model while it checked the documented limits of masks. `peermoe init --masking --encoding float32` exited with 0, and printed `Masking: off`. Only `lowrank` has masks, and nothing compared the two options.

**Fix.** The combination is refused. A dense `--encoding` alone still turns masks off, as `init` and `status` say.

**Test.** `tests/cli/test_masking_option.py`.
