# T142: an early copy makes up for the whole file that a deletion took, if the watcher knew only the copy

Status: open in part. No sign-off is early, but one can be left to `send --done` needlessly.

- **Found by** an independent tester of the taps. It is a variant of [T74](T74.md) and [T124](T124.md).
- **How it showed:** The watcher sent a growing file's first 500 packets, and all 1,000 were sent by hand under the same tap. The day was deleted, and only the early copy was spooled again. The watcher signed off, with 500 of 1,000 packets. It doesn't if it sent the whole file itself.
- **Cause:** `DayIndex.delete` in `store/index.py` counts files by their first packet, and not their lengths. `SentLog._note_file` compares a file's length only with what this watcher sent of it.
- **Fix:** A deleted day also keeps the sum of the lengths of each tap's files. The sign-off carries the sum of the lengths that the notes had before the deletion, for the files that have come back, and is refused if that is smaller. A followed file that crosses midnight counts as far as its last append with packets of the day, as it does in the day, so that its later packets hide no lack in another file.
- **Cost:** One more number for each tap in a deleted day, and one more field in a sign-off.
- **Still open:** If the day had more of a file than the notes knew, it needs `send --done` even once the whole file is back. Only a list of the deleted files' lengths could tell that from another file's growth, and the day [keeps none](../sign-off-after-deletion.md).
- **Not yet tried:** A digest of the deleted files' first packets and lengths, as a second way to pass. It would show that exactly those files are back.
- **Test:** `test_an_early_copy_does_not_make_up_for_a_longer_one_that_the_watcher_never_saw` and `test_the_next_days_packets_of_a_followed_file_hide_no_lack_in_another`, in `tests/client/test_sign_off.py`. `test_a_whole_file_makes_up_for_itself_though_the_watcher_knew_only_its_early_copy` is expected to fail.
