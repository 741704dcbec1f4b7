# A running clinic did not replace the lost files of its approved release

Found by a tester (a model). After `state/releases` was removed or damaged, the clinic answered from memory, `export --offline` failed, and a restart would have lost the personal parts.

The files were read only on a miss of the cache. Every 10 s the clinic now compares the personal parts and the adoption with its memory and writes them if they differ, and verifies
one expert, in turn. A damaged expert makes it verify and fetch the whole release.

Cost: those reads. Damage to one of 64 experts is found within 11 minutes.

Test: `test_running_clinic_stores_a_removed_release_again`.
