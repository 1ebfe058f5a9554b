# T143: a link to the newest file holds every tap's sign-offs once `--remove-sent` has removed that file

- **Found by** an independent tester of the taps. It came with the fix of [T122](T122.md).
- **How it showed:** `west/latest` led to `snort.log.1799280000` beside it, which the watcher sent and removed. From then on it signed off neither west nor east, and named the link. The manual says that a link to a file holds at most the days up to its making, and none if the file's folder still has other files.
- **Cause:** `_judge_dangling` in `client/unfinished.py` takes the target for a folder unless one of the two names has a known suffix. It does so even if the target's folder is there, or is the link's own.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t143_link_to_a_removed_file.py`.
