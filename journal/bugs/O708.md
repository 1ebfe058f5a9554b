# O708: `cluster down` doesn't see a killed node that still holds its folder

- **Found by** an independent tester of the operator's tools. It is what the fix of [O651](O651.md) leaves.
- **How it showed:** A node's disk hangs during an upload, and the node is killed. `cluster down` exits 0 with "Stopped 0 nodes", while the node's threads still wait for the disk and hold the folder's lock.
- **Promise:** docs/commands.md says that `cluster down` stops the cluster. O651's fix has it return only once each node's folder is free.
- **Cause:** `find_nodes` in `deploy/local_processes.py` reads `/proc/PID/cmdline`, which is empty once the main thread has ended. So `has_ended` is never asked about that process.
- **Fix:** `find_nodes` reads the command line and the folder of any thread that is left. So `down` waits for that process too, and fails if it doesn't end.
- **Test:** `test_a_process_has_not_ended_while_one_of_its_threads_is_left` in `tests/ops/test_local.py`.
