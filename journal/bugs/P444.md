# P444: A restore counts an overlap that crosses midnight twice

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** Each of two histories took one of two files of 106 MB, and both captures were kept. The restore succeeded, and the two days were published with 140,000 of 80,000 packets. An hour earlier, the same files count once. Release 0.7.0 wasn't tried, and leaves no overlap out.
- **Promise:** Common packets count once, and a restore works holes out afresh.
- **Cause:** `control/restore/reoffer.py` offers each day's part by itself, so `one_for_each` can't join the days' readings, and each sees only a part of the run. Which check then drops the run wasn't traced.
- **Suggested fix:** Offer all of a file's days together, as an upload does. That should end [P445](P445.md) too.
- **Fix:** None yet.
- **Test:** `tests/finds/core/p444_a_restore_counts_an_overlap_across_midnight_twice.py`.
