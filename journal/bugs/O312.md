# O312: Deleting a day and taking it back lifts a restore's caveat

- **Found by** an independent tester of the operator's tools.
- **How it showed:** The day came back with 300 of its 600 acknowledged packets, and no caveat.
- **Cause:** A doubt ended with the day's deletion, and the take-back believed an entry from before the loss.
- **Fix:** `Doubts.covers_copy` marks a day whose manifest is older than a doubt. An operator who deletes a day and takes an older version, with no doubt on it, still gets that version unmarked: that is also how a wrong file is undone.
- **Cost:** The mark stays, even if the nodes that were given up return.
- **Test:** `test_a_restores_doubt_reaches_the_archive_and_outlasts_taking_an_older_copy_back` in `tests/site/test_expired_days.py`.
