# T1402: A watcher read every process's descriptors for each new open file

Status: fixed.

- **Found by** the project's own records.
- **How it showed:** Beside 1,500 processes, a rotation of 16 files was held up for 5 to 10 s.
- **Cause:** Each file looked for its writer's offset by itself.
- **Fix:** The files of one step share one listing (`Descriptors`), and each reads its writers' offsets afresh. An empty file needs none. A rotation still costs one listing.
- **Test:** `test_a_rotation_of_many_files_lists_the_processes_descriptors_once` in `tests/client/test_open_files.py`.
