# A wiped witness's host waited for several handshakes

**Found by** a tester (a model). With the defaults, 7 clinics, a standby and a certificate three hours old, a witness's host that lost its state logged waits of
345, 691, 1,036 and 1,382 s for its four connections, and did not predict within 450 s.

**Cause.** With lost counts the waits are consecutive, and the witness's connections came first. Only a clinic's session can be covered, which ends all waits.

**Fix.** The order is the clinic and then its witness, for each coordinator in the configured order.

**Measured.** In the tester's case, the witness's host now predicts after 348 s, like any other clinic.

**Second fix.** That was twice what its bytes need, because the clinic did not know the deadline. `join` now writes `round_deadline_s`, and the host predicts after 179 s.
The documented 46 minutes for daily rounds assumed a period and a scale that such a clinic lacks. The computed wait fell from 113 to 57 minutes.

**Third fix.** The order at first applied only to certificates over ten minutes old. A newer one waited three tenths of its age, so the waits of
`wipe_every_disk_after_promotion.hourly` grew geometrically, and under load it passed its limit of 170 s. With one order for all it took 97 s, beside a run of 1,000 clinics.

**Fourth fix.** With an active standby, the first wait went to the wrong address. It is now offered to each address in turn. A refusal or a timeout leaves it unused, and a standby ends the
attempt after the ClientHello, which costs 1,100 bytes instead of 5,000. On the tester's cluster the clinic predicted after 181 s with the first coordinator down, and a witness's host after 217 s with it as a standby.

**Undone fix.** A tester (a model) found that ICMP host unreachable still ended that search: 52 s instead of 22 s, with a wait of 16 s. The fix left the wait unused after every failure without a TCP connection,
including a DNS error (`test_unreachable_address_leaves_the_first_wait_unused`). Two tests of a restart loop's handshakes then failed, so it was undone, and this case is open.

**Cost.** A ledger that needs this witness gets it one wait later. A standby of 0.2.0 completes the handshake, so the wait is as before until it is upgraded.

**Failed attempt.** One wait is 345 s because a clinic without a record assumes a period of twice the interval. Assuming the default deadline would halve it,
but a loop from an empty disk then exceeded its 20% in a network with long deadlines.

**Test.** `test_wiped_clinic_with_an_old_certificate_waits_for_one_handshake` and the two `test_wiped_clinic_connects_` cases.
