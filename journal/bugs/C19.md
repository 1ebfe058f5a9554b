# C19: a cluster of three with one node off couldn't publish a large day

Status: open in part. A round that changes the packets which a receipt adds, as after the loss of an early copy, waits for the third node. `test_a_day_whose_early_copy_is_lost_publishes_with_a_node_off` is expected to fail.

- **Found by** an independent tester of the cluster's core.
- **How it showed:** `publish` of 2,100 files timed out with "too few nodes are up for 3 copies".
- **Cause:** Once receipts have left the catalog, the newest snapshot was their only place, and so needed all its copies.
- **Fix:** A snapshot with fewer copies is marked as weak, and takes no receipts from the catalog. The last one that had all its copies is kept, and the receipts are read from it if the weak ones are gone. An audit, or the next round, lifts the mark.
  A day whose captures have expired keeps that last snapshot too, and a lost matrix is made again from it and the later captures.
  If such a snapshot gives a receipt another tap ([T46](T46.md)), the day's record holds that until a snapshot has all its copies.
- **Cost:** Two optional fields in a day's record. A round that must record other shares for its receipts, after a loss, still waits for the third node.
- **Test:** `tests/simulation/test_few_copies.py`. Several of its cases lose both copies of the new version.
