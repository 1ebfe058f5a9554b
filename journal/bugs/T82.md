# T82: a watcher stops sending when nothing reads its terminal

- **Found by** an independent tester of the fixes to taps and captures. It is a variant of [T65](T65.md).
- **How it showed:** Its output was a terminal that nothing read, as when an ssh session hangs. It stood still after 310 of 1,500 files. On a pipe or a socket it goes on.
- **Cause:** `_Unblocked.write` in `cli/unblocked.py` takes `select` to mean room for a line. A terminal counts as writable with less, and the blocking write then waits for the rest.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t82_watcher_stops_at_a_full_terminal.py`.
