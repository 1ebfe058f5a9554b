# C421: With two machines, one slow clock has sign-offs refused

- **Found by** an independent tester of the storage fixes. It came with the fix of [C408](C408.md).
- **How it showed:** One machine has three control nodes. Another has one worker, whose clock is two days slow. After the coordinator restarts, `send --done` for yesterday fails with "hasn't begun". `health` says to set the three clocks that are right.
- **Cause:** Without a majority, a new coordinator's `Clock.settle` takes the earlier of two times. That is safe for what falls due, but it doesn't show that a day hasn't begun. A new token's expiry was counted from it too.
- **Fix:** Neither clock is taken to be right. `Clock.doubt_s` says how much later it may be, and a day has begun if it has by that time. It still ends by the earlier one. No token with an expiry is made meanwhile, and `health` names both sides. Letting the coordinator or the machine with more nodes decide was not built, since its fast clock would then let a watcher sign off today.
- **Cost:** Until the clock is set, such tokens are refused. A watcher's own sign-off still waits until the day has ended by the slower clock.
- **Test:** `test_of_two_machines_whose_clocks_differ_neither_is_taken_to_be_right` in `tests/placement/test_captures_stay_apart.py`.
