# C141: a full node that is drained and started again passes for one with a lowered quota, for good

- **Found by** an independent tester of storage.
- **How it showed:** Four nodes with quotas were full. One was drained, which couldn't end, and so was started again. From then on no room was made and uploads were refused. `health` said that its `disk_bytes` "has been lowered, or may have", though no setting had changed. After a restart without the drain, room was made. docs/placement.md says that such a node counts with its new size.
- **Cause:** The fix of [C123](C123.md). `Capacities.note` (`control/capacities.py`) forgets a draining node's record. When the node is back it is seen for the first time, and a quota that is full then is noted as infinite. So the documented way to accept one node's smaller room also fails, unless the drain has emptied it.
- **Fix:** A drain sets the node's record to no room, and no longer removes it. So whatever the node comes back with counts as growth.
- **Cost:** One small record stays for each drained node.
- **Test:** `test_a_full_node_that_is_back_from_a_drain_has_no_lowered_quota`, in `tests/placement/test_lasting_data.py`. The tester's script passes.
