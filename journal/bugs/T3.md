# T3: `--remove-sent` deleted, unsent, a file that was spooled again under the same name

- Found by: an independent tester of the taps and `build`.
- How it showed: Eight files were removed, and the day had seven.
- Cause: A removed path stayed acknowledged, and a stamp was only inode, size and modification time.
- Fix: A removed path is forgotten, and the stamp has the change time. Older notes gain it when they are first used.
- Cost: A `chmod`, `chown` or new link makes the watcher send a file again.
- Test: `test_another_capture_with_a_sent_files_inode_size_and_time_is_sent`, in `tests/client/test_removal.py`.
