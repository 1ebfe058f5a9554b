# O651: `cluster down` could return while a killed node still held its folder

- **Found by** a run of the tests on an overloaded disk.
- **How it showed:** A node that had been killed and seen to end could not be started again, since its folder was "in use by another node". `cluster down` waits for its nodes in the same way.
- **Cause:** `has_ended` went by the process's state, which is that of its main thread. Another thread that waits for the disk keeps the process's files open. That this was the cause of the one failure is inferred, since it did not repeat.
- **Fix:** A process has ended only when no other thread is left.
- **Test:** `test_a_process_has_not_ended_while_one_of_its_threads_is_left` in `tests/ops/test_local.py`.
