# C19: a cluster of three with one node off couldn't publish a large day

Status: open in part. A day whose captures have expired gains no version until the third node is back. `test_a_day_whose_captures_have_expired_publishes_a_late_file_with_a_node_off`, in `tests/simulation/test_few_copies.py`, is expected to fail.

- **Found by** an independent tester of the cluster's core.
- **How it showed:** `publish` of 2,100 files timed out with "too few nodes are up for 3 copies".
- **Cause:** Once receipts have left the catalog, the newest snapshot was their only place, and so needed all its copies.
- **Fix:** A snapshot with fewer copies is marked as weak, and takes no receipts from the catalog. The last one that had all its copies is kept, and the receipts are read from it if the weak ones are gone. An audit, or the next round, lifts the mark.
- **Cost:** One optional field in a day's record. A day with expired captures still waits for the third node, since its matrix couldn't be made again. So does a round that must record other shares for its receipts, after a loss.
- **Test:** Both tests of `tests/simulation/test_few_copies.py`. One loses both copies of the new version.
