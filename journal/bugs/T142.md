# T142: an early copy makes up for the whole file that a deletion took, if the watcher knew only the copy

- **Found by** an independent tester of the taps. It is a variant of [T74](T74.md) and [T124](T124.md).
- **How it showed:** The watcher sent a growing file's first 500 packets, and all 1,000 were sent by hand under the same tap. The day was deleted, and only the early copy was spooled again. The watcher signed off, with 500 of 1,000 packets. It doesn't if it sent the whole file itself.
- **Cause:** `DayIndex.delete` in `store/index.py` counts files by their first packet, and not their lengths. `SentLog._note_file` compares a file's length only with what this watcher sent of it.
- **Fix:** A deleted day also keeps the sum of the lengths of each tap's files. The sign-off carries the sum of the lengths that the notes had before the deletion, for the files that have come back, and is refused if that is smaller. A followed file that crosses midnight counts as far as its last append with packets of the day, as it does in the day, so that its later packets hide no lack in another file.
- **A second fix:** That sum also refused a day whose whole file was back, if the notes had known only its early copy. So the day keeps a digest of the deleted files' beginnings and lengths too, and a sign-off with the same digest passes.
- **Cost:** Two more numbers for each tap in a deleted day, and two more fields in a sign-off. If the day had more of a file than the notes knew, it still needs `send --done` where a file comes back grown or corrected, a restore has merged its deletions, or a release before 0.9.0 deleted it. Only a [list of the files](../sign-off-after-deletion.md) could tell those from a short day.
- **Test:** `test_an_early_copy_does_not_make_up_for_a_longer_one_that_the_watcher_never_saw` and `test_the_next_days_packets_of_a_followed_file_hide_no_lack_in_another`, in `tests/client/test_sign_off.py`. `test_a_whole_file_makes_up_for_itself_though_the_watcher_knew_only_its_early_copy` shows the second fix, and the test after it that another file's growth doesn't pass.
