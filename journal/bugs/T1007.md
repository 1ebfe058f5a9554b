# T1007: A spool that has filled is never emptied

- **Found by** an independent tester.
- **How it showed:** All 84 files were acknowledged, and each removal failed for lack of room.
- **Cause:** A file is renamed before it is removed, and the new name needs room in the folder.
- **Fix:** Such a file is first emptied under a write lease. An unlink was the other choice, but a writer that has just found the name would then write into a file that is gone.
- **Test:** `test_a_sent_file_that_finds_no_room_for_a_new_name_is_emptied` in `tests/client/test_full_spool.py`.
