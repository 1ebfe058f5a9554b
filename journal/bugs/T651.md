# T651: `send -` could miss a signal

- **Found by** a run of CI.
- **How it showed:** A pipe's sender got SIGINT, and had not begun to stop ten seconds later.
- **Cause:** Python runs handlers only in the main thread, which waited for the upload with no limit. A signal that reaches another thread, or comes just before that wait, doesn't end it. That this caused the one failure is inferred.
- **Fix:** The main thread wakes ten times a second.
- **The same mistake elsewhere:** Readers, `archive`, `generate` and `build` also wait without a limit, for pools, futures or an event loop. So in every command but `node`, a thread now hears of each signal and interrupts the main thread's wait (`cli/waking.py`). It costs that thread and a pipe. A program that uses the Python interface keeps its own signal handling.
- **Tests:** `test_a_signal_that_reaches_a_working_thread_is_acted_on` in `tests/client/test_pipes.py`, and `tests/client/test_signals.py`.
