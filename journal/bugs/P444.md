# P444: A restore counts an overlap that crosses midnight twice

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** Each of two histories took one of two files of 106 MB, and both captures were kept. The restore succeeded, and the two days were published with 140,000 of 80,000 packets. An hour earlier, the same files count once. Release 0.7.0 wasn't tried, and leaves no overlap out.
- **Promise:** Common packets count once, and a restore works holes out afresh.
- **Cause:** `control/restore/reoffer.py` offered each day's part by itself, as a file that ends at midnight. So a reading saw a run that neither begins nor ends a file.
- **Fix:** `rejoining.py` puts an upload's days together again, and they are offered at once. The offer also names the days that have been deleted since, so the reading goes on through them.
- **Cost:** A restore holds all the lost history's decoded receipts at once. If `--without` gives a file up, it does so in all its days.
- **Test:** `test_an_overlap_across_midnight_counts_once` and `test_random_slices_in_two_histories_count_as_the_stream`, in `tests/client/test_restored_overlaps.py`.
