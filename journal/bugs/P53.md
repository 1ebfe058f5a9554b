# P53: `build` crashes on a longer file of the same time as one that has gone since 0.4.0 read it

- **Found by** an independent tester of the fixes to taps and captures.
- **How it showed:** A folder of 0.4.0 no longer had its captures. Another tap's file began in the same second as one of them, as files that rotate together do, and had more packets. `build` ended with an `AssertionError` and published nothing, each time. So did a file that had grown, beside such a neighbour.
- **Cause:** `CellEvidence._begins_with` in `work/old_cells.py` counts the new file again with no prefix, which `Pieces.count` allows. A folder's `Crew.count` in `work/crew.py` asserts that there is one.
- **Fix:** With no prefix, a folder counts the file and drops the leaves, as a cluster does.
- **Cost:** None.
- **Test:** `test_a_folder_takes_a_file_of_the_time_of_one_that_has_gone_if_it_is_separate`, in `tests/releases/test_old_copies.py`.

[One rule for shared packets](../shared-packets.md) has since replaced this fix, and the test follows that rule.
