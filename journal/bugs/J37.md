# J37: two placement tests were given more time

- **Found by** a review of the project's own records.
- **How it showed:** A storm got 10 s more for a parity shard, and another test waits 5 s before it asks `health`. Both are simulated seconds.
- **Cause:** Both had taken the moment at which the disks are safe for the moment at which the cluster has finished.
- **Verdict:** Both changes were fair, and stay. The storm still demands, within its old limit and on the disks, that everything would survive two machines or a zone. A stripe whose data shards have full copies is that safe without its parity, and no promise says which comes first.
  `health` can't know of the last copy before its node has reported it and an audit has seen it. Until then it reports a shortfall, which is the safe side, and the disks are checked again after the wait.
- **Cost:** None.
- **Test:** `tests/placement/test_storm.py`, and `test_a_machine_that_takes_a_dead_ones_address_counts_once` in `tests/placement/test_machines.py`.
