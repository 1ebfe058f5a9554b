# R173: A child that is forked among threads hangs in a library

Status: fixed. A child that is forked during another thread's call raises.

- **Found by** a developer, from a tester's lead.
- **How it showed:** While four threads read a folder, two of four forked children hung in SQLite. One that was forked during a first `@` hung on the import of GraphBLAS. On a cluster, about one in a hundred hung in OpenSSL.
- **Cause:** A child inherits the locks that other threads hold inside SQLite, OpenSSL and Python's imports. OpenSSL also takes one when a thread ends, after Python has let go of it. A child that is forked while a thread starts a folder's worker keeps open the pipe on which `subprocess` waits. Then it is the parent's thread that stands still, until the child ends or runs another program. Its answer is right.
- **Fix:** A fork looks at the other threads' stacks, and if one is in a call of the Python interface, every call in the child raises. A fork still waits for threads that have used TLS and are ending. A folder's workers are started without a pipe. [request-threads](../request-threads.md) has the reasons.
- **Tried:** A fork waited for three global locks, which were held around imports, SQLite, each step of a handshake, the start of a process, and calls of other libraries. That alone still hung 2 children of 85, and with the wait for ending threads none of 1,634. But programs that never fork got a deadlock ([R167](R167.md)) and a stall ([R169](R169.md)), and their threads took turns. A fork lost Ctrl-C while it waited ([R166](R166.md)). Imports, SQLite and the start of a process wait for a disk or another process, so no lock around them is brief. The locks were taken out.
- **Test:** In `tests/exports/test_forks.py`, `test_a_child_that_is_forked_during_a_call_raises_and_does_not_hang`, `test_a_thread_that_starts_a_worker_does_not_wait_for_a_child_that_is_forked_meanwhile` and `test_a_fork_waits_for_the_end_of_a_thread_that_has_used_tls`. The first two were expected failures. Two tests of children that answered after such a fork now expect the error.
