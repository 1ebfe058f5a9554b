# T143: a link to the newest file holds every tap's sign-offs once `--remove-sent` has removed that file

- **Found by** an independent tester of the taps. It came with the fix of [T122](T122.md).
- **How it showed:** `west/latest` led to `snort.log.1799280000` beside it, which the watcher sent and removed. From then on it signed off neither west nor east, and named the link. The manual says that a link to a file holds at most the days up to its making, and none if the file's folder still has other files.
- **Cause:** `_judge_dangling` in `client/unfinished.py` takes the target for a folder unless one of the two names has a known suffix. It does so even if the target's folder is there, or is the link's own.
- **Fix:** A link to nothing holds no day if its target was in the link's own folder. A name such as `snort.log.1799280000` counts as a file's.
- **Cost:** None.
- **Test:** `test_a_link_to_a_file_that_has_been_removed_holds_nothing`, in `tests/client/test_watcher_troubles.py`.
