# T39: After a moment in which an open file couldn't be read, the watcher signed its day off

- Found by: an independent tester of the clients and connectors.
- How it showed: Ten buffered packets were missing from a complete day.
- Cause: An error counted as "closed", and that was kept.
- Fix: It counts as not closed, is reported once, and is asked about again at each scan.
- Cost: None.
- Test: `test_a_file_that_could_not_be_read_for_a_moment_is_not_taken_for_closed`, in `tests/client/test_sign_off.py`.
