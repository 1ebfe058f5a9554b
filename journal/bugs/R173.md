# R173: A child that is forked among threads hangs in a library

Status: open in part. If a child is forked while another thread is at work, which Python itself warns against, the child can hang, or that thread can wait for it.

- **Found by** a developer, from a tester's lead.
- **How it showed:** While four threads read a folder, two of four forked children hung in SQLite. One that was forked during a first `@` hung on the import of GraphBLAS. On a cluster, about one in a hundred hung in OpenSSL.
- **Cause:** A child inherits the locks that other threads hold inside SQLite, OpenSSL and Python's imports. OpenSSL also takes one when a thread ends, after Python has let go of it. A child that is forked while a thread starts a folder's worker keeps open the pipe on which `subprocess` waits. Then it is the parent's thread that stands still, until the child ends or runs another program. Its answer is right.
- **Fix:** A fork waits for threads that have used TLS and are ending, since every question to a cluster can leave such threads. Modules that ordinary questions need are imported when the store is opened. Neither makes a thread wait for another.
- **Tried:** A fork waited for three global locks, which were held around imports, SQLite, each step of a handshake, the start of a process, and calls of other libraries. That alone still hung 2 children of 85, and with the wait for ending threads none of 1,634. But programs that never fork got a deadlock ([R167](R167.md)) and a stall ([R169](R169.md)), and their threads took turns. A fork lost Ctrl-C while it waited ([R166](R166.md)). Imports, SQLite and the start of a process wait for a disk or another process, so no lock around them is brief. The locks were taken out.
- **Test:** In `tests/exports/test_forks.py`, `test_a_fork_waits_for_the_end_of_a_thread_that_has_used_tls` and `test_ordinary_questions_to_an_open_store_import_nothing` pass. `test_a_child_that_is_forked_during_a_thread_s_import_gets_its_answer` and `test_a_thread_that_starts_a_worker_does_not_wait_for_a_child_that_is_forked_meanwhile` are expected to fail. The hangs in SQLite and OpenSSL are races inside those libraries, and have no test.
