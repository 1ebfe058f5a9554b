# C59: a copy that had been cut short counted as sound

- **Found by** an independent tester of the fixes to storage, by reading. The test then showed it.
- **How it showed:** A piece's copy was cut to 100 bytes. `health` said ok, and nothing was repaired before the scrub came to it.
- **Cause:** Audits had each copy's size, and went only by its name.
- **Fix:** A copy that is shorter than its record says counts as missing, so it is read, quarantined and made again.
- **Cost:** None.
- **Test:** `test_a_copy_that_has_been_cut_short_is_made_again_without_a_scrub`, in `tests/placement/test_bad_disks.py`.
