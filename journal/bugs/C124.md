# C124: a `PUT` to a smaller node costs a day's captures, though on another node it costs none

- **Found by** an independent tester of storage.
- **How it showed:** Three nodes had quotas of 140, 140 and 120 MB, and each held 69 MB. A `PUT` of 25 MB to the smaller one cost the oldest day its captures. Another node took the same file at once. docs/placement.md says that such a `PUT` gets no room.
- **Cause:** A variant of [C111](C111.md). `small_holder` (`control/crowding.py`) compares two results of `days_to_go`, which is never 0 for a file that fits already. So one day against none counts as one against one. `odd_machine` doesn't object, since the disk is less than a fifth smaller.
- **Fix:** `days_to_go` returns 0 for a file that fits.
- **Cost:** As for C111.
- **Test:** `test_a_file_that_fits_on_a_usual_node_costs_no_day_on_a_smaller_one`, in `tests/placement/test_lasting_data.py`. The tester's script passes.
