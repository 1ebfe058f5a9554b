# H303: An archive serves a deleted life, and names no other

- **Found by** an independent tester of recorded histories.
- **How it showed:** A life with a wrong file was deleted, and the one before was taken back and expired. Readers got the wrong one, with no caveat.
- **Cause:** No entry was written for a day that was as it had been taken, though another life hid that entry.
- **Fix:** Each life has an entry, and a day expires only into one that stands. Readers still get the largest life, and are told of the other.
- **Cost:** One small entry for each day.
- **Test:** `test_a_life_that_was_deleted_does_not_hide_the_one_that_was_taken_back_instead` in `tests/site/test_expired_days.py`.
