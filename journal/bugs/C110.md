# C110: a quota that was lowered alike on every node had published captures deleted early

- **Found by** a review of the fix to [C51](C51.md), and shown by the developer who fixed it.
- **How it showed:** Three nodes were started again with a quota just above what they held. The oldest day's captures went within a minute. A quota that was only a tenth lower than before did the same.
- **Cause:** A quota that every node had was taken as meant, and a disk counted as shrunk only if it had lost a fifth of its room.
- **Fix:** Nodes report their quotas, and nothing goes early while one is below what its disk has been able to hold (`control/capacities.py`). An operator says that it is meant by lowering `keep_captures_s` too, by any amount, afterwards or up to a day before. That is already the setting which gives captures up.
  Accepting the quota after some time was turned down, since a mistake would then only cost the captures later. So was accepting it at a `delete`, since deleting one day would then cost others.
- **Cost:** A cluster that fills under a lowered quota refuses uploads until an operator acts, and `health` says how. One field in a node's report, and one small record in the catalog.
- **Test:** `test_a_quota_that_is_lowered_on_every_node_costs_no_capture_until_it_is_meant`, in `tests/placement/test_room.py`.
