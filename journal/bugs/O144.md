# O144: if the lost history has deleted a day, a restore drops the old catalog's withdrawal, sign-off and publication

- **Found by** an independent tester of the operator's tools. It is a variant of [O161](O161.md) and [O162](O162.md).
- **Promise:** A sign-off or a withdrawal that an old catalog took "stands", and a version that it published is replaced by "a new version with a higher number" (docs/operations.md).
- **How it showed:** The lost history deletes a day, which is sent again and signed off. The old catalog takes a `tap withdraw` for that day, with or without deleting it too. After "Restored.", the tap has signed off, and `export` no longer says that the day may be incomplete. A day that both deleted, and that only the old catalog has since taken again, signed off and published, keeps its captures but is neither signed off nor published.
- **Cause:** `_merge_day` in `control/merging.py` takes sign-offs, withdrawals, publications and requests only from the histories that are `alive`. It leaves out any whose day the base has deleted since they parted, though the old catalog acted after that deletion, and its captures are taken in.
- **Fix:** A deletion undoes only the withdrawals from before the histories parted. If both have deleted the day, the other's publication, request and mark of doubt stand too, and so does a sign-off if both deletions took the same files of its tap.
- **Cost:** None. A sign-off that may rest on a file which only the lost history deleted is still dropped, since the day lacks that file.
- **Test:** `test_a_deletion_in_the_lost_history_undoes_only_the_withdrawals_that_it_has_seen` and `test_a_day_that_both_deleted_and_the_old_catalog_filled_again_is_published_as_it_was`, in `tests/simulation/test_restored_calls.py`.
