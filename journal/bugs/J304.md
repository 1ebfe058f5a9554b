# J304: A lost rotation can go unnoticed

Status: open in part. Its test is expected to fail.

- **Found by** a review of the project's records.
- **How it showed:** In a test, a file came and went unseen between two quiet ones. The day was signed off, and had no gap.
- **Cause:** What is left is byte for byte the whole day of a quiet link.
- **Fix:** [T306](T306.md), [T305](T305.md) and [D309](D309.md) were the cases that a watcher could have known, and are fixed. What remains is a file that no scan saw, as while the watcher was stopped. Numbers in names were tried up to 0.6.0, and both missed files and imagined them ([writers by time](../writers-by-time.md)).
- **Why no fix is possible:** Take a watcher that is stopped while a link is quiet for five minutes, and one that is stopped while a file of those minutes is made and removed. Once the next file is made, both find the same files with the same bytes, and the folder's own times are those of that last change. Inode numbers are shared with the whole disk and used again. The first day is whole and the second is short. Holding both would leave every restart on a quiet link to `send --done`.
- **Cost:** None.
- **Test:** `test_readers_are_told_of_an_unseen_file_that_was_lost_between_two_quiet_ones` in `tests/client/test_unknowable.py`.
