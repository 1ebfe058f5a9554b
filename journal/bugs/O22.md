# O22: a restore replaced a published matrix by that of two late files

- **Found by** an independent tester of the operator's tools.
- **How it showed:** Readers got 1,000 of 6,000 packets, and the real matrix was deleted after its captures.
- **Cause:** The history with the higher version number won the day.
- **Fix:** The first history's day stands, and only the highest number comes from the others. A replaced matrix whose captures are gone is kept on the disks. A second founding now has to be forced, so the rerun's copy of the script forces one, and gives `--prefer disks`.
- **Cost:** None.
- **Test:** `test_a_matrix_whose_captures_are_gone_is_not_replaced_by_one_with_more_versions`, in `tests/simulation/test_side_histories.py`.
