# C5: one hung disk stopped all repair, while `health` said ok

- **Found by** an independent tester of the cluster's core.
- **How it showed:** Writes to one worker's disk hung. Another node's lost copies were not made again in 30 audits.
- **Cause:** The hung node answered heartbeats and padded its replies for ever, and the janitor waited for every node with no deadline.
- **Fix:** A node whose disk has a call that has lasted 10 s [counts as down](../bad-disks.md), and cuts its slow replies. `health` names it as `hung-disk`. A node that takes 120 s over a survey or a deletion is taken for absent.
- **Cost:** The node is given no work until the call returns, and loses its slots after `give_up_node_s`.
- **Test:** `test_repair_goes_on_while_a_deletion_hangs_and_the_node_comes_back`, in `tests/cluster/test_hung_disks.py`, and `test_a_node_that_never_ends_its_survey_holds_up_no_repair_for_long`, in `tests/placement/test_bad_disks.py`.
