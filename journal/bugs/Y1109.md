# Y1109: of two disks that came back swapped, the older was refused

- **Found by:** a tester of the fix for K1004, before its release.
- **How it showed:** Two workers started with each other's disks. The second waited for ever.
- **Cause:** The first join replaced the only record of the second disk. That was then compared with its node's retired record, whose disk was the newer.
- **Fix:** A disk with which another node is running bars no folder that has served. An empty one still waits.
- **Test:** `tests/placement/test_tenure.py::test_two_nodes_may_come_back_with_each_others_disks`.
