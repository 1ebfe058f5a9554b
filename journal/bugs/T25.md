# T25: `build` refused an early copy of a moved file that was in the same run

- Found by: an independent tester of the taps and `build`.
- How it showed: The same command exited 1, and then 0.
- Cause: The copy was compared with the old path before that was replaced.
- Fix: Files that are refused for this cause are tried again at the end.
- Cost: They are read twice.
- Test: `test_an_early_copy_is_compared_with_a_file_that_has_moved`, in `tests/build/test_mishaps.py`.
