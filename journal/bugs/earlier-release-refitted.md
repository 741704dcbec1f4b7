# Going back to an earlier release served a new, unevaluated fit

Found by a tester (a model). After 18 later releases were evaluated and the last was promoted, promoting the first again changed 4 to 7 of 300 labels at every clinic.

A clinic kept the personal parts of 16 releases, by the age of their files, so those of a long-served release went first, and the promotion fitted new ones. The coordinator now
lists the existing releases in its description of one, and a clinic keeps the parts of each release that it has fetched until that release is deleted.

Cost: about 17 bytes for each release in that answer, and two copies of the personal parts for each evaluated or promoted release.

Test: `test_personal_parts_are_kept_for_as_long_as_their_release_exists`.
