# D316: `cluster drain` frees a node that was drained before any copy moved

- **Found by** a review of the code.
- **How it showed:** In a simulation, another id took the address of a dead node that had a capture's last copy. The command said that the old node could be switched off.
- **Cause:** A replacement and a migration's giving up both set `drained` at once.
- **Fix:** That is never said of a node that is off: the operator is told to keep its disk. One that is marked drained and is up must pass the same test of emptiness as any other.
- **Cost:** None.
- **Test:** `test_a_node_whose_place_another_has_taken_is_not_freed` in `tests/simulation/test_drain_command.py`.
