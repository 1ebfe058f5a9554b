# T21: A piped copy made a folder forget where a capture lay

- Found by: an independent tester of the taps and `build`.
- How it showed: `packets` gave 1,000 of 6,000, and named a deleted draft.
- Cause: Every new reading replaced the earlier one's path.
- Fix: A pipe's never does, and another path does only if the earlier file no longer holds the capture.
- Cost: Building a copy reads the original too.
- Test: `test_a_passing_copy_does_not_make_the_folder_forget_a_file`, in `tests/build/test_mishaps.py`.
