# C19: a cluster of three with one node off couldn't publish a large day

Status: open in part. A round still waits for the third node if it changes what some thousands of receipts add, as a rebuild under a new counting rule can, or what one adds that lies in the snapshot which stands in for expired captures. `test_a_day_whose_receipts_all_change_their_shares_publishes_with_a_node_off` is expected to fail.

- **Found by** an independent tester of the cluster's core.
- **How it showed:** `publish` of 2,100 files timed out with "too few nodes are up for 3 copies".
- **Cause:** Once receipts have left the catalog, the newest snapshot was their only place, and so needed all its copies.
- **Fix:** A snapshot with fewer copies is marked as weak, and takes no receipts from the catalog. The last one that had all its copies is kept, and the receipts are read from it if the weak ones are gone. An audit, or the next round, lifts the mark.
  A day whose captures have expired keeps that last snapshot too, and a lost matrix is made again from it and the later captures.
  If such a snapshot gives a receipt another tap ([T46](T46.md)), or other packets to add, as when a longer file stands in for a lost one, the day's record holds that until a snapshot has all its copies.
- **Cost:** Three optional fields in a day's record, of which the shares may take 256 KiB. A copy that may be on the silent node has no stand-in until `give_up_node_s` has passed.
- **Test:** `tests/simulation/test_few_copies.py`. Several of its cases lose both copies of the new version.
