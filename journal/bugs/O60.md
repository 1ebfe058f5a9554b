# O60: one `delete --captures` deleted twice if a restore came before its reply

- **Found by** an independent tester of the fix of H25, by reading.
- **How it showed:** The reply was lost, and so was the catalog. After the restore, the command deleted a capture that had been published since its first try.
- **Cause:** H25's fix knows a repeat by the day's tombstone, and `--captures` leaves none.
- **Fix:** The call is refused if its first stamp is from before the last restore. [O110](O110.md) has made that the rule for every call.
- **Cost:** A `delete --captures` that only waited for a restore must be run again too.
- **Test:** `test_a_delete_of_captures_that_is_repeated_after_a_restore_spares_later_ones`, in `tests/simulation/test_restored_matrices.py`.
