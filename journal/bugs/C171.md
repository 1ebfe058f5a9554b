# C171: on ZFS, another dataset's files cost published captures

- **Found by** an independent tester of storage, by reading.
- **How it showed:** In the simulation, the file system that three nodes shared shrank until it was full, and the oldest day lost its captures. It was not tried on ZFS itself.
- **Cause:** A ZFS dataset reports as its size what it holds and what its pool has free. `Capacities.note` took it as meant if every node's file system had become smaller.
- **Fix:** That exception is gone. A smaller file system is a loss of room like any other. The simulated site now does the like for scenarios that size their disks after filling them.
- **Cost:** An operator who shrinks every file system must lower `keep_captures_s` afterwards, or a full cluster refuses uploads.
- **Test:** `test_other_files_cost_no_capture_where_they_make_the_file_system_look_smaller`, in `tests/placement/test_lasting_data.py`.
