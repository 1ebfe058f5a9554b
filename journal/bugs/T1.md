# T1: The watcher counted twice when `rsync --inplace` wrote onto a reused name

- Found by: an independent tester of the taps and `build`.
- How it showed: Two captures of 20,000 packets gave days of over 53,000.
- Cause: An open file was read up to its size, so the new capture's beginning was joined to the old one's end.
- Fix: The watcher, `send` and `build` read only what the writer has got past (`capture/writers.py`). [tap-rules](../tap-rules.md) has the options, and the two cases that can't be told.
- Cost: A search of `/proc` for an open file that isn't seen to grow. With a hidden writer, such a file waits.
- Test: `test_a_capture_that_is_copied_over_another_in_place_is_never_joined_to_it`, in `tests/client/test_open_files.py`.
