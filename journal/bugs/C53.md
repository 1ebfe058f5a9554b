# C53: the watcher signed off the next life of a day that was deleted while it ran

- **Found by** an independent tester of the fixes to requests and nodes.
- **How it showed:** East's watcher sent a file, and the day was deleted. West sent its own and signed off. East's watcher then signed off too, and the day was published as complete with 1,000 of 2,000 packets.
- **Cause:** [H24](H24.md) had `send --done` say since when its files were sent. The watcher said nothing, and its notes didn't know.
- **Fix:** An acknowledgement names the life of each day, and the file's first packet. The watcher notes both, and its sign-off carries the earliest life, which the coordinator judges as it does that of `send --done`. A file that is sent again, at least as long, moves to the new life.
- **Options that failed:** A stamp before each upload would cost every append a call to the coordinator. One mark for each day, dropped after a refusal, would let the next late file sign the day off.
- **Cost:** An acknowledgement has two more fields, and the notes a row for each of the last 50,000 files. After a deletion, a day needs `send --done` if the notes are older than those rows or than 0.6.0. [The whole rule](../sign-off-after-deletion.md) also covers lost notes and corrected files.
- **Test:** `test_a_deleted_day_is_not_signed_off_until_it_has_all_its_files_again` and the one after it, in `tests/client/test_sign_off.py`.
