# A clinic that waited to leave approved a release without its personal parts

Found by a tester (a model). While `leave` waited for a merge, a promotion gave 12 of 119 notes a milder label than the same weights had in `latest`.

`leave` turns training off, and the fit of a release read that flag in place of the configured `train`. It now reads the setting, which costs a leaving clinic one fit.
On the tester's cluster, none of the 119 labels then differed.

Test: `tests/clinic/test_leaving_release_fit.py`.
