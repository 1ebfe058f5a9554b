# T16: After a day was deleted, `--remove-sent` removed a file that was spooled again without sending it

- Found by: an independent tester of the taps and `build`.
- How it showed: The day had 0 of 5,000 packets.
- Cause: A mark in the notes counted as the cluster's word.
- Fix: The cluster [confirms](../tap-rules.md) that it holds the appends, and a removed file's mark is dropped.
- Cost: One tiny upload for each followed file.
- Test: `test_a_followed_file_that_is_spooled_again_after_its_day_was_deleted_is_sent`, in `tests/client/test_removal.py`.
