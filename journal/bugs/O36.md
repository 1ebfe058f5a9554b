# O36: no sound node could be drained while one day's manifest was lost

- **Found by** an independent tester of the operator's tools.
- **How it showed:** All of a worker's copies moved, and the drain went on waiting without naming the day.
- **Cause:** No group let a node go while any day was unread.
- **Fix:** Only a node with blobs in the folders that can't be listed is kept. Its drain fails after 15 s, and names the day and the remedy.
- **Cost:** Such a node can't be drained until the day is healed or deleted.
- **Test:** `test_a_drain_that_waits_for_a_lost_day_names_it`, in `tests/placement/test_reports.py`.
