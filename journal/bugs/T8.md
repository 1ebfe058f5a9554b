# T8: `build` lost counts when it read a grown file again

- Found by: an independent tester of the taps and `build`.
- How it showed: A day stayed at 2,000 of 6,000 packets, and every later run failed.
- Cause: A relocated receipt took the new reading's segment, which has no trimmed pieces.
- Fix: In a folder it keeps its own. Leaves that an earlier release has swept are counted again from the file, if that is still there.
- Cost: None.
- Test: `test_what_a_file_has_gained_outlasts_it_however_often_it_was_read`, in `tests/build/test_mishaps.py`.
