# O703: A restore counts an overlap twice if both histories have the expired file

- **Found by** an independent tester of the operator's tools. It is what the fix of [P443](P443.md) leaves.
- **How it showed:** A tap has two files that overlap exactly. The lost history takes only the second, publishes it, and lets its capture go. The old catalog takes the first and then the second, as when a folder is sent again, and rightly counts 3,000 packets. The restore succeeds, and the day has 4,000, with no caveat about it. `verify --deep` calls it sound. It is the same with the histories swapped.
- **Promise:** docs/recovery.md says that an exact overlap counts once, and that the restore fails and names a capture which can't be compared.
- **Cause:** `Orphans._companions` in `control/restore/reoffer.py` goes by keys, so the second file is a companion of the first, and `Inquiry` refuses nothing for its sake. But the old catalog had left the overlap out of its own receipt of the second file. The receipt that stands is the lost history's, which has no such hole, and whose capture can't be read.
- **Fix:** The restore gathers the runs that the offered receipts have with earlier files, and gives each to the earlier file too if the day has the later one already (`Orphans._with_later_runs`). That file then leaves the run out, with no reading.
  Two copies of a file may differ after their beginning, so a run that was found in another copy is never left out unread. If the later file can't be read, such a copy waits for the one that was read, and stops the restore if that never comes. So does a file that an earlier release took, which may have come with `--separate`.
- **Measured:** In 200 random pairs of histories with shared files whose bytes had gone, 75 restores counted packets twice. None does now.
- **Cost:** A restore may stop where it went through before, though none of those 200 did.
- **Tests:** `test_an_overlap_with_a_gone_file_that_both_histories_took_counts_once` and the three after it, in `tests/client/test_restored_overlaps.py`.
