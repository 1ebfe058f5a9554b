# T31: A broken standard output stalled the watcher for good

- Found by: an independent tester of the taps and `build`.
- How it showed: It removed nothing and signed nothing off.
- Cause: The error was taken for an outage, before the file was recorded.
- Fix: That of [T10](T10.md).
- Cost: Lines are lost while the output fails.
- Test: `test_a_broken_output_is_reported_once`, in `tests/client/test_watcher_troubles.py`.
