# T141: a tap whose clock was once in the next day signs off at midnight, before its last file has come

- **Found by** an independent tester of the taps. It is a variant of [T67](T67.md).
- **How it showed:** While the tap's clock was ahead, past midnight, it sent one file. The clock was set right. At the real midnight the watcher signed off at once, and the day was published as complete, without the five minutes in which its last file may arrive.
- **Cause:** `SentLog.reached` in `client/sent_log.py` passes over a day that hasn't come yet as a wrong clock's, but keeps it, so it counts from midnight. Neither a start nor `Watcher._mind_clock` drops it.
- **Fix:** At each step, the watcher drops the days that haven't come yet from those that its taps have reached.
- **Cost:** A clock that is briefly set back past midnight can delay a sign-off by five minutes. A watcher that never runs between the clock's mending and midnight can't see that it was wrong.
- **Test:** `test_a_day_that_a_wrong_clock_reached_does_not_count_when_it_comes`, in `tests/client/test_watcher_troubles.py`.
