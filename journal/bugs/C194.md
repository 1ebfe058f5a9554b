# C194: a watcher's pause before a fresh start grew without limit

- **Found by** a developer, by reading the fix of [P120](P120.md). A test with real nodes and a forced refusal showed it.
- **How it showed:** An open file's chain was ended at one place for over an hour. Ten minutes after the cause had gone, the watcher had not tried again. Closing the file ended the wait, so nothing was lost.
- **Cause:** The pause doubled each time.
- **Fix:** It stops at five minutes.
- **Cost:** While the cause lasts, the file's beginning is sent again that often.
- **Test:** `test_a_chain_that_was_ended_for_hours_goes_on_within_minutes_once_it_may`, in `tests/client/test_live.py`.
