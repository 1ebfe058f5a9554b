# O703: A restore counts an overlap twice if both histories have the expired file

- **Found by** an independent tester of the operator's tools. It is what the fix of [P443](P443.md) leaves.
- **How it showed:** A tap has two files that overlap exactly. The lost history takes only the second, publishes it, and lets its capture go. The old catalog takes the first and then the second, as when a folder is sent again, and rightly counts 3,000 packets. The restore succeeds, and the day has 4,000, with no caveat about it. `verify --deep` calls it sound. It is the same with the histories swapped.
- **Promise:** docs/recovery.md says that an exact overlap counts once, and that the restore fails and names a capture which can't be compared.
- **Cause:** `Orphans._companions` in `control/restore/reoffer.py` goes by keys, so the second file is a companion of the first, and `Inquiry` refuses nothing for its sake. But the old catalog had left the overlap out of its own receipt of the second file. The receipt that stands is the lost history's, which has no such hole, and whose capture can't be read.
- **Suggested fix:** Take the runs in common from the companion's receipt in the same history (`Segment.commons`), and leave them out of the file that is offered. The old catalog's copy of the second file could also be read for the comparison. At least, count no file as a companion if its receipt had a run in common with the offered one, and the standing receipt hasn't.
- **Test:** `tests/finds/operator/o703_a_restore_counts_an_overlap_with_a_file_of_both_histories_twice.py`.
