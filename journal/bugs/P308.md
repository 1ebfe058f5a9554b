# P308: With stray times, `--remove-sent` removes nothing

- **Found by** an independent tester of captures.
- **How it showed:** Each of 40 files began with a record stamped 0, and all stayed on the tap. A test also showed that such a file held every earlier day for as long as it might be open.
- **Cause:** A file's time ran from its first packet to its latest, so all files overlapped, and each passed for another writer's latest.
- **Fix:** An acknowledged file's time is the acknowledgement's, which leaves strays out. A late packet from before the file was written still counts, as a quiet writer's. A stray among a file's first packets holds only its own day.
- **Cost:** An open or unsent file keeps its wide time. So with a filler that is dated in the past, but not 0, one more file stays, a backlog is removed only at its end, and a sign-off can wait for one rotation.
- **Test:** `test_files_with_stray_times_are_removed_and_pass_for_one_writers` and `test_the_filler_of_a_file_that_may_be_open_holds_no_other_day` in `tests/client/test_stray_beginnings.py`.
