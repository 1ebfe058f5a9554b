# C172: nodes on subvolumes of one btrfs don't know that they share it

- **Found by** an independent tester of storage, by reading.
- **How it showed:** Two subvolumes of one file system had different device numbers, and so different volumes. By the code, each node would count all of the free room as its own, and its neighbours' data as other programs' files. So no room would be made.
- **Cause:** `volume_of` (`store/room.py`) went by the folder's device number.
- **Fix:** It goes by the device of the folder's mount. That was checked on a real btrfs, also with a subvolume that was mounted by itself. Datasets of one ZFS pool are still told apart, which errs towards keeping captures.
- **Cost:** None.
- **Test:** `test_subvolumes_of_one_file_system_are_one_volume`, in `tests/placement/test_volumes.py`.
