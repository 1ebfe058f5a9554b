# T17: `build` joined two captures if a file was replaced in place while it was read

- Found by: an independent tester of the taps and `build`.
- How it showed: A capture of 2,000,000 packets counted as 3,859,098.
- Cause: Only the size was compared before and after.
- Fix: It reads one state through one descriptor, and refuses the file if its first bytes have changed, or its time without growth.
- Cost: None.
- Test: `test_a_file_that_is_overwritten_while_it_is_read_is_refused`, in `tests/build/test_mishaps.py`.
