# T651: `send -` could miss a signal

- **Found by** a run of CI.
- **How it showed:** A pipe's sender got SIGINT, and had not begun to stop ten seconds later.
- **Cause:** Python runs handlers only in the main thread, which waited for the upload with no limit. A signal that reaches another thread, or comes just before that wait, doesn't end it. That this caused the one failure is inferred.
- **Fix:** The main thread wakes ten times a second.
- **Test:** `test_a_signal_that_reaches_a_working_thread_is_acted_on` in `tests/client/test_pipes.py`.
