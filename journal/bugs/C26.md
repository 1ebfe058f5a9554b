# C26: with a zone away, a large file that was sent again was never acknowledged

- **Found by** an independent tester of the cluster's core.
- **How it showed:** One of three zones was off. A new file was acknowledged, but one that had been acknowledged before was sent again and again until `--timeout`.
- **Cause:** The stored copy wasn't whole, so the new upload had to be. Its shards were looked for at their homes, and two of those lay in the absent zone.
- **Fix:** The nodes that took the shards are asked (`node/holders.py`).
- **Cost:** None.
- **Test:** `test_a_large_file_can_be_sent_again_while_a_zone_is_away`, in `tests/placement/test_bad_disks.py`.
