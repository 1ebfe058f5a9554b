# C28: one damaged inode kept a whole node from starting

- **Found by** an independent tester of the cluster's core.
- **How it showed:** The inode of one blob was cleared. The node exited with "Structure needs cleaning", so all its sound copies were out of reach.
- **Cause:** An inventory let every error of `stat` through, at the start and in the scrub.
- **Fix:** Such a blob is left out and counted as damaged. Its name can't be written again, so the disk is called failing and its copies move to others. The scrub also outlasts a folder that can't be listed.
- **Cost:** One such inode empties its disk. A cluster of three has nowhere to move to, so there the node goes on taking uploads, and `health` warns of the missing copy until the file system is mended.
- **Test:** `test_a_damaged_inode_costs_only_its_own_copy`, in `tests/placement/test_bad_disks.py`.
