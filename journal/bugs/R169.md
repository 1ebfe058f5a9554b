# R169: One locked folder stalls a program's other stores

- **Found by** an independent tester of the readers. It came with the fix of [R173](R173.md).
- **How it showed:** A `build` was paused in a commit, and two threads kept asking its folder for its days. Opening a sound cluster in that program and asking it one question took 30 s, until the `build` was killed. Before that fix, a locked folder cost the cluster nothing. Another folder waits as well.
- **Cause:** `_read` in `store/sqlite.py` holds `BRIEF` while SQLite waits five seconds for the lock. Every other folder, each step of a TLS handshake, and every fork need `BRIEF` too.
- **Fix:** The lock is gone.
- **Cost:** [R173](R173.md) is open again in part.
- **Test:** `test_a_thread_that_waits_holds_up_neither_other_threads_nor_a_fork` in `tests/exports/test_forks.py`.
