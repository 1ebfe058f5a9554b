# A1101: an undo during a retraction stranded an append

Status: fixed.

- **Found by** a tester of `retract`, before its release.
- **How it showed:** Two taps had sent the two halves of a file. Both were retracted, and the second was undone before the day had been added up again. The file, sent again, was acknowledged with no new packets, and the day had 3,000 of 8,000.
- **Cause:** An undo restarted the round without asking whether what stayed retracted could go alone.
- **Fix:** It asks, and waits for the retraction's end if not.
- **Test:** `test_an_undo_waits_while_what_stays_retracted_would_strand_its_append`, in `tests/simulation/test_retractions.py`.
