# C12: one read that hung stopped a day's publication for good

- **Found by** an independent tester of the cluster's core.
- **How it showed:** `publish` timed out with no cause, though the capture had three sound copies.
- **Cause:** The leaf's one holder padded its reply for ever, and a leaf is given up only when a read has failed.
- **Fix:** A node whose disk has a call that has lasted 10 s [counts as down](../bad-disks.md), and cuts its slow replies. The leaf is then counted again.
- **Cost:** One read that never returns takes its whole node out of service until it is restarted.
- **Test:** `test_a_leaf_whose_read_never_ends_is_counted_again`, in `tests/cluster/test_hung_disks.py`.
