# T22: `build` refused its own blobs when a link led to the captures' folder

- Found by: an independent tester of the taps and `build`.
- How it showed: The second run published nothing.
- Cause: Paths were compared without following links.
- Fix: Real paths are compared, and `drafts/` is left out too.
- Cost: None.
- Test: `test_its_own_files_are_not_read_through_a_link`, in `tests/build/test_mishaps.py`.
