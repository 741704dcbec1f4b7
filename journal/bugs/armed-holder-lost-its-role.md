# A fault schedule waited for the crash of a clinic that was no longer a root

**Found by** `.ci/run` on 554edc5: `fail_roots_of_batched_merges` failed with "clinic-0012 is still running".

**Cause.** The test was wrong. It armed a crash point at a holder of the head, and assumed that this clinic would also be a root of the next merge.
Placement replaces one holder of a group after any round, and among 18 inbound clinics the replaced one can stay without a role.
A loop of only these crashes missed 4 of 107. Each time, the expert merged 21 to 29 more versions on other clinics within the loop's 30 s wait.
The log of the original failure was not kept, so only its message links it to these four.

**Fix.** `crash_head_holder` moves on to the current holder once four merges have passed without the armed one. It restarts that clinic, to disarm it.
A holder must still crash at the point within the same 60 s, and a stalled lineage still fails. The three schedules with this assumption use it.

**Test.** The same loop then had 110 crashes and 4 replacements, and every promise held.
