# T703: A pause at midnight within a followed file is told as a gap

Status: ended in release 0.10.0 by [one span for each file](../file-spans.md). `test_a_followed_file_that_pauses_across_midnight_leaves_no_gap` now passes. What follows is of release 0.9.0.

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** One file has packets until 23:50, and again from 00:10. A watcher followed it while it was open, and every packet was counted. Readers were told that "east has no file from 23:49:57 to 24:00:00". If the watcher finds the same file closed, there is no caveat. Release 0.7.0 has it too.
- **Promise:** docs/caveats.md says that a file covers its time "with all its appends, and up to a midnight that it crosses". docs/taps.md says that a day depends only on which captures it has taken.
- **Cause:** `Coverage.adding` in `plan/coverage.py` carries a file up to midnight only if one receipt has packets of both days. When the midnight falls between two appends, as it nearly always does in a pause, only the later day hears of it.
- **Fix:** None yet. The caveat is needless, and no count is wrong.
- **Rejected on paper:** A day's gaps follow from its receipts alone, so it needs a receipt that has both days. Sending the whole file again would store a busy tap's file twice and delay its sign-off. Holding the last packet back would break the promise of seconds. A note in the sign-off would make the gaps depend on who signs.
- **Left to try:** After such a pause, send the last append of the day again together with the first of the next, and let a receipt that adds nothing carry its file to midnight. That append may have been compacted by then.
- **Test:** `test_a_followed_file_that_pauses_across_midnight_leaves_no_gap` in `tests/client/test_stray_times.py` is expected to fail.
