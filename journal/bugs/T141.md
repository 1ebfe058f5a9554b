# T141: a tap whose clock was once in the next day signs off at midnight, before its last file has come

- **Found by** an independent tester of the taps. It is a variant of [T67](T67.md).
- **How it showed:** While the tap's clock was ahead, past midnight, it sent one file. The clock was set right. At the real midnight the watcher signed off at once, and the day was published as complete, without the five minutes in which its last file may arrive.
- **Cause:** `SentLog.reached` in `client/sent_log.py` passes over a day that hasn't come yet as a wrong clock's, but keeps it, so it counts from midnight. Neither a start nor `Watcher._mind_clock` drops it.
- **Fix:** The days that taps have reached are kept only in memory (`client/moving_on.py`). They are dropped when the clock is set back, or falls a minute behind the monotonic one.
- **Options that failed:** Dropping the days that haven't come yet does nothing for a watcher that is stopped or paused from the clock's mending until midnight.
- **Cost:** After a restart, or a clock that is set back, a sign-off waits for the tap's next packet, or for five minutes.
- **Test:** The three that begin `test_a_day_that_a_wrong_clock_reached`, in `tests/client/test_watcher_troubles.py`.
