# R166: Ctrl-C is lost while a fork waits, and the child hangs

- **Found by** an independent tester of the readers. It came with the fix of [R173](R173.md).
- **How it showed:** While a thread has `hypersum.read` read a CSV file of 8 million rows, `multiprocessing.Process.start` waits for ten seconds. Ctrl-C in that time prints "Exception ignored" and "cannot release un-acquired lock", and the program goes on. The child then hangs for good in `hypersum.open`. Any signal whose handler raises would do the same.
- **Cause:** `forks.py` registers `RLock.acquire` to run before a fork. A signal interrupts it, Python ignores what such a hook raises, and the fork goes ahead without the lock. The child only releases the locks, so one that another thread held stays locked.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r166_ctrl_c_while_a_fork_waits.py`.
