# O55: after `restore --without`, the journal of nodes that returned was deleted unread

- **Found by** an independent tester of restores and upgrades, who suspected it from the code. It was then shown by its test, and not on separate processes.
- **How it showed:** The nodes that held the journal came back after the restore had gone on without them. Their captures were kept, but the only records of those were deleted.
- **Cause:** `Spared.keeping` took every blob of the old journal for one that the restore had read.
- **Fix:** The restore's record of spared data also keeps the old journal from where the restore stopped reading, or all of it if there was a gap.
- **Cost:** Those blobs stay until `hypersum discard`. Nothing reads them: the changes that the operator gave up stay given up.
- **Test:** `test_the_journal_that_a_restore_went_on_without_is_kept_and_misleads_no_later_one` in `tests/simulation/test_absent_witnesses.py`.
