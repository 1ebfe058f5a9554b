# T141: a tap whose clock was once in the next day signs off at midnight, before its last file has come

- **Found by** an independent tester of the taps. It is a variant of [T67](T67.md).
- **How it showed:** While the tap's clock was ahead, past midnight, it sent one file. The clock was set right. At the real midnight the watcher signed off at once, and the day was published as complete, without the five minutes in which its last file may arrive.
- **Cause:** `SentLog.reached` in `client/sent_log.py` passes over a day that hasn't come yet as a wrong clock's, but keeps it, so it counts from midnight. Neither a start nor `Watcher._mind_clock` drops it.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t141_clock_that_was_ahead.py`.
