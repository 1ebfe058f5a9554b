# T29: Ctrl-C didn't end a `build` that waited on an idle pipe

- Found by: an independent tester of the taps and `build`.
- How it showed: It kept the folder's lock until the writer closed.
- Cause: The exit waited for the thread that was reading.
- Fix: That thread is a daemon, with unbuffered reads.
- Cost: None.
- Test: `test_ctrl_c_ends_a_run_that_waits_on_an_idle_pipe`, in `tests/build/test_mishaps.py`.
