# R173: A child that is forked among threads hangs in a library

- **Found by** a developer, from a tester's lead.
- **How it showed:** While four threads read a folder, two of four forked children hung in SQLite. One that was forked during a first `@` hung on the import of GraphBLAS. On a cluster, about one in a hundred hung in OpenSSL.
- **Cause:** A child inherits the locks that other threads hold inside SQLite, OpenSSL and Python's imports. OpenSSL also takes one when a thread ends, after Python has let go of it. A child would likewise keep open the pipe on which `subprocess` waits.
- **Fix:** A fork waits for three locks in `forks.py`, which are held around those calls, and for threads that have used TLS and are ending. A handshake holds its lock only between its waits for the network. Locking the calls alone still hung 2 children of 85. With the wait for ending threads, none of 1,634 hung.
- **Cost:** Threads take turns in SQLite, in handshakes, and in GraphBLAS, pandas and `hypersum.read`. A fork can wait for one such call. The program's own use of those libraries, and the resolving of host names, are not covered.
- **Test:** `test_a_fork_waits_for_a_thread_that_holds_a_library_s_lock` and `test_a_fork_waits_for_the_end_of_a_thread_that_has_used_tls` in `tests/exports/test_forks.py`. `test_children_of_a_pool_get_their_own_answers` fails if a question imports a module without the lock.
