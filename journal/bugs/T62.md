# T62: A clock that was set back stalled the watcher

- Found by: a developer, while fixing [T11](T11.md).
- How it showed: A new file wasn't sent until the clock had reached its earlier time again.
- Cause: Appends, retries and a file's second of settling all waited for a time of the wall clock.
- Fix: A step that finds the clock behind the last one's starts those waits afresh (commit 4707579).
- Cost: None.
- Test: `test_a_clock_that_is_set_back_holds_no_file_up`, in `tests/client/test_watcher_troubles.py`.
