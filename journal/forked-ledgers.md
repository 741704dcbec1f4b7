# A snapshot replaces no copy before a comparison

**Problem.** Old disks beyond the fault model can start a second history. A witness refused a batch that contradicted its committed ones, but a snapshot beyond its end contradicts nothing that it can see.
So did a standby, and a starting coordinator's own copy. The other history's saves then disappeared without an alarm.

**Rule.** Before a snapshot replaces a copy, the coordinator compares that copy's last committed batch with its own chain: in the tail, in its archive, or else at any witness whose log ends in that tail.
A difference is a conflict like any other. If a commit needs the witnesses in conflict, the epoch ends, and the next start offers `accept-loss`.

| Option | Result |
|---|---|
| A table of each epoch's last index in the snapshot, as Raft's log matching suggests | Two restores of one image give both histories the same epoch numbers, often at the same index. The table also grows with every restart. Not built. |
| The witness notices the difference when its history is copied | It needs no message, but the witness has lost its position by then, and a new stored field. Not built. |
| Catch up batch by batch | A lagging witness that a commit needs would wait for the whole history. Not built. |
| Ask only the archive | At a start, the archive can itself be the other history, or be empty. It is the first source, because it costs no bytes. |

**Cost.** One small call for each witness that gets a snapshot, and one to each other witness if the archive lacks that batch. A takeover pays one round trip if its own copy ends before the adopted snapshot.
A witness that is caught up from the tail, or is empty, gets no further call. Each reply has one more byte.

**Found on the way,** each by reading, and then shown by a test in `tests/ledger/test_recovery_proof.py`:

- A consent did not replace a history with the running epoch's own number.
- After a consent, a witness kept the abandoned history's compacted segments, and served them as its own.

**Wrong guess.** A candidate first forgot its conflicts whenever a rival held the lease. Two candidates then took turns, each appending an epoch that could not commit, so no consent ever matched the log.
They are now kept until a later epoch has committed, or a witness connects.

**Limit.** If no reachable node has the running history at that index, the copy is replaced unchecked. Waiting could stop the ledger for good, because that copy may be the only one that has it.
