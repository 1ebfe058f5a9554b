# J24: a restore advised `--without` before a large cluster had had time to join

- **Found by** a review of the project's own records.
- **How it showed:** It waited 8 s, and a running node of 2,000 may wait 103 s before it asks to join.
- **Cause:** The wait didn't follow the cluster's size.
- **Fix:** It adds two turns of the whole crowd. An override waits as long, unless every node has answered.
- **Cost:** A refusal takes up to two minutes at 2,000 nodes, by the formula. It was run with 150.
- **Test:** `test_a_restore_gives_a_large_cluster_time_to_join`, in `tests/simulation/test_absent_witnesses.py`.
