# C11: a disk without free inodes passed for sound

- **Found by** an independent tester of the cluster's core.
- **How it showed:** The node took no blob, `health` said ok, and a drain of another node never ended.
- **Cause:** The probe passed all but four errors, since it took the rest for a full disk.
- **Fix:** A probe that fails on a disk with room means a failing disk, whatever the error, unless it is one of the process.
- **Cost:** None.
- **Test:** `test_a_disk_that_has_room_but_takes_no_blob_is_named_and_a_drain_ends`, in `tests/placement/test_bad_disks.py`.
