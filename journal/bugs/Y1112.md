# Y1112: a replaced disk joined at its node's earlier address

- **Found by:** a tester of the fix for Y1109, before its release.
- **How it showed:** A node got a new disk, and later a new address. Its first disk then started at the first address, and joined.
- **Cause:** The retired record there was excused because another node had its disk. But that node was silent, and was this very machine.
- **Fix:** That node must have been heard since the folder's own started. A control node can't tell, so it waits to be admitted before it stands for election.
- **Test:** `tests/placement/test_tenure.py::test_a_replaced_disk_waits_at_its_nodes_earlier_address`.
