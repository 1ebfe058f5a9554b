# T82: a watcher stops sending when nothing reads its terminal

- **Found by** an independent tester of the fixes to taps and captures. It is a variant of [T65](T65.md).
- **How it showed:** Its output was a terminal that nothing read, as when an ssh session hangs. It stood still after 310 of 1,500 files. On a pipe or a socket it goes on.
- **Cause:** `_Unblocked.write` in `cli/unblocked.py` takes `select` to mean room for a line. A terminal counts as writable with less, and the blocking write then waits for the rest.
- **Fix:** A thread does the write, and the watcher waits up to 5 s for it. So the kind of descriptor no longer matters. While that write waits, later lines are dropped.
- **Cost:** A thread for each line.
- **Test:** `test_a_watcher_goes_on_when_nothing_reads_its_terminal`, in `tests/client/test_watcher_troubles.py`.
