# From its third run, `doctor` passed a blocked peer port

- **Found by** a tester (a model). On a new network of three clinics the exit codes were 1, 1, 0, 0.
- **Cause.** A check that the byte allowance refused was printed as `ok`.
- **Fix.** It fails as not tested. The exit codes are now 1, 1, 1, 1.
- **Cost.** A healthy clinic's `doctor` also exits with 1 while it is limited, which can start at its third run in a round.
- **Test.** `test_repeated_doctor_runs_leave_room_for_a_join_a_renewal_and_a_restart`.
