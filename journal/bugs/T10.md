# T10: The watcher died when its log's disk was full

- Found by: an independent tester of the taps and `build`.
- How it showed: It exited 1, and later files stayed in the spool.
- Cause: Reporting the failure to report raised again.
- Fix: The watcher's reports can't raise, and a file is recorded before it is reported.
- Cost: Lines are lost while the output fails.
- Test: `test_a_full_log_stops_nothing`, in `tests/client/test_watcher_troubles.py`.
