# C114: another program's files, on a disk that most nodes share, had published captures deleted early

- **Found by** an independent tester of the cluster's core, as a lead, and shown by the developer who fixed it.
- **How it showed:** Three of four nodes shared a file system, which another program filled. The oldest day's captures went.
- **Cause:** [A disk that has lost its room](C35.md) is known by comparing it with most others, and those were the same disk.
- **Fix:** A node that shares its file system is compared with the best (`control/capacities.py`).
- **Cost:** One other disk is enough to make a full cluster wait for an operator. If all nodes share one disk there is none to compare with, and it counts as full.
- **Test:** `test_another_programs_files_on_the_disk_that_most_nodes_share_cost_no_capture`, in `tests/placement/test_shared_disks.py`.
