# S4: one emptier node did all the repair

- **Found by** an independent tester of the cluster under stress.
- **How it showed:** Of 27 nodes, one made 23 of 23 lost shards again. A repair on 24 machines that took over 120 s (J20) looked the same.
- **Cause:** Each slot went to the emptiest node, whatever it had been given already.
- **Fix:** A node that has taken a quarter of a lost node's bytes is passed over while another, as safe and with room, is left.
- **Cost:** Disks are less even after a repair, and a lost node's groups may spread over a few more sets of machines.
- **Test:** `test_an_empty_disk_gets_only_a_part_of_a_lost_nodes_slots`, in `tests/placement/test_sharing.py`.
