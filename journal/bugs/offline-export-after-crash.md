# `export --offline` failed after a crash

Found by a tester (a model). After SIGKILL during frequent rounds, the export reported `corrupt_blob`, although no file was damaged.

The index of served versions was written only after 2.5 s without a new version, while each expert's write deleted the files that the stored index named. The old index
was also deleted before the new one was written. Files now stay while an index names them, an index names only written files, and it is written every third period of 2.5 s
even while versions change. Keeping the files alone was not enough: the export then had version 3 where 86 was served.

Cost: during back-to-back rounds a small model is written whole every 7.5 s, and an expert can have one more package on the disk.

Tests: `test_crash_before_the_next_index_leaves_the_indexed_version`, `test_index_is_written_while_versions_keep_changing`.
