# M1302: a day whose retraction outlasts an expiry misses the captures that the expiry deleted

Status: open. Its packets are right.

- **Found by** an independent tester of the fix to [G1302](G1302.md), before its release.
- **How it shows:** After the restore, `health` is critical for 5 of 12 such days, and names a lost capture. If the retracting history stopped before its table was made, that table waits for the file.
- **Cause:** The history that stands still keeps captures which the other deleted from its own nodes.
- **Not built:** To call them expired would end the alarm. But it would delete those that are left before any audit has seen the new matrix, which may have lain on the disks that went back. It would make no table either.
- **The way out:** `delete` the day again, so that it expires. That ended the alarm in the tester's script.
- **Why the fix to G1302 stays:** Without it the day has a wrong count and no caveat.
- **Test:** `test_and_then_misses_no_capture_that_the_expiry_has_deleted` in `tests/simulation/test_retractions.py` is expected to fail.
