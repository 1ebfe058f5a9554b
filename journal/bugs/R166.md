# R166: Ctrl-C is lost while a fork waits, and the child hangs

- **Found by** an independent tester of the readers. It came with the fix of [R173](R173.md).
- **How it showed:** While a thread has `hypersum.read` read a CSV file of 8 million rows, `multiprocessing.Process.start` waits for ten seconds. Ctrl-C in that time prints "Exception ignored" and "cannot release un-acquired lock", and the program goes on. The child then hangs for good in `hypersum.open`. Any signal whose handler raises would do the same.
- **Cause:** `forks.py` registers `RLock.acquire` to run before a fork. A signal interrupts it, Python ignores what such a hook raises, and the fork goes ahead without the lock. The child only releases the locks, so one that another thread held stays locked.
- **Fix:** A fork waits for no lock any more ([R173](R173.md)). The lock for a scan's cells is made anew in the child.
- **Cost:** A fork still waits for threads that have used TLS and are already ending, which takes only as long as their exit. Python ignores Ctrl-C in that moment, as in any hook of a fork, but no lock is left held.
- **Test:** `test_a_thread_that_waits_holds_up_neither_other_threads_nor_a_fork` and `test_a_child_raises_if_a_thread_held_a_scan_s_cells` in `tests/exports/test_forks.py`.
