# C24: one slow clock had a replaced version deleted at once

- **Found by** an independent tester of the cluster's core.
- **How it showed:** A day was rebuilt while only two nodes ran, one of them two hours slow. Version 1 expired 6 s after the third returned.
- **Cause:** The new snapshot was dated by the slower clock, and pruning believed that once the clocks agreed.
- **Fix:** A snapshot that is made before they agree has no time, and gets one when they do.
- **Cost:** None. The time of a day's first file, and the one in a manifest, can still come from such a clock. They delete nothing.
- **Test:** `test_one_slow_clock_does_not_shorten_the_time_of_a_replaced_version`, in `tests/simulation/test_present_state.py`.
