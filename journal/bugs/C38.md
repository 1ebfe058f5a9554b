# C38: a published day's captures went early in vain, if it shared a file with another day

- **Found by** an independent tester of the fixes to storage.
- **How it showed:** An unpublished day had filled the disks, and its first file had one packet before midnight. The day before lost its captures, and the disks stayed full.
- **Cause:** A file was credited to each day that kept it, also when a day that couldn't expire kept it too.
- **Fix:** That of [C31](C31.md): a file counts only once all its days can let it go.
- **Cost:** None.
- **Test:** `test_captures_stay_if_another_day_keeps_the_file_that_would_make_room`, in `tests/placement/test_room.py`.
