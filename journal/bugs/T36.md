# T36: `--remove-sent` removed packets that a writer stored through `mmap` during the send

- Found by: an independent tester of the clients and connectors.
- How it showed: 20 of 40 packets were counted, and the file was gone.
- Cause: Such a store changes no stamp, and the file was asked about only afterwards.
- Fix: A file that was open when it was read is never removed.
- Cost: A mapped file is counted only once it is closed.
- Test: `test_a_file_that_was_open_when_it_was_read_is_not_removed`, in `tests/client/test_removal.py`.
