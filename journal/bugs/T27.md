# T27: `--done` exited 0 though a tap with only a half-made copy wasn't signed off

- Found by: an independent tester of the taps and `build`.
- How it showed: One of two taps was passed over in silence.
- Cause: The taps came only from the files that were sent.
- Fix: Those of unfinished files are added.
- Cost: None.
- Test: `test_a_tap_with_only_a_half_made_copy_is_named`, in `tests/client/test_done.py`.
