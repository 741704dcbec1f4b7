# Clinics waited at a standby that never announced its role

**Found by** CI: `test_clinics_reconnect_after_a_slow_restart_loop` failed or passed with unrelated commits.

**Symptom.** Both coordinators of 3 simulated clinics restarted every 60 s for 24 minutes. With 4 of 21 seeds, the last clinic was live after 309 to 348 s instead of at most 68 s. Release 0.5.0 did the same with 3 of 21 seeds, so this was no regression.

**Cause.** The second coordinator had become active. A clinic with a low bucket dials the second address only after the first coordinator has answered its `Connected` with `Standby`. That coordinator answered only if it already knew the leader, which it learns from the witnesses.
A clinic that connected before them never got an answer, and waited for its bucket to refill to 34 kB, although it held the tokens of a reconnection.

**Fix.** A coordinator that learns of the leader sends `Standby` on each unanswered connection. With 21 seeds, every clinic is live after at most 68 s, and after 69 s with uptimes of 62 s.
A network with a fast refill omits that frame, since its buckets are low for seconds only. Sent there too, it changed the message timing enough to fail one seed of the disk limit's sweep (7,400 bytes, seed 3).

**Cost.** One frame of 14 bytes for each such connection.

**Test.** `test_standby_answers_open_connections_once_after_it_finds_the_leader`, and the test above.

**Still open.** During the loop, the restart loop's rule covers only the first address, so handshakes with the second coordinator keep the buckets low.
