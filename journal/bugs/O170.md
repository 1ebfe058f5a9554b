# O170: two histories' deletions of different files are taken for one, if the files are equally long

Rank 2, wrong answer. It is what the fix of [O166](O166.md) leaves, and no side effect.

- **Found by** an independent tester of the operator's tools.
- **Promise:** "A watcher whose files may have gone in either history leaves the day's sign-off to `send --done`" (docs/operations.md).
- **How it showed:** The lost history deletes a day with a file of 500 packets that was sent by hand. The old catalog deletes it with another file of 500, from the tap's watcher. After the restore the watcher sends its file again, and signs the day off without the first. If the first has 499 packets, the sign-off waits. Taps that rotate by packet count make such files.
- **Cause:** `_with_deletions` in `control/merging.py` takes counts that agree for the same files. By reading, `may_vouch` does so too.
- **Fix:** Two counts are taken for the same files only if each is just what the journal shows the day to have had before the histories parted (`common_loss`). Any others are added, and a sign-off that rests on them is dropped. A digest of the deleted files would have changed the day's record.
- **Cost:** A watcher names `send --done` if both histories took the same file after they parted, and deleted it. So it does if the shared files' receipts had left the catalog, as at their expiry, or the journal no longer shows them.
- **Test:** `test_equal_counts_of_deleted_files_are_the_same_files_only_if_both_histories_began_with_them`, in `tests/simulation/test_restored_calls.py`. The tester's script passes. `tests/records/test_merged_deletions.py` has three histories, with and without shared files.
