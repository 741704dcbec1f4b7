# A clinic that had run on a full disk could fail to restart

**Found by** a tester, which is a model.

**Symptom.** The start ended with `cannot load the blobs …: database or disk is full`.

**Cause.** The store deletes a released file although the commit has failed. The next start had to delete that pin's row, and exited if it could not write.

**Fix.** The verified pins are in memory, so a failure of that cleanup is logged, and the next start repeats it. A search for other writes that a start needs found two:

| Write | Now |
|---|---|
| A coordinator's certificate, in the second half of its lifetime | The start fails only if the old one is not valid. The renewal is retried hourly. |
| `pid_file` | On a full disk, the previous file is overwritten in place. |

**Measured.** On a tmpfs that another program kept full, a clinic released 7 files and was killed. 0.2.1 then exited with 2. The fixed clinic started from that state, wrote its `pid_file`, and answered `/readyz` with 200.

**Cost.** Obsolete rows stay until a start with free space. A first start, a migration and the replacement of a corrupt database still need space.

**Test.** `tests/blobs/test_full_disk_start.py`
