# C19: a cluster of three with one node off couldn't publish a large day

- **Found by** an independent tester of the cluster's core.
- **How it showed:** `publish` of 2,100 files timed out with "too few nodes are up for 3 copies".
- **Cause:** Once receipts have left the catalog, the newest snapshot was their only place, and so needed all its copies.
- **Fix:** A snapshot with fewer copies is marked as weak, and takes no receipts from the catalog. The last one that had all its copies is kept, and the receipts are read from it if the weak ones are gone. An audit, or the next round, lifts the mark.
  A day whose captures have expired keeps that last snapshot too, and a lost matrix is made again from it and the later captures.
  If such a snapshot gives a receipt another tap ([T46](T46.md)), or other packets to add, as when a longer file stands in for a lost one, the catalog holds that until a snapshot has all its copies.
  A rebuild under a new counting rule changes every receipt's share, which at first had to fit into the day's record. Now the shares go into keys of their own, a thousand to each, in as many commits as they need. The commit that points at the snapshot names those keys, so a crash before it changes nothing.
- **Cost:** Three optional fields in a day's record, and some 30 bytes in the catalog for each changed receipt while the node is off. A round that would change the share of a receipt in the snapshot which stands in for expired captures still needs all its copies, since it would replace the only other place of those cells. A copy that may be on the silent node has no stand-in until `give_up_node_s` has passed.
- **Test:** `tests/simulation/test_few_copies.py`. Several of its cases lose both copies of the new version.
- **Later:** Under release 0.8.0 the script's `send` ran out of time, since each upload was compared with each of its tap's 2,100 files of that hour for an overlap. Small files whose samples have no header in common are now set aside many at once. On an overloaded machine `send` took 72 s, against 92 s under 0.7.0 beside it, and over 120 s under 0.8.0 (one run each). `test_nor_are_a_taps_many_small_files_of_one_time` in `tests/plan/test_screening.py` counts the comparisons.
