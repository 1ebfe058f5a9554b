# Y1110: disks that were formatted in one second passed for one folder

- **Found by:** a tester of the fix for K1004, before its release.
- **How it showed:** Three nodes moved to such spares. Their old disks were later mounted by mistake, and took 16 files.
- **Cause:** `mkfs.ext4` dates its root in whole seconds, and that is always inode 2.
- **Fix:** A folder whose tenure is older than the listed one is another folder, whatever its place. So an image from before a replacement needs a word too, and the fault runs give it one. A copy to such a twin that nobody has declared still counts as an old disk, as a copy of the whole device does.
- **Test:** `tests/placement/test_tenure.py::test_a_replaced_disk_waits_though_it_was_formatted_with_its_successor`.
