# C141: a full node that is drained and started again passes for one with a lowered quota, for good

- **Found by** an independent tester of storage.
- **How it showed:** Four nodes with quotas were full. One was drained, which couldn't end, and so was started again. From then on no room was made and uploads were refused. `health` said that its `disk_bytes` "has been lowered, or may have", though no setting had changed. After a restart without the drain, room was made. docs/placement.md says that such a node counts with its new size.
- **Cause:** The fix of [C123](C123.md). `Capacities.note` (`control/capacities.py`) forgets a draining node's record. When the node is back it is seen for the first time, and a quota that is full then is noted as infinite. So the documented way to accept one node's smaller room also fails, unless the drain has emptied it.
- **Fix:** None yet.
- **Test:** `tests/finds/core/c141_drain_called_off_on_a_full_node.py`.
