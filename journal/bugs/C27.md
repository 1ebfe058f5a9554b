# C27: one slow upload held up every drain

- **Found by** an independent tester of the cluster's core.
- **How it showed:** With one `PUT` open, the drain of a dead worker timed out with "0 copies to be made".
- **Cause:** A node stayed in its groups until every older upload had ended, since one might still put a copy there.
- **Fix:** A node that is down and being drained is let go without that wait.
- **Cost:** A running node still waits for the older uploads, as it must. The command and the manual say so.
- **Test:** `test_an_open_upload_does_not_hold_up_the_drain_of_a_dead_node`, in `tests/placement/test_reports.py`.
